package scaler

// Claim is one host's claim to the slots of a service.
type Claim struct {
	// Demand counts the requests that hold a slot or wait for one.
	Demand int
	// MaxSpare bounds the slots that the host gets beyond Demand.
	MaxSpare int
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
