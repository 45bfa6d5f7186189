package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"cirrus.example/cirrus/internal/controller/dbcheck"
	"cirrus.example/cirrus/internal/controller/store"
)

// repairStore returns nil once the disk has no corrupt store. While another controller leads,
// the store is discarded and copied again. Otherwise the database is rebuilt from the local log.
func (m *Member) repairStore(ctx context.Context) error {
	dataDir := m.config.DataDir
	if !HasLog(dataDir) {
		return nil
	}
	defect := dbcheck.Verify(getStoreDirectory(dataDir))
	if defect == nil {
		return nil
	}
	if errors.Is(defect, dbcheck.ErrLogBehind) {
		slog.Info("continuing the Raft log from the database", "cause", defect)
		return dbcheck.RebuildLog(getStoreDirectory(dataDir), getDiscardedDirectory(dataDir))
	}
	slog.Error("repairing the store", "cause", defect, "previous_store", getDiscardedDirectory(dataDir))
	rebuildDatabase := sync.OnceValue(func() error {
		if errors.Is(defect, dbcheck.ErrCorruptLog) {
			return errors.New("the log may have had acknowledged changes")
		}
		return dbcheck.RebuildDatabase(getStoreDirectory(dataDir), getDiscardedDirectory(dataDir))
	})
	return m.retryStartStep(ctx, "repair the store", func() error {
		if findLeader(m.PollPeers(ctx, true)) != nil {
			return discardStore(dataDir)
		}
		if err := rebuildDatabase(); err != nil {
			return fmt.Errorf("%w; %w; start the other controllers, or use cirrus recover or cirrus restore", defect, err)
		}
		return nil
	})
}

// salvageStore rebuilds the corrupt half, if any, of a store that is about to become a new cluster's only member,
// and commits its log.
func salvageStore(dataDir string) (err error) {
	defect := dbcheck.Verify(getStoreDirectory(dataDir))
	if errors.Is(defect, store.ErrCorrupt) {
		err = dbcheck.RebuildDatabase(getStoreDirectory(dataDir), getDiscardedDirectory(dataDir))
	} else if defect != nil {
		err = dbcheck.RebuildLog(getStoreDirectory(dataDir), getDiscardedDirectory(dataDir))
	}
	if err != nil {
		err = fmt.Errorf("%w; %w", defect, err)
	} else {
		err = dbcheck.CommitLog(getStoreDirectory(dataDir))
	}
	if err != nil {
		return fmt.Errorf("%w; use another controller's directory, or cirrus restore", err)
	}
	return nil
}

// MonitorDatabase runs a dbcheck.Monitor. After an error, the next Member.Start repairs the store.
func (s *Server) MonitorDatabase(ctx context.Context) error {
	monitor := dbcheck.Monitor{Directory: s.etcd.Config().Dir, Server: s.etcd.Server, Client: s.Client}
	return monitor.Run(ctx)
}
