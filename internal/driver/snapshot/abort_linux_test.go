package snapshot_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

func TestAbortedSuspensionDoesNotWaitForChildren(t *testing.T) {
	t.Parallel()
	booted := bootScenario(t, "check_process_tree")
	errAborted := errors.New("the test aborted the suspension")
	options := booted.newCheckpointOptions()
	options.Suspension = &checkpoint.Suspension{CheckAbort: func() error { return nil }}
	options.WhileStopped = func([]checkpoint.StoppedProcess) ([]image.Patch, error) {
		time.Sleep(200 * time.Millisecond) // The pause exceeds minStagedPause.
		return nil, errAborted
	}
	options.BeforeParentsRun = func() { t.Error("a parent resumed in a later stage than its children") }
	require.ErrorIs(t, checkpoint.Save(booted.ctx, options), errAborted)
	require.Equal(t, "ok", booted.getBody("/check"))
}
