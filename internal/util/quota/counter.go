package quota

import "sync"

// Counter counts one resource by project. The zero value is empty. It is safe for concurrent use.
type Counter struct {
	mutex    sync.Mutex
	total    int64
	accounts map[string]*account // only projects with a usage
}

type account struct {
	counter *Counter
	project string
	usage   int64 // guarded by counter.mutex
}

func (c *Counter) getUsageLocked(project string) int64 {
	if charged := c.accounts[project]; charged != nil {
		return charged.usage
	}
	return 0
}

func (c *Counter) addUsageLocked(project string, amount int64) *account {
	charged := c.accounts[project]
	if charged == nil {
		if c.accounts == nil {
			c.accounts = map[string]*account{}
		}
		charged = accountPool.Get().(*account)
		*charged = account{counter: c, project: project}
		c.accounts[project] = charged
	}
	c.total += amount
	charged.usage += amount
	if charged.usage == 0 {
		delete(c.accounts, project)
		accountPool.Put(charged)
		return nil
	}
	return charged
}

// accountPool saves a project with one request at a time an allocation for each.
var accountPool = sync.Pool{New: func() any { return new(account) }}

// AddUsage records units that project already uses, whatever its limit. amount may be negative.
func (c *Counter) AddUsage(project string, amount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addUsageLocked(project, amount)
}

// Charge is one unit of a Counter. The zero value holds none.
type Charge struct{ account *account }

// TryAcquire charges project, unless that already has limit units. The charge must not be held.
func (c *Charge) TryAcquire(counter *Counter, project string, limit int64) bool {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if counter.getUsageLocked(project) < limit {
		c.account = counter.addUsageLocked(project, 1)
	}
	return c.IsHeld()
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

// TransferOwnership returns the charge for a new owner, and leaves c without it.
func (c *Charge) TransferOwnership() Charge {
	transferred := *c
	c.account = nil
	return transferred
}

// Release does nothing unless the charge is held.
func (c *Charge) Release() {
	if c.account != nil {
		c.account.counter.AddUsage(c.account.project, -1)
		c.account = nil
	}
}
