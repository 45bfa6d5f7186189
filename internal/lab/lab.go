// Package lab holds the switches of an experiment.
package lab

import (
	"slices"
	"strings"
	"sync/atomic"
)

// Variant is a list of switches, joined by "+".
var Variant atomic.Value

// Has reports whether the current variant has the switch.
func Has(name string) bool {
	variant, _ := Variant.Load().(string)
	return slices.Contains(strings.Split(variant, "+"), name)
}

var Raw atomic.Bool
