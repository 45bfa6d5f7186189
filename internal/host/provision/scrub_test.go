package provision

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/dircache"
)

type recordingChecker struct {
	noChecker
	checkedKeys []string
}

func (c *recordingChecker) Check(_ context.Context, key string) error {
	c.checkedKeys = append(c.checkedKeys, key)
	return nil
}

func TestActiveScrubberReadsOnlyArtifactsInUse(t *testing.T) {
	artifacts, err := dircache.Open(t.TempDir())
	require.NoError(t, err)
	for _, key := range []string{"dormant", "active"} {
		handle, err := artifacts.GetOrFill(t.Context(), key, func(string) error { return nil })
		require.NoError(t, err)
		if key == "dormant" {
			handle.Release()
		}
	}
	checker := &recordingChecker{}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), scrubPassDelay*5/2)
		defer cancel()
		New(ctx, Config{Artifacts: artifacts, Checker: checker}).runActiveScrubber(ctx)
	})
	require.Equal(t, []string{"active", "active"}, checker.checkedKeys)
}
