//go:build linux

package cgroup

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTreeWeightIsRaisedOnlyWhereItCompetesWithThreads(t *testing.T) {
	for name, test := range map[string]struct {
		isUnified, isRoot bool
		autogroupEnabled  string
		cpuCount          int
		expectedShares    string
	}{
		"v1 cgroup":                  {false, false, "1\n", 16, "16384"},
		"v1 cgroup with one CPU":     {false, false, "1\n", 1, "4096"},
		"v1 root without autogroups": {false, true, "0\n", 16, "16384"},
		"v1 root with autogroups":    {false, true, "1\n", 16, ""},
		"v2":                         {true, false, "0\n", 16, ""},
	} {
		t.Run(name, func(t *testing.T) {
			parent := location{isUnified: test.isUnified, cpu: t.TempDir()}
			tree := Tree{location: location{isUnified: test.isUnified, cpu: t.TempDir()}}
			sharesPath := filepath.Join(tree.location.cpu, "cpu.shares")
			require.NoError(t, os.WriteFile(sharesPath, nil, 0o600))
			if test.isRoot {
				require.NoError(t, os.WriteFile(filepath.Join(parent.cpu, "release_agent"), nil, 0o600))
			}
			procFS := fstest.MapFS{
				"sys/kernel/sched_autogroup_enabled": {Data: []byte(test.autogroupEnabled)},
				"self/autogroup":                     {Data: []byte("/autogroup-1 nice 0\n")},
			}
			require.NoError(t, tree.raiseCPUWeight(parent, procFS, test.cpuCount))
			shares, err := os.ReadFile(sharesPath)
			require.NoError(t, err)
			require.Equal(t, test.expectedShares, string(shares))
		})
	}
}
