package plan

import (
	"cirrus.example/cirrus/internal/stub"
	"golang.org/x/sys/unix"
)

var X = map[string]int{}

func (c *compiler) mark(i int) {
	c.Call("t", unix.SYS_CLOCK_GETTIME, 0, stub.Address(BarrierAddress+256).Add(16*i))
}
