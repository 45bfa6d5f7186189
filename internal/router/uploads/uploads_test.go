package uploads

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
)

func TestLargeUploadsAreLimitedByProjectAndInTotal(t *testing.T) {
	var uploads LargeBuffers
	var charges []*Charge
	acquireAll := func(projectIndex int) (acquiredCount int) {
		service := naming.JoinKey(fmt.Sprint("project-", projectIndex), "app")
		for charge := new(Charge); charge.TryAcquire(&uploads, service); charge = new(Charge) {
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
