package escrow

import (
	"fmt"
	"time"
)

// Config holds the escrow's parameters. None of them affects the safety of the cap.
type Config struct {
	// InstancesPerHost is the number of fully used instances for which a service gets a further host.
	InstancesPerHost int
	// ShrinkDelay is how long surplus hosts stay in a spread, and how long a host that declined stays out of it.
	ShrinkDelay time.Duration
}

// NewDefaultConfig returns the production parameters.
func NewDefaultConfig() Config {
	return Config{InstancesPerHost: 16, ShrinkDelay: 10 * time.Second}
}

// Validate checks the ranges of the parameters.
func (c Config) Validate() error {
	switch {
	case c.InstancesPerHost < 1:
		return fmt.Errorf("instances_per_host %d must be positive", c.InstancesPerHost)
	case c.ShrinkDelay < 2*roundInterval:
		return fmt.Errorf("shrink_delay %v is below the minimum of %v", c.ShrinkDelay, 2*roundInterval)
	}
	return nil
}
