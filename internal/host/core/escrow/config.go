package escrow

import (
	"fmt"
	"time"
)

// Config holds the escrow's parameters. None of them affects the safety of the cap.
type Config struct {
	// CPUCount is the number of CPUs that this host's instances can use.
	CPUCount int
	// InstancesPerHost is the number of fully used instances for which a service gets a further host.
	InstancesPerHost int
	// ShrinkDelay is how long surplus hosts stay in a spread, and how long a host that declined stays out of it.
	ShrinkDelay time.Duration
}

// NewDefaultConfig returns the production parameters for a host with one CPU.
func NewDefaultConfig() Config {
	return Config{CPUCount: 1, InstancesPerHost: 16, ShrinkDelay: 10 * time.Second}
}

// ScaleToMachine sets the parameters that depend on the number of CPUs.
func (c *Config) ScaleToMachine(cpuCount int) { c.CPUCount = cpuCount }

// Validate checks the ranges of the parameters.
func (c Config) Validate() error {
	switch {
	case min(c.CPUCount, c.InstancesPerHost) < 1:
		return fmt.Errorf("cpu_count %d and instances_per_host %d must be positive", c.CPUCount, c.InstancesPerHost)
	case c.ShrinkDelay < 2*roundInterval:
		return fmt.Errorf("shrink_delay %v is below the minimum of %v", c.ShrinkDelay, 2*roundInterval)
	}
	return nil
}
