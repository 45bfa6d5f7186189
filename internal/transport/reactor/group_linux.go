package reactor

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
)

// ErrStopped is the error of connections that were open when their Group closed.
var ErrStopped = errors.New("event loop has stopped")

var (
	usableCPUCount = runtime.GOMAXPROCS(0)
	maxProcsMutex  sync.Mutex
)

// CountUsableCPUs returns GOMAXPROCS as it was before any Group raised it.
func CountUsableCPUs() int { return usableCPUCount }

// Group is a fixed set of running loops. It is safe for concurrent use.
type Group struct {
	loops     []*Loop
	closeOnce sync.Once

	activeCount       atomic.Int32
	intervalStartTime atomic.Int64
	mutex             sync.Mutex
	balancer          balancer
}

// NewGroup starts loopCount loops, or one per usable CPU if loopCount is zero.
// A busy loop keeps its scheduler P while it waits, so GOMAXPROCS rises by one
// for each loop until Close.
func NewGroup(loopCount int) (*Group, error) {
	if loopCount <= 0 {
		loopCount = usableCPUCount
	}
	GrowDescriptorTable()
	group := &Group{}
	group.activeCount.Store(1)
	for index := range loopCount {
		poller, err := newPoller()
		if err != nil {
			for _, loop := range group.loops {
				loop.poller.close()
			}
			return nil, err
		}
		group.loops = append(group.loops, &Loop{group: group, index: index, poller: poller, done: make(chan struct{}), readBuffer: make([]byte, ReadSize)})
	}
	AdjustMaxProcs(loopCount)
	for _, loop := range group.loops {
		go loop.run()
	}
	return group, nil
}

// AdjustMaxProcs adds change to GOMAXPROCS, without affecting CountUsableCPUs.
func AdjustMaxProcs(change int) {
	maxProcsMutex.Lock()
	defer maxProcsMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + change)
}

// Loops returns the loops in the order of Loop.Index. The caller must not modify the slice.
func (g *Group) Loops() []*Loop { return g.loops }

// Close runs the tasks already posted, aborts every connection with ErrStopped
// and waits for the loops to end. It must not be called on a loop.
func (g *Group) Close() {
	g.closeOnce.Do(func() {
		for _, loop := range g.loops {
			loop.Post(func() { loop.isStopping = true })
		}
		for _, loop := range g.loops {
			<-loop.done
		}
		AdjustMaxProcs(-len(g.loops))
	})
}
