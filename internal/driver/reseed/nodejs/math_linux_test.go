package nodejs

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

func TestSearchThatAssumesGlibcReportsItsAbsence(t *testing.T) {
	findHazard := func(name string, arguments ...string) error {
		command := exec.Command(name, arguments...)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		defer func() { require.NoError(t, input.Close()); require.NoError(t, command.Wait()) }()
		_, err = input.Write([]byte("x"))
		require.NoError(t, err)
		_, err = output.Read(make([]byte, 1)) // The loader has finished.
		require.NoError(t, err)
		findings, err := memory.Search(t.Context(), command.Process.Pid, func(space *memory.Space) error {
			heap{space}.patchIsolateGenerators()
			return nil
		})
		require.NoError(t, err)
		return findings.Hazard
	}
	require.NoError(t, findHazard("/bin/cat"))
	require.ErrorContains(t, findHazard("/usr/bin/busybox", "dd", "bs=1"), "without glibc") // It is static.
}
