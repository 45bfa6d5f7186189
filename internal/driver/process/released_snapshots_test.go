//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// A host uses only the stored snapshots and boot plans of its own class. Earlier releases cloned and
// suspended apps for which that is unsafe, so their decisions must not survive an upgrade.
func TestSnapshotsOfEarlierReleasesHaveAnotherClass(t *testing.T) {
	for _, releasedSuffix := range []string{"-s1", "-s2", "-s3", "-s4"} {
		require.NotEqual(t, image.LocalClass()+releasedSuffix, new(Driver).CompatibilityClass())
	}
}
