package escrow

import (
	"fmt"
	"time"
)

// Config holds the escrow's parameters. None of them affects the safety of the cap.
type Config struct {
	// RecallTimeout is how long the home waits for a holder before it takes it for silent.
	// After three times as long, it counts all of the holder's slots as used.
	RecallTimeout time.Duration
	// A service spreads to a further host for each RequestRatePerHost requests per
	// second, and for each InstancesPerHost fully used instances.
	RequestRatePerHost int
	InstancesPerHost   int
	// A burst of up to BurstRequestCount requests and BurstDuration that wakes a
	// service must not start more instances than its cap can use. So until then,
	// a service spreads only as far as its cap exceeds BurstRequestCount or its demand.
	BurstRequestCount int
	BurstDuration     time.Duration
	MaxSpreadHosts    int
	// ShrinkDelay is how long surplus hosts stay in a spread, and unused holders in a shard.
	ShrinkDelay time.Duration
}

// requestRatePerCPU leaves a slow machine room for the traffic of a lost zone.
const requestRatePerCPU = 200

// ScaleToMachine lowers RequestRatePerHost on a machine with few CPUs.
func (c *Config) ScaleToMachine(cpuCount int) {
	c.RequestRatePerHost = min(c.RequestRatePerHost, requestRatePerCPU*cpuCount)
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
