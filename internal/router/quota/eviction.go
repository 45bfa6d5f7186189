package quota

import (
	"cmp"
	"slices"
	"time"
)

// IdleConnection is a client connection without an open request.
type IdleConnection struct {
	// Project is "" for a connection that has addressed no service.
	Project string
	// IdleTime is when the connection became idle, on the clock of the event loops.
	IdleTime time.Duration
	// Close closes the connection unless it has been used since. It must run on the loop at LoopIndex.
	Close     func()
	LoopIndex int

	rank int // the number of its project's connections that became idle later
}

// SelectEvictions returns at most maxCount elements of idle, which it reorders. Each
// is the oldest connection of the project that has the most. Every project retains
// its retainedCount newest, whose clients are the most likely to be sending a request.
func SelectEvictions(idle []IdleConnection, maxCount, retainedCount int) []IdleConnection {
	slices.SortFunc(idle, func(a, b IdleConnection) int { return cmp.Compare(b.IdleTime, a.IdleTime) })
	counts := map[string]int{}
	for index := range idle {
		idle[index].rank = counts[idle[index].Project]
		counts[idle[index].Project]++
	}
	idle = slices.DeleteFunc(idle, func(connection IdleConnection) bool { return connection.rank < retainedCount })
	slices.SortFunc(idle, func(a, b IdleConnection) int { return cmp.Compare(b.rank, a.rank) })
	return idle[:min(len(idle), max(maxCount, 0))]
}
