package core

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

// DivertWaiters is gate.Gate.DivertWaiters.
func (c *Core) DivertWaiters(instance gate.InstanceID, now time.Duration) (divertedCount int) {
	defer c.escrow.Flush(now)
	return c.gate.DivertWaiters(instance, now)
}
