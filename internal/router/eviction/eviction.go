// Package eviction selects the idle client connections that a router closes near its connection limit.
package eviction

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

// Connection is a client connection of any protocol.
type Connection interface {
	comparable
	// GetIdleTime returns when the connection became idle, if it is idle.
	GetIdleTime() (idleTime time.Duration, isIdle bool)
	GetProject() string
	// Evict closes an idle connection.
	Evict()
}

// AppendIdle appends the idle members of connections. It must run on the loop at loopIndex, which owns them.
func AppendIdle[C Connection](idle []IdleConnection, connections map[C]struct{}, loopIndex int) []IdleConnection {
	for connection := range connections {
		idleTime, isIdle := connection.GetIdleTime()
		if !isIdle {
			continue
		}
		idle = append(idle, IdleConnection{Project: connection.GetProject(), IdleTime: idleTime, LoopIndex: loopIndex, Close: func() {
			if _, isOnLoop := connections[connection]; !isOnLoop {
				return
			}
			if latestIdleTime, isIdle := connection.GetIdleTime(); isIdle && latestIdleTime == idleTime {
				connection.Evict()
			}
		}})
	}
	return idle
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
