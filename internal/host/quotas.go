package host

import (
	"errors"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/quota"
)

const (
	// descriptorPoolPercent leaves the rest of RLIMIT_NOFILE to sandboxes, sessions and files.
	descriptorPoolPercent = 85
	// socketMemoryDivisor gives the share of memory at which Linux by default
	// starts to shrink the buffers of every TCP socket (net.ipv4.tcp_mem).
	socketMemoryDivisor = 16
)

// quotas are the resources that the streams and outbound connections of all projects share.
type quotas struct {
	Descriptors, SocketMemory *quota.Pool
}

func newQuotas() (quotas, error) {
	var limit unix.Rlimit
	var machine unix.Sysinfo_t
	err := errors.Join(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), unix.Sysinfo(&machine))
	return quotas{
		Descriptors:  quota.NewPool(int64(limit.Cur) * descriptorPoolPercent / 100),
		SocketMemory: quota.NewPool(int64(machine.Totalram) * int64(machine.Unit) / socketMemoryDivisor),
	}, err
}
