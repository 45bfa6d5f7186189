package router

import (
	"context"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routing"
)

const (
	maxFeedAge         = 2 * clusterclient.HeartbeatInterval
	domainCheckTimeout = time.Second
	// feedWaitTimeout covers the follower's failover from a silent controller, which starts 1 s after maxFeedAge.
	feedWaitTimeout   = 3 * time.Second
	tablePollInterval = 100 * time.Millisecond
)

// domainChecker verifies the table's custom domains with hosts while the feed is interrupted.
// It is safe for concurrent use.
type domainChecker struct {
	table           *routing.Table
	hosts           *hostClients
	lastMessageTime atomic.Pointer[time.Time]
}

func (c *domainChecker) recordFeedMessage(*clusterv1.FeedUpdate) {
	c.lastMessageTime.Store(new(time.Now()))
}

// refreshDomain returns domain unless a host reports its removal. It may have been added again since,
// so the result is then the table's next entry for the name, or nil after feedWaitTimeout.
func (c *domainChecker) refreshDomain(ctx context.Context, domain *routing.Domain) *routing.Domain {
	if !c.isDomainRemoved(ctx, domain) {
		return domain
	}
	ctx, cancel := context.WithTimeout(ctx, feedWaitTimeout)
	defer cancel()
	return c.waitForReplacement(ctx, domain)
}

func (c *domainChecker) waitForReplacement(ctx context.Context, domain *routing.Domain) *routing.Domain {
	for ctx.Err() == nil {
		if current := c.table.GetDomain(domain.GetRoute().Domain); current != domain {
			return current
		}
		time.Sleep(tablePollInterval)
	}
	return nil
}

// isDomainRemoved reports whether its service has lost domain, according to the first replica that answers.
// Without an answer it returns false: a host of an earlier release lacks the call, but serves the domain.
func (c *domainChecker) isDomainRemoved(ctx context.Context, domain *routing.Domain) bool {
	if messageTime := c.lastMessageTime.Load(); messageTime != nil && time.Since(*messageTime) < maxFeedAge {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, domainCheckTimeout)
	defer cancel()
	route := domain.GetRoute()
	request := &hostv1.CheckDomainRequest{Name: route.Domain, ServiceKey: route.Service, StoreRevision: domain.StoreRevision}
	replicas := c.table.ListReplicas(route.Service)
	responses := make(chan *connect.Response[hostv1.CheckDomainResponse], len(replicas))
	for _, host := range replicas {
		go func() {
			response, _ := hostv1connect.NewDomainServiceClient(c.hosts.getClient(host)).CheckDomain(ctx, connect.NewRequest(request)) // nil after an error
			responses <- response
		}()
	}
	for range replicas {
		if response := <-responses; response != nil {
			return response.Msg.IsRemoved
		}
	}
	return false
}
