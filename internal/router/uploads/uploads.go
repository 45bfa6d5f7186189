// Package uploads limits the uploads that have a large receive buffer, by project and in total.
package uploads

import (
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/quota"
)

// An upload moves at most one receive buffer per round trip, and fills that buffer if its
// app stops reading. So distant clients need large buffers, and only some uploads may have one.
const (
	maxLargeUploads           = 64
	maxLargeUploadsPerProject = maxLargeUploads / 4
)

// LargeBuffers counts the uploads that have a large receive buffer. The zero value is empty. It is safe for concurrent use.
type LargeBuffers struct{ byProject, total quota.Counter }

// Charge is one unit of LargeBuffers. The zero value holds none.
type Charge struct{ project, total quota.Charge }

// TryAcquire reports whether the charge is held after the call.
func (c *Charge) TryAcquire(uploads *LargeBuffers, service string) bool {
	project, _ := naming.SplitKey(service)
	if !c.IsHeld() && c.project.TryAcquire(&uploads.byProject, project, maxLargeUploadsPerProject) &&
		!c.total.TryAcquire(&uploads.total, "", maxLargeUploads) {
		c.project.Release()
	}
	return c.IsHeld()
}

// IsHeld reports whether the charge is between a successful TryAcquire and Release.
func (c *Charge) IsHeld() bool { return c.total.IsHeld() }

// Release does nothing unless the charge is held.
func (c *Charge) Release() {
	c.project.Release()
	c.total.Release()
}
