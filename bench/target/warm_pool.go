package target

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/workload"
)

// A peer needs one connection between its hops for each open request. If a step
// in load finds its pool empty, the TLS handshakes delay every request, which
// then needs more connections, and the peer never recovers. So its pool is
// filled before the load starts, as a router's sessions are.
const (
	handshakeInterval = time.Millisecond
	// toleratedStall is the pause for whose requests the pool has spare connections.
	toleratedStall = 200 * time.Millisecond
)

// computePoolSize returns zero for a workload of streams alone, which reuses no connection.
func computePoolSize(allTraffic []workload.Traffic) int {
	requestCount, streamCount := 0, 0
	for _, traffic := range allTraffic {
		count := traffic.Arrival.Count + int(traffic.Arrival.Rate*toleratedStall.Seconds())
		if traffic.MaxConnections > 0 {
			count = min(count, 2*traffic.MaxConnections) // each worker has its own pool, and their shares vary
		}
		if traffic.Kind == workload.KindRequest {
			requestCount += count
		} else {
			streamCount += count
		}
	}
	if requestCount == 0 {
		return 0
	}
	return requestCount + streamCount
}

// fillPool starts connectionCount requests for host one by one, and has the app hold them until all are open.
func fillPool(ctx context.Context, baseURL, host string, connectionCount int) error {
	transport := &http.Transport{TLSClientConfig: NewClientTLS()}
	defer transport.CloseIdleConnections()
	client := &http.Client{Transport: transport, Timeout: startTimeout}
	requests, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for index := 0; index < connectionCount && ctx.Err() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * handshakeInterval)))
		requests.Go(func() error {
			delay := time.Duration(connectionCount-index)*handshakeInterval + toleratedStall
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/work?id=pool&size=0&delay=%v", baseURL, delay), nil)
			if err != nil {
				return err
			}
			request.Host = host
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("fill the connection pool: GET %s: status %s", request.URL, response.Status)
			}
			return nil
		})
	}
	return requests.Wait()
}

// NewClientTLS returns the configuration for clients of a target, whose certificate is self-signed.
func NewClientTLS() *tls.Config { return &tls.Config{InsecureSkipVerify: true} }
