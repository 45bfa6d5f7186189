// Package quota divides a resource among projects by dynamic thresholds (Choudhury
// and Hahne): a project may hold Factor times what remains free. One project alone gets
// three quarters, and several cannot take everything, which fixed shares would allow.
package quota

// Factor is the largest ratio of a project's usage to the free amount.
const Factor = 3

// Unlimited is a capacity that no usage reaches.
const Unlimited = 1 << 60

// Pool is a Counter with a fixed capacity. It is safe for concurrent use.
type Pool struct {
	Counter
	capacity int64
}

// NewPool returns a pool with capacity free units.
func NewPool(capacity int64) *Pool {
	return &Pool{capacity: capacity}
}

// TryAcquire takes amount units, unless project would then exceed its threshold.
func (p *Pool) TryAcquire(project string, amount int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.getUsageLocked(project)+amount > Factor*(p.capacity-p.total-amount) {
		return false
	}
	p.addUsageLocked(project, amount)
	return true
}

// IsExceeded reports whether AddUsage has put project above its threshold. The free amount
// counts as at least a sixteenth, so that one project's excess does not stop small ones.
func (p *Pool) IsExceeded(project string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getUsageLocked(project) > Factor*max(p.capacity-p.total, p.capacity/16)
}

// Release returns units that project took.
func (p *Pool) Release(project string, amount int64) { p.AddUsage(project, -amount) }
