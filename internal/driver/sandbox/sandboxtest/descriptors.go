//go:build linux

package sandboxtest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// ExhaustDescriptors makes each open of the process fail with EMFILE until restore is called. It needs IsChild.
func ExhaustDescriptors(t *testing.T) (restore func()) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	return func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &limit) } // The hard limit is unchanged.
}
