package policy

import (
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/router/routing"
)

// CheckReachability returns an error if a load balancer should prefer other routers. answeringZones
// holds the zones in which a host has answered lately. A router counts as cut off only if it has lost
// both the controllers and most hosts, because either loss alone can affect every router alike.
func CheckReachability(hosts []*routing.Host, answeringZones map[string]bool, reachesControllers bool) error {
	hostCount, reachableCount := 0, 0
	for _, host := range hosts {
		if !host.IsAdmitting() {
			continue
		}
		hostCount++
		if answeringZones[host.GetRecord().GetZone()] {
			reachableCount++
		}
	}
	switch {
	case hostCount > 0 && reachableCount == 0:
		return errors.New("no host answers")
	case 2*reachableCount < hostCount && !reachesControllers:
		return fmt.Errorf("cut off: no controller majority answers, and the zones that answer have %d of %d hosts", reachableCount, hostCount)
	}
	return nil
}
