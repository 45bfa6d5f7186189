package reactor

import (
	"errors"
	"runtime"
	"sync/atomic"
)

// ErrStopped is the error of connections that were open when their Group closed.
var ErrStopped = errors.New("event loop has stopped")

// Group is a fixed set of running loops. It is safe for concurrent use.
type Group struct {
	loops     []*Loop
	nextIndex atomic.Uint32
}

// NewGroup starts loopCount loops, or one per usable CPU if loopCount is zero.
func NewGroup(loopCount int) (*Group, error) {
	if loopCount <= 0 {
		loopCount = runtime.GOMAXPROCS(0)
	}
	group := &Group{}
	for index := range loopCount {
		loop, err := startLoop(index)
		if err != nil {
			group.Close()
			return nil, err
		}
		group.loops = append(group.loops, loop)
	}
	return group, nil
}

// Loops returns the loops in the order of Loop.Index. The caller must not modify the slice.
func (g *Group) Loops() []*Loop { return g.loops }

// Next returns the loops in round-robin order.
func (g *Group) Next() *Loop {
	return g.loops[(g.nextIndex.Add(1)-1)%uint32(len(g.loops))]
}

// Close runs the tasks already posted, aborts every connection with ErrStopped
// and waits for the loops to end. It must not be called on a loop.
func (g *Group) Close() {
	for _, loop := range g.loops {
		loop.Post(func() { loop.isStopping = true })
	}
	for _, loop := range g.loops {
		<-loop.done
	}
}
