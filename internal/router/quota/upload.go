package quota

// An upload moves at most one receive buffer per round trip, and fills that buffer if its
// app stops reading. So distant clients need large buffers, and only some uploads may have one.
const (
	maxLargeUploads           = 64
	maxLargeUploadsPerProject = maxLargeUploads / 4
)

// LargeUploads counts the uploads that have a large receive buffer. The zero value is empty. It is safe for concurrent use.
type LargeUploads struct{ byProject, total Counter }

// UploadCharge is one unit of LargeUploads. The zero value holds none.
type UploadCharge struct{ project, total Charge }

// TryAcquire reports whether the charge is held after the call.
func (c *UploadCharge) TryAcquire(uploads *LargeUploads, service string) bool {
	if !c.IsHeld() && c.project.TryAcquire(&uploads.byProject, service, maxLargeUploadsPerProject) &&
		!c.total.TryAcquire(&uploads.total, "", maxLargeUploads) {
		c.project.Release()
	}
	return c.IsHeld()
}

// IsHeld reports whether the charge is between a successful TryAcquire and Release.
func (c *UploadCharge) IsHeld() bool { return c.total.IsHeld() }

// Release does nothing unless the charge is held.
func (c *UploadCharge) Release() {
	c.project.Release()
	c.total.Release()
}
