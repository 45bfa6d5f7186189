package restore

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/plan"
)

func openTrackingDevice() (int, error) {
	return unix.Open("/dev/userfaultfd", unix.O_RDWR|unix.O_CLOEXEC, 0)
}

// CanTrackAccesses reports whether this machine supports plan.AddTracking.
var CanTrackAccesses = sync.OnceValue(func() bool {
	device, err := openTrackingDevice()
	if err != nil {
		return false
	}
	defer unix.Close(device)
	tracker, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(device), plan.UserfaultRequestNew, plan.UserfaultFlags)
	if errno != 0 {
		return false
	}
	defer unix.Close(int(tracker))
	request := [3]uint64{plan.UserfaultAPIVersion, plan.UserfaultFeatures}
	_, _, errno = unix.Syscall(unix.SYS_IOCTL, tracker, plan.UserfaultRequestAPI, uintptr(unsafe.Pointer(&request)))
	return errno == 0
})

// accessTracker holds the socket in whose queue the userfaultfds of an instance stay open.
type accessTracker struct{ socket atomic.Pointer[int] }

// start returns the arguments of plan.AddTracking, which the caller closes.
func (t *accessTracker) start() (device, socket int, isStarted bool) {
	if !CanTrackAccesses() {
		return -1, -1, false
	}
	device, err := openTrackingDevice()
	if err != nil {
		return -1, -1, false
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		unix.Close(device)
		return -1, -1, false
	}
	t.socket.Store(&ends[0])
	return device, ends[1], true
}

// StopTracking enables fault-around again. It reports whether the app's page
// tables had only the accessed pages of the image until this call.
func (t *Target) StopTracking() (wasTracking bool) {
	socket := t.tracker.socket.Swap(nil)
	if socket != nil {
		unix.Close(*socket)
	}
	return socket != nil
}
