package policy

import (
	"errors"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/router/routing"
)

// probedHostCount is the mean size of a router's sample of hosts. It tells a third of the hosts from half by three standard deviations.
const probedHostCount = 64

// SelectProbedHosts returns the sample of hosts by which the router routerName judges its network.
// The sample is stable, so readiness does not flap. Routers have different ones, which spreads the pings.
func SelectProbedHosts(hosts []*routing.Host, routerName string) (probedHosts []*routing.Host) {
	maxHash := math.MaxUint64 * probedHostCount / float64(len(hosts))
	for _, host := range hosts {
		if host.IsAdmitting() && float64(xxhash.Sum64String(routerName+"@"+host.Name)) <= maxHash {
			probedHosts = append(probedHosts, host)
		}
	}
	return probedHosts
}

// CheckReachability returns an error if a load balancer should prefer other routers. A router counts as cut off
// only if it has lost both the controllers and most hosts, because either loss alone can affect every router alike.
func CheckReachability(probedHosts []*routing.Host, hasAnswered func(*routing.Host) bool, reachesControllers bool) error {
	reachableCount := 0
	for _, host := range probedHosts {
		if hasAnswered(host) {
			reachableCount++
		}
	}
	switch {
	case len(probedHosts) > 0 && reachableCount == 0:
		return errors.New("no host answers")
	case 2*reachableCount < len(probedHosts) && !reachesControllers:
		return fmt.Errorf("cut off: no controller majority answers, and only %d of %d hosts answer pings", reachableCount, len(probedHosts))
	}
	return nil
}
