//go:build linux

package cgroup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseLocation(t *testing.T) {
	const unified = "30 1 0:26 / /cg rw shared:4 - cgroup2 cgroup2 rw\n"
	const legacy = "31 1 0:27 /box /cg/memory rw - cgroup cgroup rw,memory\n" +
		"32 1 0:28 / /cg/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n"
	const memberships = "3:memory:/box/host\n2:cpu,cpuacct:/\n1:pids:/a\n0::/b\n"

	actual, err := parseLocation("0::/system.slice/cirrus.service\n", unified)
	require.NoError(t, err)
	require.True(t, actual.isUnified)
	require.Equal(t, []string{"/cg/system.slice/cirrus.service"}, actual.listDirectories())

	actual, err = parseLocation(memberships, unified+legacy+"33 1 0:29 / /cg/pids rw - cgroup cgroup rw,pids\n")
	require.NoError(t, err)
	require.Equal(t, location{memory: "/cg/memory/host", cpu: "/cg/cpu,cpuacct", pids: "/cg/pids/a", accounting: "/cg/b"}, actual)

	_, err = parseLocation(memberships, unified+legacy)
	require.EqualError(t, err, `cgroup controller "pids" is not mounted`)
}

func TestMemoryIsBoundedByEnclosingCgroup(t *testing.T) {
	directory := t.TempDir()
	for name, contents := range map[string]string{
		"meminfo":        "MemTotal: 100 kB\nMemAvailable: 90 kB\n",
		"memory.max":     "10000\n",
		"memory.current": "7000\n",
		"memory.stat":    "anon 5500\ninactive_file 1000\nactive_file 500\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600))
	}
	reader := MemoryReader{meminfoPath: filepath.Join(directory, "meminfo"), directories: []string{directory}, isUnified: true}
	total, available := reader.ReadMemory()
	require.Equal(t, [2]int64{10000, 4500}, [2]int64{total, available})

	require.NoError(t, os.WriteFile(filepath.Join(directory, "memory.max"), []byte("max\n"), 0o600))
	total, available = reader.ReadMemory()
	require.Equal(t, [2]int64{100 << 10, 90 << 10}, [2]int64{total, available})
}
