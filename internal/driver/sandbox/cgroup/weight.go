//go:build linux

package cgroup

// SetCPUWeight sets the group's share of a contended CPU to factor times the
// default. It may run concurrently with the other methods.
func (g *Group) SetCPUWeight(factor int) error { return g.location.setCPUWeight(float64(factor)) }

// SetCPUWeight sets the share of all groups together, against the host process, to factor times the default.
func (t *Tree) SetCPUWeight(factor float64) error { return t.location.setCPUWeight(factor) }

func (l location) setCPUWeight(factor float64) error {
	const defaultWeight, defaultShares = 100, 1024
	if l.isUnified {
		return writeControl(l.cpu, "cpu.weight", int(factor*defaultWeight))
	}
	return writeControl(l.cpu, "cpu.shares", int(factor*defaultShares))
}
