package main

import (
	"math/rand/v2"
	"time"
)

func init() {
	generator := rand.NewPCG(uint64(time.Now().UnixNano()), 0)
	constructors["pcg"] = func() func() uint64 { return generator.Uint64 }
}
