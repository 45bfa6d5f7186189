package router

import (
	"errors"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/certificates"
	"cirrus.example/cirrus/internal/router/ingress"
)

const (
	sessionBudget = 1024
	maxEventLoops = 1024
)

// Config configures a router.
type Config struct {
	node.Config
	// Listen is the address for HTTP/1 and h2c.
	Listen string
	// TLSListen is the address for HTTP/1 and HTTP/2 over TLS. Empty disables TLS.
	TLSListen    string
	Ingress      ingress.Options
	Certificates certificates.Options
	BufferLimits activator.Limits
	// MaxConnections limits client connections. Zero derives it from the descriptor limit.
	MaxConnections int64
	// EventLoops is zero for one loop per CPU.
	EventLoops int
	// AccessLog is a file, "-" for standard output, or empty for none. It records
	// every request for audits and debugging, and is off by default because it
	// costs CPU and grows without bound. See journal/044-router-cpu-and-memory.md.
	AccessLog string
	// DrainDelay is how long a draining router reports that it is not ready
	// before it closes its listeners, for a load balancer to notice.
	DrainDelay time.Duration
}

func (c *Config) validate() error {
	if c.EventLoops < 0 || c.EventLoops > maxEventLoops {
		return fmt.Errorf("--event-loops %d is not between 0 and %d", c.EventLoops, maxEventLoops)
	}
	if c.DrainDelay < 0 {
		return fmt.Errorf("--drain-delay %v is negative", c.DrainDelay)
	}
	return errors.Join(c.Ingress.Validate(), c.BufferLimits.Validate())
}
