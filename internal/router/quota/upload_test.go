package quota

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
)

func TestLargeUploadsAreLimitedByProjectAndInTotal(t *testing.T) {
	var uploads LargeUploads
	var charges []*UploadCharge
	acquireAll := func(projectIndex int) (acquiredCount int) {
		service := naming.JoinKey(fmt.Sprint("project-", projectIndex), "app")
		for charge := new(UploadCharge); charge.TryAcquire(&uploads, service); charge = new(UploadCharge) {
			charges = append(charges, charge)
			acquiredCount++
		}
		return acquiredCount
	}
	for projectIndex, expectedCount := range []int{16, 16, 16, 16, 0} {
		require.Equal(t, expectedCount, acquireAll(projectIndex))
	}
	for _, charge := range charges {
		charge.Release()
	}
	require.Equal(t, 16, acquireAll(4))
}
