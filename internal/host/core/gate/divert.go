package gate

import (
	"time"

	"cirrus.example/cirrus/internal/model/failure"
)

// maxDivertedAge is the age from which a request stays: if it is back here, no other host has taken it.
const maxDivertedAge = time.Second

// DivertWaiters sends the requests that wait for a Restoring instance to other hosts, and returns
// their number. It cancels the restore if none remains. It does nothing if the pool has a Ready instance.
// A request whose slot has caused a refusal stays, because it could lose the slot and be refused too.
func (g *Gate) DivertWaiters(id InstanceID, now time.Duration) (divertedCount int) {
	instance := g.instances[id]
	if instance == nil || instance.state != Restoring || instance.pool.countInstances().ready > 0 {
		return 0
	}
	pool := instance.pool
	for waiter := pool.waiters.head; waiter != nil; {
		next := waiter.next
		if now-waiter.arrivedAt < maxDivertedAge && waiter.admittedAt > pool.service.activity.sampling.confirmedAt {
			g.rejectWaiter(waiter, failure.Unavailable, now)
			divertedCount++
		}
		waiter = next
	}
	if divertedCount > 0 && pool.waiters.length == 0 {
		g.stopInstance(instance)
	}
	g.updateService(pool.service, now)
	return divertedCount
}
