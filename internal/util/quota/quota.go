// Package quota divides a resource among projects by dynamic thresholds (Choudhury
// and Hahne): a project may hold Factor times what remains free. One project alone gets
// three quarters, and several cannot take everything, which fixed shares would allow.
package quota

import "sync"

// Factor is the largest ratio of a project's usage to the free amount.
const Factor = 3

// Unlimited is a capacity that no usage reaches.
const Unlimited = 1 << 60

// Pool is one resource. It is safe for concurrent use.
type Pool struct {
	capacity int64

	mutex sync.Mutex
	free  int64
	usage map[string]int64 // by project; has no zero values
}

// NewPool returns a pool with capacity free units.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity, free: capacity, usage: map[string]int64{}}
}

// TryAcquire takes amount units, unless project would then exceed its threshold.
func (p *Pool) TryAcquire(project string, amount int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usage[project]+amount > Factor*(p.free-amount) {
		return false
	}
	p.addUsageLocked(project, amount)
	return true
}

// AddUsage records units that project already uses, even above its threshold. amount may be negative.
func (p *Pool) AddUsage(project string, amount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addUsageLocked(project, amount)
}

// IsExceeded reports whether AddUsage has put project above its threshold. The free amount
// counts as at least a sixteenth, so that one project's excess does not stop small ones.
func (p *Pool) IsExceeded(project string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usage[project] > Factor*max(p.free, p.capacity/16)
}

// Release returns units that project took.
func (p *Pool) Release(project string, amount int64) { p.AddUsage(project, -amount) }

func (p *Pool) addUsageLocked(project string, amount int64) {
	p.free -= amount
	p.usage[project] += amount
	if p.usage[project] == 0 {
		delete(p.usage, project)
	}
}
