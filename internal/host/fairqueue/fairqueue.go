// Package fairqueue bounds concurrent work and shares the slots in round-robin
// order: between projects first, then between the services of one project.
package fairqueue

import (
	"context"
	"sync"

	"cirrus.example/cirrus/internal/model/naming"
)

// Queue is a counting semaphore with fair wake-up order.
type Queue struct {
	mutex     sync.Mutex
	freeCount int // positive only while nothing waits
	waiting   group
}

// group is a node in the tree root, project, service. Only services have waiters.
type group struct {
	name     string
	children map[string]*group
	order    []*group
	waiters  []*waiter
}

type waiter struct {
	granted     chan struct{}
	isCancelled bool
}

// New returns a queue with slotCount slots.
func New(slotCount int) *Queue {
	return &Queue{freeCount: slotCount}
}

// Acquire takes a slot for a service, or returns the cause of the end of ctx.
func (q *Queue) Acquire(ctx context.Context, serviceKey string) error {
	q.mutex.Lock()
	if q.freeCount > 0 {
		q.freeCount--
		q.mutex.Unlock()
		return nil
	}
	w := &waiter{granted: make(chan struct{})}
	project, name := naming.SplitKey(serviceKey)
	service := q.waiting.getChild(project).getChild(name)
	service.waiters = append(service.waiters, w)
	q.mutex.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-w.granted:
		q.releaseLocked()
	default:
		w.isCancelled = true
	}
	return context.Cause(ctx)
}

// Release returns a slot.
func (q *Queue) Release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseLocked()
}

func (q *Queue) releaseLocked() {
	for !q.waiting.isEmpty() {
		if w := q.waiting.popWaiter(); !w.isCancelled {
			close(w.granted)
			return
		}
	}
	q.freeCount++
}

func (g *group) isEmpty() bool { return len(g.order) == 0 && len(g.waiters) == 0 }

func (g *group) getChild(name string) *group {
	child := g.children[name]
	if child == nil {
		if g.children == nil {
			g.children = map[string]*group{}
		}
		child = &group{name: name}
		g.children[name] = child
		g.order = append(g.order, child)
	}
	return child
}

func (g *group) popWaiter() *waiter {
	if len(g.waiters) > 0 {
		w := g.waiters[0]
		g.waiters = g.waiters[1:]
		return w
	}
	child := g.order[0]
	g.order = g.order[1:]
	w := child.popWaiter()
	if child.isEmpty() {
		delete(g.children, child.name)
	} else {
		g.order = append(g.order, child)
	}
	return w
}
