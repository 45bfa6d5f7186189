package home

import (
	"fmt"
	"time"
)

// Config holds the escrow's parameters. None of them affects the safety of the cap.
type Config struct {
	// RecallTimeout is how long the home waits for a holder before it counts all of the holder's slots as used.
	RecallTimeout time.Duration
	// A service spreads to a further host for each RequestRatePerHost requests per
	// second, and for each InstancesPerHost fully used instances.
	RequestRatePerHost int
	InstancesPerHost   int
	// A service that needs several hosts is spread only after BurstRequestCount
	// requests or BurstDuration. A shorter burst would end before the instances
	// that it started on other hosts were of use.
	BurstRequestCount int
	BurstDuration     time.Duration
	MaxSpreadHosts    int
	// ShrinkDelay is how long surplus hosts stay in a spread, and unused holders in a shard.
	ShrinkDelay time.Duration
}

// NewDefaultConfig returns the production parameters.
func NewDefaultConfig() Config {
	return Config{
		RecallTimeout:      time.Second,
		RequestRatePerHost: 3000,
		InstancesPerHost:   16,
		BurstRequestCount:  6000,
		BurstDuration:      3 * time.Second,
		MaxSpreadHosts:     64,
		ShrinkDelay:        10 * time.Second,
	}
}

// Validate checks the parameters against each other.
func (c Config) Validate() error {
	switch {
	case c.RecallTimeout < 2*minimumRetransmitInterval:
		return fmt.Errorf("recall_timeout %v is below the minimum of %v", c.RecallTimeout, 2*minimumRetransmitInterval)
	case min(c.RequestRatePerHost, c.InstancesPerHost, c.MaxSpreadHosts) < 1:
		return fmt.Errorf("request_rate_per_host %d, instances_per_host %d and max_spread_hosts %d must be positive",
			c.RequestRatePerHost, c.InstancesPerHost, c.MaxSpreadHosts)
	case c.ShrinkDelay < 2*scalingInterval:
		return fmt.Errorf("shrink_delay %v is below the minimum of %v", c.ShrinkDelay, 2*scalingInterval)
	}
	return nil
}
