// Package quorum runs a controller's embedded etcd member. It decides whether the
// local disk may vote, and otherwise joins the other controllers as a learner.
package quorum

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const (
	maxTransactionSize = 8 << 20
	// historyRetention bounds the duration of a scan at one revision, such as a backup's.
	historyRetention = 5 * time.Minute
	// defragmentThresholdMiB is the free space in the database file above which a start rewrites it.
	defragmentThresholdMiB = 1024
)

var errStopped = errors.New("the store member has stopped")

// Server is a running etcd member. It has no client port.
type Server struct {
	// Client calls the member in process.
	Client     *clientv3.Client
	etcd       *embed.Etcd
	isNewStore bool
}

func getStoreDirectory(dataDir string) string {
	return filepath.Join(dataDir, "store")
}

func formatURLs(address string) []url.URL {
	return []url.URL{{Scheme: "https", Host: address}}
}

// newEtcdConfig returns the configuration of a new single-member store without listeners.
func newEtcdConfig(dataDir, name, storeAddress string) *embed.Config {
	config := embed.NewConfig()
	config.Name, config.Dir = name, getStoreDirectory(dataDir)
	config.ListenPeerUrls, config.ListenClientUrls, config.AdvertiseClientUrls = nil, nil, nil
	config.AdvertisePeerUrls = formatURLs(storeAddress)
	config.InitialCluster = config.InitialClusterFromName(name)
	config.MaxTxnOps, config.MaxRequestBytes, config.QuotaBackendBytes = store.MaxOperationCount, maxTransactionSize, etcdQuotaBytes
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, historyRetention.String()
	config.BootstrapDefragThresholdMegabytes = defragmentThresholdMiB
	// etcd checks this limit when it applies a log entry, so a standalone member that replays the log needs it too.
	config.MaxLearners = maxLearnerCount
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger())
	return config
}

func startServer(config *embed.Config) (*Server, error) {
	// etcd does not fsync the directories that it creates above its log.
	if err := atomicfile.MkdirAll(datadir.ToSnapDir(config.Dir), 0o700); err != nil {
		return nil, err
	}
	isNewStore := config.IsNewCluster() && !wal.Exist(datadir.ToWALDir(config.Dir))
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, fmt.Errorf("start the store in %s: %w", config.Dir, err)
	}
	return &Server{Client: v3client.New(etcd.Server), etcd: etcd, isNewStore: isNewStore}, nil
}

// StartStandalone serves the store in dataDir without a listener, with name as its only
// member. It creates the store if there is none, and removes all other members from an existing one.
func StartStandalone(ctx context.Context, dataDir, name string) (*Server, error) {
	config := newEtcdConfig(dataDir, name, "127.0.0.1:0") // Member.Start corrects the address.
	config.ForceNewCluster = HasStore(dataDir)
	if config.ForceNewCluster {
		if err := salvageStore(dataDir); err != nil {
			return nil, err
		}
	}
	config.InitialClusterToken = rand.Text() // A new store gets a random member ID.
	server, err := startServer(config)
	if err != nil {
		return nil, err
	}
	if err := server.waitUntilReady(ctx); err != nil {
		server.Close()
		return nil, err
	}
	return server, nil
}

// waitUntilReady returns nil once the member has committed a write of its own, so it has caught up.
func (s *Server) waitUntilReady(ctx context.Context) error {
	for {
		select {
		case <-s.etcd.Server.ReadyNotify():
			return nil
		case <-s.etcd.Server.StopNotify():
			return errStopped
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(minRetryDelay):
			// The only member of a new store need not wait for a random election timeout of up to a second.
			if id := uint64(s.etcd.Server.MemberID()); s.isNewStore && s.etcd.Server.Lead() == raft.None {
				_ = s.etcd.Server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &id, To: &id})
			}
		}
	}
}

func (s *Server) isReady() bool {
	select {
	case <-s.etcd.Server.ReadyNotify():
		return true
	default:
		return false
	}
}

// confirmQuorum returns nil once the member has applied everything that was committed before the call.
func (s *Server) confirmQuorum(ctx context.Context) error {
	_, err := s.etcd.Server.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	return err
}

// IsLeader reports whether this member believes that it is the Raft leader.
func (s *Server) IsLeader() bool {
	return s.etcd.Server.Leader() == s.etcd.Server.MemberID()
}

// IsLearner reports whether this member has no vote.
func (s *Server) IsLearner() bool {
	self := s.etcd.Server.Cluster().Member(s.etcd.Server.MemberID())
	return self == nil || self.IsLearner
}

// reclaimSpace ends a no-space alarm, which otherwise blocks writes for good. An
// operator could not end it, since there is no client port.
func (s *Server) reclaimSpace(ctx context.Context) error {
	etcd := s.etcd.Server
	for _, alarm := range etcd.Alarms() {
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		if _, err := s.Client.Compact(ctx, etcd.KV().Rev(), clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		if err := etcd.Defragment(); err != nil {
			return err
		}
		// A member that is still too large raises the alarm again with the next write.
		if _, err := s.Client.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
			return err
		}
	}
	return nil
}

// Close transfers the leadership, if the member has it, and stops the member.
func (s *Server) Close() {
	s.Client.Close()
	s.etcd.Close()
}
