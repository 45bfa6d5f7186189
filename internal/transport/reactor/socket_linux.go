package reactor

import (
	"errors"
	"fmt"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// transfer makes a read or write system call that cannot block, so it bypasses
// the Go scheduler. data must not be empty.
func transfer(call uintptr, fd int, data []byte, flags uintptr) (int, syscall.Errno) {
	for {
		byteCount, _, errno := syscall.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// closeSocket bypasses the Go scheduler: without a linger time, close does not block.
func closeSocket(fd int) { _, _, _ = syscall.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }

// duplicateSocket returns a new descriptor for the socket of a net.Conn or net.Listener.
func duplicateSocket(socket any) (int, error) {
	provider, ok := socket.(syscall.Conn)
	if !ok {
		return -1, fmt.Errorf("socket of type %T does not implement syscall.Conn", socket)
	}
	rawConn, err := provider.SyscallConn()
	if err != nil {
		return -1, fmt.Errorf("duplicate socket: %w", err)
	}
	duplicate := -1
	controlErr := rawConn.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return -1, fmt.Errorf("duplicate socket: %w", err)
	}
	return duplicate, nil
}

func takeSocketError(fd int) syscall.Errno {
	if errno, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR); err == nil {
		return syscall.Errno(errno)
	}
	return unix.ECONNRESET
}

// GrowDescriptorTable sizes the kernel's descriptor table once. Each doubling under
// load would stall every thread that accepts or dials for an RCU grace period.
func GrowDescriptorTable() {
	const maxTableSize = 1 << 16
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // cannot fail with these arguments
	if highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, maxTableSize))-1); err == nil {
		closeSocket(highest)
	}
}
