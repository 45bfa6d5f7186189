package client

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

// probeTimeout is below the timeout of an announcement.
const probeTimeout = time.Second

var errOwnClusterRuns = errors.New("it stays with its previous controllers, which ran after the restore")

// RegisterRecoveryServices adds the services that a host or router must serve
// from the start of its process, because controllers need them in order to start.
func (c *Client) RegisterRecoveryServices(mux *http.ServeMux, role pki.Role) {
	progress.Open(c.dataDir, role).Register(mux)
	path, handler := clusterv1connect.NewRelocationServiceHandler(c)
	mux.Handle(path, node.RequireRole(handler, pki.RoleController))
}

// AnnounceCluster implements clusterv1connect.RelocationServiceHandler. After the
// move, the Follower finds the new cluster ID and returns ErrClusterReplaced.
func (c *Client) AnnounceCluster(ctx context.Context, request *connect.Request[clusterv1.AnnounceClusterRequest]) (*connect.Response[clusterv1.AnnounceClusterResponse], error) {
	if request.Msg.ClusterId == "" || len(request.Msg.Controllers) == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("cluster_id and controllers must not be empty"))
	}
	decision := c.feedHistory.decideRelocation(request.Msg.ClusterId, time.Now())
	// The feed of a node that starts slowly, or was paused, is silent although its controllers run.
	if decision == relocationAccepted && c.reachesOtherCluster(ctx, request.Msg) {
		decision = relocationRefused
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	switch decision {
	case relocationRefused:
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.Join(errOwnClusterRuns, c.feedHistory.recordRefusal(request.Msg.ClusterId)))
	case relocationAccepted:
		slog.Warn("moving to the controllers of a restored cluster", "controllers", request.Msg.Controllers)
		if err := c.list.ReplaceAddresses(request.Msg.Controllers); err != nil {
			slog.Error("cannot move, because the controllers' addresses cannot be stored", "error", err)
			return nil, err
		}
	}
	return connect.NewResponse(&clusterv1.AnnounceClusterResponse{IsFollowing: decision == relocationComplete}), nil
}

// reachesOtherCluster reports whether a controller of this node has a quorum in a cluster other than the announced one.
func (c *Client) reachesOtherCluster(ctx context.Context, announced *clusterv1.AnnounceClusterRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var isReached atomic.Bool
	for _, address := range c.list.ListAddresses() {
		if slices.Contains(announced.Controllers, address) {
			continue
		}
		calls.Go(func() {
			response, err := c.getControllerAt(address).GetStoreRevision(ctx, connect.NewRequest(&clusterv1.GetStoreRevisionRequest{}))
			if err == nil && response.Msg.ClusterId != announced.ClusterId {
				isReached.Store(true)
			}
		})
	}
	calls.Wait()
	return isReached.Load()
}

type relocationDecision uint8

const (
	// relocationPostponed means that the node's feed has not been silent for long enough.
	relocationPostponed relocationDecision = iota
	relocationAccepted
	// relocationRefused means that both clusters ran at once, as in a test of a backup. It is
	// final, or the next outage of the node's own controllers would revert it to that backup.
	relocationRefused
	relocationComplete
)

// feedHistory records when the node last heard its controllers. It is safe for concurrent use.
type feedHistory struct {
	mutex     sync.Mutex
	clusterID string
	// heardAt is the start of the process until the first message.
	heardAt time.Time
	// firstAnnouncedAt is keyed by cluster ID.
	firstAnnouncedAt map[string]time.Time
	// refusedIDs has the clusters that got relocationRefused. The file refusedPath keeps them across restarts.
	refusedIDs  []string
	refusedPath string
}

func loadFeedHistory(dataDir string) *feedHistory {
	path := filepath.Join(dataDir, "refused-clusters-v1")
	content, _ := checkedfile.ReadText(path) // The next announcement replaces a lost file.
	return &feedHistory{heardAt: time.Now(), firstAnnouncedAt: map[string]time.Time{}, refusedIDs: strings.Fields(string(content)), refusedPath: path}
}

// recordRefusal writes the file unless it is current, so a repeated announcement retries a failed write.
func (h *feedHistory) recordRefusal(clusterID string) error {
	h.mutex.Lock()
	if !slices.Contains(h.refusedIDs, clusterID) {
		h.refusedIDs = append(h.refusedIDs, clusterID)
	}
	content := strings.Join(h.refusedIDs, "\n") + "\n"
	h.mutex.Unlock()
	if stored, _ := checkedfile.ReadText(h.refusedPath); string(stored) == content {
		return nil
	}
	return checkedfile.WriteText(h.refusedPath, []byte(content))
}

func (h *feedHistory) recordMessage(clusterID string, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.clusterID, h.heardAt = clusterID, now
}

func (h *feedHistory) decideRelocation(announcedID string, now time.Time) relocationDecision {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, isKnown := h.firstAnnouncedAt[announcedID]; !isKnown {
		h.firstAnnouncedAt[announcedID] = now
	}
	switch {
	case h.clusterID == announcedID:
		return relocationComplete
	case h.heardAt.After(h.firstAnnouncedAt[announcedID]) || slices.Contains(h.refusedIDs, announcedID):
		return relocationRefused
	case now.Sub(h.heardAt) < silenceTimeout:
		return relocationPostponed
	}
	return relocationAccepted
}

// reportFormerNodes tells the controllers of a replaced cluster which other nodes they
// must reach. Their backup lacks those that joined or moved after it.
func (f *Follower) reportFormerNodes(ctx context.Context, controller clusterv1connect.ClusterServiceClient) error {
	request := &clusterv1.ReportFormerNodesRequest{}
	if f.config.ListWitnesses != nil {
		request.Witnesses = f.config.ListWitnesses()
	}
	f.mutex.RLock()
	request.Nodes = slices.Collect(maps.Values(f.records.routers))
	for _, record := range f.records.nodes {
		if record.State != clusterv1.NodeState_NODE_STATE_REMOVED {
			request.Nodes = append(request.Nodes, BuildEndpoint(record))
		}
	}
	f.mutex.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := controller.ReportFormerNodes(ctx, connect.NewRequest(request))
	return err
}

// BuildEndpoint returns what is needed to call the node of record.
func BuildEndpoint(record *clusterv1.NodeRecord) *clusterv1.NodeEndpoint {
	return &clusterv1.NodeEndpoint{
		Name: record.Name, Role: record.Role, ClusterAddress: record.ClusterAddress, JoinTimeUnixMicros: record.JoinTimeUnixMicros,
		ListenerId: record.ListenerId,
	}
}
