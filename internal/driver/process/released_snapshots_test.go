//go:build linux

package process

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// A host uses only the stored snapshots and boot plans of its own class. Earlier releases cloned and
// suspended apps for which that is unsafe, so their decisions must not survive an upgrade.
func TestSnapshotsOfEarlierReleasesHaveAnotherClass(t *testing.T) {
	for _, releasedSuffix := range []string{"-s1", "-s2", "-s3", "-s4", "-s5", "-s6", "-s7"} {
		require.NotEqual(t, image.LocalClass()+releasedSuffix, new(Driver).CompatibilityClass())
	}
}

// An image stores its restore program, which runs on the stub of whichever release has the same class.
func TestSandboxVersionCoversWhatAStoredProgramDependsOn(t *testing.T) {
	digestByVersion := map[int]string{5: "723f5435ca65a9ff", 6: "fbe5e1e5924756b6", 7: "fbe5e1e5924756b6", 8: "3749f6f59bc25916"}
	stub, err := syscallvm.OpenExecutable()
	require.NoError(t, err)
	defer stub.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, io.NewSectionReader(stub, 0, math.MaxInt32))
	require.NoError(t, err)
	fmt.Fprintf(digest, "%+v %v", plan.AssignDescriptors(&image.Summary{}), []uint64{
		plan.LoadAddress, plan.BarrierAddress, plan.MarkerAddress, plan.VDSOAddress, plan.CPUTimePointerAddress, plan.LastPIDDescriptor,
	})
	require.Equal(t, digestByVersion[sandboxVersion], fmt.Sprintf("%.8x", digest.Sum(nil)),
		"the stub or the layout of a restore has changed: increase sandboxVersion, and add its digest")
}
