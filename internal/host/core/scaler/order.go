package scaler

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Candidate is a host that a spread could use.
type Candidate struct {
	Name, Zone string

	score      uint64
	rankInZone int
}

// SortCandidates orders candidates by rendezvous hashing with serviceKey, and interleaves the zones.
// Every prefix is thus balanced among zones, and a service that spreads again finds its files on the same hosts.
func SortCandidates(serviceKey string, candidates []Candidate) {
	for index := range candidates {
		candidates[index].score = xxhash.Sum64String(serviceKey + "@" + candidates[index].Name)
	}
	slices.SortFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.score, b.score) })
	countByZone := map[string]int{}
	for index := range candidates {
		candidates[index].rankInZone = countByZone[candidates[index].Zone]
		countByZone[candidates[index].Zone]++
	}
	slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.rankInZone, b.rankInZone) })
}
