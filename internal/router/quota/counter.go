// Package quota divides a router's client connections among projects, so that
// the clients of one project cannot stop those of the others.
package quota

import (
	"sync"

	"cirrus.example/cirrus/internal/model/naming"
)

// Counter counts one resource by project. The zero value is empty. It is safe for concurrent use.
type Counter struct {
	mutex    sync.Mutex
	accounts map[string]*account // only projects with a charge
}

type account struct {
	counter *Counter
	project string
	count   int64 // guarded by counter.mutex
}

// Charge is one unit of a Counter. The zero value holds none.
type Charge struct{ account *account }

// TryAcquire charges the project of service, unless that already has limit units.
// The charge must not be held.
func (c *Charge) TryAcquire(counter *Counter, service string, limit int64) bool {
	project, _ := naming.SplitKey(service)
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	charged := counter.accounts[project]
	if charged == nil {
		charged = &account{counter: counter, project: project}
	}
	if charged.count >= limit {
		return false
	}
	if counter.accounts == nil {
		counter.accounts = map[string]*account{}
	}
	charged.count++
	counter.accounts[project], c.account = charged, charged
	return true
}

// IsHeld reports whether the charge is between TryAcquire and Release.
func (c *Charge) IsHeld() bool { return c.account != nil }

// GetProject returns "" unless the charge is held.
func (c *Charge) GetProject() string {
	if c.account == nil {
		return ""
	}
	return c.account.project
}

// Release does nothing unless the charge is held.
func (c *Charge) Release() {
	charged := c.account
	if charged == nil {
		return
	}
	c.account = nil
	charged.counter.mutex.Lock()
	defer charged.counter.mutex.Unlock()
	charged.count--
	if charged.count == 0 {
		delete(charged.counter.accounts, charged.project)
	}
}
