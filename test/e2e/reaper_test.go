package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestRequestsAroundTheIdleDeadlineEachSucceedOnce(t *testing.T) {
	const (
		serviceCount       = 50
		requestsPerService = 2000
		idleTimeout        = 10 * time.Millisecond
		gapStep            = 50 * time.Microsecond
		// The gap shrinks by stepsPerWake steps after a wake and grows by one
		// otherwise, so it settles where one request in ten loses the race.
		stepsPerWake = 9
	)
	cluster := harness.StartCluster(t, harness.Options{})
	cluster.CheckLeaksAtEnd(t)
	routers := cluster.ListNodes(pki.RoleRouter)
	requestIDs := make([]string, requestsPerService)
	for index := range requestIDs {
		requestIDs[index] = fmt.Sprint(index)
	}
	services := make([]string, serviceCount)
	for index := range services {
		services[index] = fmt.Sprintf("idle-%d", index)
		cluster.DeployTestApp(t, services[index], "--idle-timeout", idleTimeout.String(), "--env", "LOG_REQUESTS=1")
	}

	var reapCount atomic.Int64
	clients, ctx := errgroup.WithContext(t.Context())
	for serviceIndex, service := range services {
		connection := harness.Connect(t, routers[serviceIndex%len(routers)])
		clients.Go(func() error {
			random := rand.New(rand.NewPCG(1, uint64(serviceIndex)))
			gap, previousInstance := idleTimeout, ""
			for index := 0; index < requestsPerService && ctx.Err() == nil; index++ {
				response, err := connection.Get(service, "/work?size=64&id="+requestIDs[index])
				if err != nil || response.Status != http.StatusOK {
					return fmt.Errorf("%s request %d: response %+v: %w", service, index, response, err)
				}
				if err := payload.Verify(strings.NewReader(response.Body), requestIDs[index], 64); err != nil {
					return err
				}
				gap += gapStep
				if instance := response.Header.Get("Cirrus-Instance"); instance != previousInstance {
					previousInstance = instance
					reapCount.Add(1)
					gap -= (stepsPerWake + 1) * gapStep
				}
				time.Sleep(gap + time.Duration(random.NormFloat64()*float64(4*gapStep)))
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
	t.Logf("%d reaps between %d requests", reapCount.Load(), serviceCount*requestsPerService)
	require.Greater(t, reapCount.Load(), int64(5000))
	for _, service := range services {
		requireEachDeliveredOnce(t, cluster, service, requestIDs)
		cluster.WaitUntilAsleep(t, service)
	}
}
