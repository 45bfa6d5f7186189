package fusemount

import (
	"context"
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	lookupProcessName = "cirrus-lookup"
	// resolveCached is RESOLVE_CACHED from linux/openat2.h.
	resolveCached = 0x20
)

// OpenEntry opens name in the root directory. If that needs a request to the server, a stub process
// sends it, and also looks up nextNames, so that later calls find them in the kernel's cache.
//
// No thread of the server's process may send the request: SIGKILL does not end its wait for the reply, and
// its descriptor table keeps /dev/fuse open. If the sentinel is killed too, nothing aborts the connection.
func (m *Mount) OpenEntry(name string, flags int, nextNames ...string) (int, error) {
	if descriptor, err := unix.Openat2(m.Root, name, &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: resolveCached}); err == nil {
		return descriptor, nil
	}
	program := syscallvm.NewProgram()
	file := program.CallResult("open a FUSE file", unix.SYS_OPENAT, syscallvm.Received(0), name, flags)
	// The first close on a mount sends FUSE_FLUSH, which the kernel omits after a reply of ENOSYS.
	program.Call("close", unix.SYS_CLOSE, program.CallResult("duplicate a FUSE file", unix.SYS_DUP, file))
	for _, nextName := range nextNames {
		program.CallOptional("look up a FUSE file", unix.SYS_OPENAT, syscallvm.Received(0), nextName, unix.O_PATH)
	}
	program.Return(file)

	helper, err := syscallvm.StartHelper(lookupProcessName, &unix.SysProcAttr{Setsid: true})
	if err != nil {
		return -1, fmt.Errorf("open the FUSE file %s: %w", name, err)
	}
	m.lookupMutex.RLock()
	defer m.lookupMutex.RUnlock()
	defer helper.Kill()
	descriptors, err := helper.Channel.Run(context.Background(), program, m.Root)
	if err != nil {
		return -1, err
	}
	return descriptors[0], nil
}

// InvalidateEntry removes name in the root directory from the kernel's cache. It waits for the lookups
// of OpenEntry first, because the kernel's own wait for the directory's lock would be unkillable.
func (m *Mount) InvalidateEntry(server *fuse.Server, name string) {
	m.lookupMutex.Lock()
	defer m.lookupMutex.Unlock()
	server.EntryNotify(fuse.FUSE_ROOT_ID, name)
}
