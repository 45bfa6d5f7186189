package quorum

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// The marker exists from before the first change of a recovery until after its last. In between, the store may have
// no other member but still the ID of its former cluster. If it led, that cluster's controllers would join it.
func getRecoveryMarkerPath(dataDir string) string {
	return filepath.Join(dataDir, "recovery-in-progress")
}

// RunRecovery calls replaceCluster, which uses StartStandalone to give the store in dataDir a new cluster ID.
func RunRecovery(ctx context.Context, dataDir string, replaceCluster func() error) error {
	if err := atomicfile.Write(getRecoveryMarkerPath(dataDir), nil, 0o600); err != nil {
		return err
	}
	if err := replaceCluster(); err != nil {
		return err
	}
	// The member keeps its ID, so it must ignore the progress of its former cluster until it has loaded its new cluster ID.
	if err := errors.Join(os.RemoveAll(getPeerStatePath(dataDir)), progress.Reset(context.WithoutCancel(ctx), dataDir)); err != nil {
		return err
	}
	return removeRecoveryMarker(dataDir)
}

func removeRecoveryMarker(dataDir string) error {
	return errors.Join(os.Remove(getRecoveryMarkerPath(dataDir)), atomicfile.SyncDirectory(dataDir))
}

// discardInterruptedRecovery returns nil once the disk has no store that a recovery has left incomplete.
func (m *Member) discardInterruptedRecovery(ctx context.Context) error {
	dataDir := m.config.DataDir
	if _, err := os.Stat(getRecoveryMarkerPath(dataDir)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return m.retryStartStep(ctx, "replace the store of an incomplete recovery", func() error {
		if findLeader(m.PollPeers(ctx, true)) == nil {
			return errors.New("cirrus recover did not complete on this disk; run it again, or start a majority of the other controllers")
		}
		if HasStore(dataDir) {
			if err := discardStore(dataDir); err != nil {
				return err
			}
		}
		return removeRecoveryMarker(dataDir)
	})
}
