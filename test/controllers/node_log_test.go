package controllers_test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cluster/pki"
)

func TestControllerWorksWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, isClosed := range map[string]bool{"closed": true, "stalled": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := installCluster(t, "8")
			controller, path := site.controllers[0], filepath.Join(site.directory, "log.fifo")
			require.NoError(t, unix.Mkfifo(path, 0o600))
			pipe, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			killMachines(controller)
			controller.commandPrefix = []string{"sh", "-c", `exec "$@" 2>"$0"`, path}
			controller.startProcess()
			controller.waitUntilReady()
			if isClosed {
				require.NoError(t, unix.Close(pipe))
			} else {
				defer unix.Close(pipe)
				for err == nil {
					_, err = unix.Write(pipe, []byte("x"))
				}
				require.ErrorIs(t, err, unix.EAGAIN)
			}

			// The controller logs each registration, and the placement of the shards.
			site.joinNode(pki.RoleHost, "host-0")
			router := site.joinNode(pki.RoleRouter, "router-0")
			site.deployTestApp("web")
			router.requireRevision("web", "r1")
			require.NoError(t, controller.process.Signal(syscall.SIGTERM))
			require.NoError(t, controller.wait())
		})
	}
}
