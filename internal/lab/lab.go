// Package lab holds the switches of an experiment. It is not for main.
package lab

import (
	"strconv"
	"strings"
	"sync/atomic"
)

var Variant atomic.Pointer[string]

func Get(key string, fallback int) int {
	if v := Variant.Load(); v != nil {
		for field := range strings.SplitSeq(*v, ",") {
			if k, value, _ := strings.Cut(strings.TrimPrefix(field, "/"), "="); k == key {
				n, _ := strconv.Atoi(value)
				return n
			}
		}
	}
	return fallback
}
