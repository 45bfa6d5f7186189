package host

import (
	"errors"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	// descriptorPoolPercent leaves the rest of RLIMIT_NOFILE to sandboxes, sessions and files.
	descriptorPoolPercent = 85
	// socketMemoryDivisor gives the share of memory at which Linux by default
	// starts to shrink the buffers of every TCP socket (net.ipv4.tcp_mem).
	socketMemoryDivisor = 16
)

// newQuotas sizes the resources that the streams and outbound connections of all projects share.
func newQuotas() (*forwarder.Quotas, error) {
	var limit unix.Rlimit
	var machine unix.Sysinfo_t
	err := errors.Join(unix.Getrlimit(unix.RLIMIT_NOFILE, &limit), unix.Sysinfo(&machine))
	return &forwarder.Quotas{
		Descriptors:  quota.NewPool(int64(limit.Cur) * descriptorPoolPercent / 100),
		SocketMemory: quota.NewPool(int64(machine.Totalram) * int64(machine.Unit) / socketMemoryDivisor),
	}, err
}
