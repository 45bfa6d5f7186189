//go:build linux

package cgroup

// SetCPUWeight sets the group's share of a contended CPU to factor times the
// default. It may run concurrently with the other methods.
func (g *Group) SetCPUWeight(factor int) error {
	const defaultWeight, defaultShares = 100, 1024
	if g.location.isUnified {
		return writeControl(g.location.cpu, "cpu.weight", factor*defaultWeight)
	}
	return writeControl(g.location.cpu, "cpu.shares", factor*defaultShares)
}
