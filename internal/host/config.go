package host

import (
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
)

// DefaultGarbageDelay is the default of Config.GarbageDelay.
const DefaultGarbageDelay = 10 * time.Minute

const minGarbageDelay = time.Second

// Config configures a host.
type Config struct {
	node.Config
	// SessionListen is the address at which routers open sessions.
	SessionListen string
	// AllowPartialIsolation lets the host start on a machine that cannot enforce every isolation guarantee.
	AllowPartialIsolation bool
	// EgressPolicy selects the destinations that instances can reach.
	EgressPolicy egress.Policy
	// EventLoopCount is the number of threads that forward requests. Zero selects the forwarder's default.
	EventLoopCount int
	// GarbageDelay is the minimum age of a snapshot or artifact that is deleted
	// because no revision refers to it.
	GarbageDelay time.Duration
}

func (c *Config) validate() error {
	switch {
	case c.GarbageDelay < minGarbageDelay:
		return fmt.Errorf("--garbage-delay %v is below the minimum of %v", c.GarbageDelay, minGarbageDelay)
	case c.EventLoopCount < 0:
		return fmt.Errorf("--event-loops %d is negative", c.EventLoopCount)
	case len(c.Controllers) == 0:
		return fmt.Errorf("--controllers must list the cluster address of at least one controller")
	}
	return nil
}
