package scaler

// Claim is one host's claim to the slots of a service.
type Claim struct {
	// Demand counts the requests that hold a slot or wait for one.
	Demand int
	// MaxSpare bounds the slots that the host gets beyond Demand.
	MaxSpare int
	// InstanceCount is at least 1 on a host that routers use, and otherwise zero.
	InstanceCount int
	// Share is the result of DivideSlots.
	Share int
}

// DivideSlots gives each claim its demand plus an equal part of the remaining slots. If the
// demands exceed slotCount, the shares are max-min fair, and an indivisible remainder goes to the
// claims from index rotation on. The caller advances rotation, so that no claim starves.
func DivideSlots(slotCount int, claims []Claim, rotation int) {
	spareCount := fillClaims(slotCount, claims, rotation, func(claim *Claim) int { return claim.Demand })
	fillClaims(spareCount, claims, 0, func(claim *Claim) int { return claim.Demand + claim.MaxSpare })
}

// fillClaims is progressive filling: it raises all shares equally, each up to its limit. It returns the unused slots.
func fillClaims(slotCount int, claims []Claim, rotation int, getLimit func(*Claim) int) int {
	for unfilledCount := len(claims); slotCount > 0 && unfilledCount > 0; {
		step := max(1, slotCount/unfilledCount)
		unfilledCount = 0
		for offset := range claims {
			claim := &claims[(rotation+offset)%len(claims)]
			addedCount := min(step, slotCount, getLimit(claim)-claim.Share)
			claim.Share += addedCount
			slotCount -= addedCount
			if claim.Share < getLimit(claim) {
				unfilledCount++
			}
		}
	}
	return slotCount
}

// LimitInstances lowers the claims, so that slots do not move to a host that would start an instance for them once
// there are enough for slotCount. Demand is lowered only by its excess over slotCount, since a request below the cap must get a slot.
// The total includes backlog, the requests in routers' queues.
func LimitInstances(slotCount, concurrency, backlog int, claims []Claim) {
	hostCount, totalDemand, startableCount := 0, backlog, (slotCount-1)/concurrency
	for _, claim := range claims {
		totalDemand += claim.Demand
		if claim.InstanceCount > 0 {
			hostCount++
			startableCount -= claim.InstanceCount - 1
		}
	}
	for index := range claims {
		claim := &claims[index]
		if claim.InstanceCount == 0 {
			continue
		}
		addedCount := max(0, startableCount) / hostCount
		startableCount, hostCount = startableCount-addedCount, hostCount-1
		maxShare := (claim.InstanceCount + addedCount) * concurrency
		excessCount := max(0, min(claim.Demand-maxShare, totalDemand-slotCount))
		claim.Demand, totalDemand = claim.Demand-excessCount, totalDemand-excessCount
		claim.MaxSpare = min(claim.MaxSpare, max(0, maxShare-claim.Demand))
	}
}
