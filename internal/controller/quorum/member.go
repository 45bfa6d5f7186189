package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership/peer"
)

const (
	maxLearnerCount = 5
	minRetryDelay   = 10 * time.Millisecond
	maxRetryDelay   = 500 * time.Millisecond
	// waitLogInterval is how often a controller that cannot proceed logs the cause.
	waitLogInterval = 5 * time.Second
)

// Config configures a Member.
type Config struct {
	node.Config
	// StoreListen is where the member accepts its peers, which reach it at StoreAddress.
	StoreListen  string
	StoreAddress string
	// ClusterAddress is the advertised address of the listener that serves this Member's RPCs.
	ClusterAddress string
	// InitialNames lists the controllers of a new cluster. The first one creates the
	// store and the others join it. It is empty when `cirrus init` creates the store.
	InitialNames []string
}

// Member is this controller's part in the quorum. It implements
// controllerv1connect.QuorumServiceHandler, which must be served before Start is called.
type Member struct {
	config     Config
	httpClient *http.Client
	processID  uint64
	progress   *progress.File
	sources    sourceTable
	// startCount is zero in the process that created the member.
	startCount atomic.Uint64
	// startError is why Start has not returned, or nil.
	startError atomic.Pointer[error]
	// unstoredStart is set from expectLateEvidence until StoreUnverifiedStart has succeeded.
	unstoredStart atomic.Pointer[controllerv1.UnverifiedStartRecord]
	// server is nil until the etcd member runs.
	server atomic.Pointer[Server]
	// store is nil until SetStore.
	store atomic.Pointer[store.Store]
	// barrier is nil until NewBarrier.
	barrier atomic.Pointer[Barrier]
	// changeMutex serializes changes of the membership.
	changeMutex sync.Mutex

	// storedMembers is the member list from before this start.
	storedMembers []*controllerv1.Member

	mutex       sync.Mutex
	nodeClients map[clientKey]*peer.Client[nodeServices]
}

// NewMember returns a member that has not started.
func NewMember(config Config) *Member {
	state := loadPeerState(config.DataDir)
	m := &Member{
		config:        config,
		httpClient:    node.NewRPCClient(config.Identity, pki.RoleController, ""),
		processID:     rand.Uint64(),
		progress:      progress.Open(config.DataDir, pki.RoleController),
		storedMembers: state.Members,
		sources:       sourceTable{addresses: map[uint64][]string{}},
		nodeClients:   map[clientKey]*peer.Client[nodeServices]{},
	}
	m.progress.Merge(&clusterv1.LogProgress{DurableIndexes: state.DurableIndexes})
	return m
}

// RegisterProgressService adds the service to the mux of the cluster listener.
func (m *Member) RegisterProgressService(mux *http.ServeMux) {
	m.progress.Register(mux)
}

// GetStartError returns what Start is waiting for, or nil.
func (m *Member) GetStartError() error {
	if err := m.startError.Load(); err != nil {
		return *err
	}
	return nil
}

// retryStartStep is retryUntilSuccess for an attempt whose error GetStartError returns.
func (m *Member) retryStartStep(ctx context.Context, goal string, attempt func() error) error {
	return retryUntilSuccess(ctx, goal, func() error {
		err := attempt()
		m.startError.Store(&err)
		return err
	})
}

// Start returns once the etcd member has caught up, as a voter or as a learner. The caller closes the server.
func (m *Member) Start(ctx context.Context) (*Server, error) {
	for {
		server, err := m.attemptStart(ctx)
		if !errors.Is(err, errStopped) {
			return server, err
		}
		// etcd stops when a peer reports that the member was removed. Only a leader can tell checkDisk so.
		slog.Warn("the store member on this disk may have been removed; checking the disk again", "error", err)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(maxRetryDelay):
		}
	}
}

func (m *Member) attemptStart(ctx context.Context) (*Server, error) {
	m.startCount.Store(0)
	m.unstoredStart.Store(nil)
	if err := m.discardInterruptedRecovery(ctx); err != nil {
		return nil, err
	}
	if err := m.repairStore(ctx); err != nil {
		return nil, err
	}
	hasLog, err := m.checkDisk(ctx)
	if err != nil {
		return nil, err
	}
	var server *Server
	if hasLog {
		server, err = startServer(m.buildEtcdConfig(nil))
	} else {
		server, err = m.createOrJoin(ctx)
	}
	if err != nil {
		return nil, err
	}
	m.server.Store(server)
	if err = server.waitUntilReady(ctx); err == nil {
		err = m.publishStoreAddress(ctx, server)
	}
	if err != nil {
		m.server.Store(nil)
		server.Close()
		return nil, err
	}
	return server, nil
}

// buildEtcdConfig takes the members of the cluster to join, or nil to create or resume a store.
func (m *Member) buildEtcdConfig(members []*controllerv1.Member) *embed.Config {
	config := newEtcdConfig(m.config.DataDir, m.config.Name, m.config.StoreAddress)
	config.ListenPeerUrls = formatURLs(m.config.StoreListen)
	// Nothing listens for etcd clients. The attribute distributes the cluster address.
	config.AdvertiseClientUrls = formatURLs(m.config.ClusterAddress)
	controllerName := pki.FormatServerName(pki.RoleController, "")
	config.PeerTLSInfo = transport.TLSInfo{
		CertFile:       pki.KeyPairPath(m.config.DataDir),
		KeyFile:        pki.KeyPairPath(m.config.DataDir),
		TrustedCAFile:  pki.AuthorityCertificatePath(m.config.DataDir),
		ClientCertAuth: true,
		// Certificates name a role and no address, so both sides check the role.
		SkipClientSANVerify: true,
		ServerName:          controllerName,
		AllowedHostnames:    []string{controllerName},
	}
	// The strict check delays each change by 5 s. Only learners are added, and a removal
	// passes CheckMajorityWithout, so no change can lose the quorum.
	config.StrictReconfigCheck = false
	if members != nil {
		var entries []string
		for _, member := range members {
			entries = append(entries, member.Name+"="+formatURLs(member.StoreAddress)[0].String())
		}
		config.ClusterState, config.InitialCluster = embed.ClusterStateFlagExisting, strings.Join(entries, ",")
	}
	return config
}

func (m *Member) publishStoreAddress(ctx context.Context, server *Server) error {
	etcd := server.etcd.Server
	return retryUntilSuccess(ctx, "publish the store address", func() error {
		self := etcd.Cluster().Member(etcd.MemberID())
		urls := []string{formatURLs(m.config.StoreAddress)[0].String()}
		if self == nil || slices.Equal(self.PeerURLs, urls) {
			return nil
		}
		self.PeerURLs = urls
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		_, err := etcd.UpdateMember(ctx, *self)
		return err
	})
}

// Promote returns nil once this member is a voter.
func (m *Member) Promote(ctx context.Context) error {
	return retryUntilSuccess(ctx, "become a voter", func() error {
		if !m.server.Load().IsLearner() {
			return nil
		}
		if err := m.requestPromotion(ctx); err != nil {
			return err
		}
		return errors.New("the promotion is not applied yet")
	})
}

// ListMembers returns the members that this controller knows of, including itself.
func (m *Member) ListMembers() []*controllerv1.Member {
	server := m.server.Load()
	if server == nil || !server.isReady() {
		return m.storedMembers
	}
	var members []*controllerv1.Member
	for _, member := range server.etcd.Server.Cluster().Members() {
		members = append(members, &controllerv1.Member{
			Id:             uint64(member.ID),
			Name:           member.Name,
			StoreAddress:   parseURLs(member.PeerURLs),
			ClusterAddress: parseURLs(member.ClientURLs),
			IsLearner:      member.IsLearner,
		})
	}
	return members
}

// ListPeerAddresses returns the cluster addresses of the other controllers.
func (m *Member) ListPeerAddresses() []string {
	var addresses []string
	for _, member := range m.ListMembers() {
		if member.Name != m.config.Name && member.ClusterAddress != "" {
			addresses = append(addresses, member.ClusterAddress)
		}
	}
	return addresses
}

// ListAddresses returns the cluster addresses of all controllers.
func (m *Member) ListAddresses() []string {
	return append(m.ListPeerAddresses(), m.config.ClusterAddress)
}

// CountVoters returns the number of members that are not learners.
func CountVoters(members []*controllerv1.Member) int {
	count := 0
	for _, member := range members {
		if !member.IsLearner {
			count++
		}
	}
	return count
}

func parseURLs(urls []string) string {
	if len(urls) == 0 {
		return ""
	}
	return strings.TrimPrefix(urls[0], "https://")
}

// retryUntilSuccess repeats attempt until it returns nil or ctx ends.
func retryUntilSuccess(ctx context.Context, goal string, attempt func() error) error {
	lastLogTime := time.Now()
	for delay := minRetryDelay; ; delay = min(delay*11/10, maxRetryDelay) {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Since(lastLogTime) > waitLogInterval {
			slog.Warn("cannot "+goal+" yet", "error", err)
			lastLogTime = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", goal, errors.Join(ctx.Err(), err))
		case <-time.After(delay):
		}
	}
}
