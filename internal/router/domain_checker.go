package router

import (
	"context"
	"fmt"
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
	maxFeedAge = 2 * clusterclient.HeartbeatInterval
	// confirmationTimeout bounds a handshake's wait for the answer of a controller or a host.
	confirmationTimeout = 10 * time.Second
	hostCallTimeout     = 2 * time.Second
	// feedWaitTimeout covers the follower's failover from a silent controller, which starts 1 s after maxFeedAge.
	feedWaitTimeout   = 3 * time.Second
	tablePollInterval = 100 * time.Millisecond
)

// domainChecker verifies the table's custom domains with hosts while the feed is interrupted.
// It is safe for concurrent use.
type domainChecker struct {
	table *routing.Table
	hosts *hostClients
	// getAppliedRevision returns the store revision that table has.
	getAppliedRevision func() int64
	lastMessage        atomic.Pointer[feedMessage]
}

type feedMessage struct {
	storeRevision                    int64
	arrivalTime, previousArrivalTime time.Time
}

// recordFeedMessage precedes the application of message to the table. Calls do not overlap.
func (c *domainChecker) recordFeedMessage(message *clusterv1.FeedUpdate) {
	current := &feedMessage{storeRevision: message.StoreRevision, arrivalTime: time.Now()}
	if previous := c.lastMessage.Load(); previous != nil {
		current.previousArrivalTime = previous.arrivalTime
	}
	c.lastMessage.Store(current)
}

func (c *domainChecker) isTableCurrent() bool {
	message := c.lastMessage.Load()
	return message != nil && (time.Since(message.previousArrivalTime) < maxFeedAge ||
		time.Since(message.arrivalTime) < maxFeedAge && c.getAppliedRevision() >= message.storeRevision)
}

// refreshDomain returns the entry of domain that a controller or a host has confirmed, or nil if it was removed.
// A domain whose removal a host reports may have been added again, so it then waits for the table's next entry.
func (c *domainChecker) refreshDomain(ctx context.Context, domain *routing.Domain) (*routing.Domain, error) {
	name := domain.GetRoute().Domain
	for deadline := time.Now().Add(confirmationTimeout); !c.isTableCurrent(); time.Sleep(tablePollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("no controller or host has confirmed that domain %q still has its certificate", name)
		}
		switch answer := c.askReplicas(ctx, domain); {
		case answer == nil:
		case !answer.IsRemoved:
			return domain, nil
		default:
			ctx, cancel := context.WithTimeout(ctx, feedWaitTimeout)
			defer cancel()
			return c.waitForReplacement(ctx, domain), nil
		}
	}
	return c.table.GetDomain(name), nil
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

// askReplicas returns the first answer of a replica of the domain's service, or nil.
func (c *domainChecker) askReplicas(ctx context.Context, domain *routing.Domain) *hostv1.CheckDomainResponse {
	ctx, cancel := context.WithTimeout(ctx, hostCallTimeout)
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
			return response.Msg
		}
	}
	return nil
}
