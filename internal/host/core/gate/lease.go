package gate

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/naming"
)

// lease is one request. It is in exactly one list: the service's slotQueue
// (pool is nil), its pool's waiters (instance is nil) or its instance's leases.
type lease struct {
	id             LeaseID // generation in the high 32 bits, table index in the low 32
	previous, next *lease
	service        *Service // nil while the entry is free
	pool           *pool
	instance       *instance

	session           SessionID
	stream            uint64
	domain            string // session.Acquire.Domain
	requestedRevision naming.Revision
	isRamped          bool // applyRamp chose requestedRevision, which therefore does not count as superseded
	isPreview         bool
	isDelivered       bool
	isAnswered        bool
	sequenceNumber    uint64        // orders the requests that wait for a slot
	arrivedAt         time.Duration // at the router
	acquiredAt        time.Duration
	limiterRequest    limiter.Request
	admittedAt        time.Duration
	deadlineExtension time.Duration   // the part of the wait that does not count against Revision.Deadline
	wakeTimer         timerheap.Timer // runs while the lease waits for a slot or an instance
}

// leaseList is an intrusive doubly linked list, oldest first.
type leaseList struct {
	head, tail *lease
	length     int
}

func (l *leaseList) pushBack(lease *lease) {
	lease.previous, lease.next = l.tail, nil
	if l.tail == nil {
		l.head = lease
	} else {
		l.tail.next = lease
	}
	l.tail = lease
	l.length++
}

func (l *leaseList) remove(lease *lease) {
	if lease.previous == nil {
		l.head = lease.next
	} else {
		lease.previous.next = lease.next
	}
	if lease.next == nil {
		l.tail = lease.previous
	} else {
		lease.next.previous = lease.previous
	}
	l.length--
}

const generationStep = 1 << 32

// leaseTable recycles entries, so that a warm request allocates nothing.
type leaseTable struct {
	entries []*lease
	free    *lease
}

func (t *leaseTable) allocate() *lease {
	entry := t.free
	if entry == nil {
		entry = &lease{id: LeaseID(generationStep + len(t.entries))}
		t.entries = append(t.entries, entry)
	}
	t.free = entry.next
	return entry
}

func (t *leaseTable) recycle(entry *lease) {
	id := entry.id + generationStep
	if id < generationStep {
		id += generationStep
	}
	*entry = lease{id: id, next: t.free}
	t.free = entry
}

func (t *leaseTable) find(id LeaseID) *lease {
	index := int(uint32(id))
	if index >= len(t.entries) || t.entries[index].id != id || t.entries[index].service == nil {
		return nil
	}
	return t.entries[index]
}
