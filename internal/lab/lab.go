// Package lab holds the switches and counters of an experiment.
package lab

import (
	"strings"
	"sync/atomic"
)

// Variant is a list of switches, joined by "+".
var Variant atomic.Value

// Has reports whether the current variant has the switch.
func Has(name string) bool {
	variant, _ := Variant.Load().(string)
	for part := range strings.SplitSeq(variant, "+") {
		if part == name {
			return true
		}
	}
	return false
}

// Counters of the work for FUSE read requests.
var RequestCount, ServedPageCount, DecodedPageCount, ZeroPageCount atomic.Int64
