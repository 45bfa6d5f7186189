package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// A read fault normally maps 16 cached pages (fault-around), so a page table overstates what the app has
// read. The kernel maps single pages in an area that is registered with a userfaultfd. Access tracking uses only
// that effect: no page is write-protected, so the userfaultfd gets no events and nothing waits for it.

// The definitions of linux/userfaultfd.h.
const (
	UserfaultRequestNew, UserfaultRequestAPI, userfaultRequestRegister = 0xaa00, 0xc018aa3f, 0xc020aa00

	UserfaultFlags      = unix.O_CLOEXEC | 1 // UFFD_USER_MODE_ONLY
	UserfaultAPIVersion = 0xaa
	// UserfaultFeatures is UFFD_FEATURE_WP_ASYNC of Linux 6.7, which permits areas of any file.
	UserfaultFeatures         = 1 << 15
	userfaultModeWriteProtect = 2
)

// trackingFlag is an int32 that is nonzero if the restore tracks accesses.
var trackingFlag = barrierCount.Add(12)

// AddTracking makes the restore program that follows command track accesses. device is /dev/userfaultfd.
// Each process sends its userfaultfd to socket, so tracking lasts until the socket's peer is closed.
func AddTracking(command *syscallvm.Program, numbers Descriptors, device, socket syscallvm.Value) {
	command.Call("receive /dev/userfaultfd", unix.SYS_DUP3, device, numbers.TrackingDevice, 0)
	command.Call("receive the tracking socket", unix.SYS_DUP3, socket, numbers.TrackingSocket, 0)
	command.Store(trackingFlag, 1)
}

// startTracking registers the areas that process maps from the image. A failure only enlarges the working set.
func (c *compiler) startTracking(process *image.Process) {
	done := c.NewLabel()
	c.JumpIfEqual(trackingFlag.Load(), 0, done)
	tracker := c.Try("create a userfaultfd", unix.SYS_IOCTL, c.descriptors.TrackingDevice, UserfaultRequestNew, UserfaultFlags)
	c.CallOptional("UFFDIO_API", unix.SYS_IOCTL, tracker, UserfaultRequestAPI, c.Words(UserfaultAPIVersion, UserfaultFeatures, 0))
	for index := range process.Mappings {
		for _, segment := range process.Mappings[index].Segments {
			if segment.Size() > image.PageSize && !process.Mappings[index].MustCopy {
				c.CallOptional("UFFDIO_REGISTER", unix.SYS_IOCTL, tracker, userfaultRequestRegister, c.Words(segment.Start, segment.Size(), userfaultModeWriteProtect, 0))
			}
		}
	}
	c.CallOptional("send the userfaultfd", unix.SYS_SENDMSG, c.descriptors.TrackingSocket, c.BuildDescriptorMessage(tracker), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	c.CallOptional("close", unix.SYS_CLOSE, tracker)
	c.Bind(done)
	c.closeDescriptors(c.descriptors.TrackingDevice, c.descriptors.TrackingSocket)
}
