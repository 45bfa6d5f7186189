package gate

import (
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// Config holds the gate's parameters.
type Config struct {
	// WakeTimeout bounds the wait for an instance, from the request's arrival at its router.
	WakeTimeout time.Duration
	// SlotTimeout bounds the wait for a slot while it is unknown whether the service is at its cap.
	SlotTimeout time.Duration
	// SlowRestoreTimeout is the age at which a restore stops counting against
	// MaxParallelRestores and one more may start beside it.
	SlowRestoreTimeout time.Duration
	// RestoreTimeout is the age at which a restore is cancelled as failed.
	RestoreTimeout time.Duration
	// MaxParallelRestores bounds the instances that use a CPU before their first response.
	MaxParallelRestores int
	// CPUCount is the number of CPUs that instances share.
	CPUCount int
	// InstanceBurstSize is the number of requests that an idle instance gets before their CPU use is known.
	InstanceBurstSize int
	// MaxQueueLength bounds the requests of one service that wait for a slot.
	MaxQueueLength int
}

// NewDefaultConfig returns the production parameters.
func NewDefaultConfig() Config {
	return Config{
		WakeTimeout:         10 * time.Second,
		SlotTimeout:         8 * time.Second,
		SlowRestoreTimeout:  2 * time.Second,
		RestoreTimeout:      30 * time.Second,
		MaxParallelRestores: 64,
		CPUCount:            1,
		InstanceBurstSize:   8,
		MaxQueueLength:      10_000,
	}
}

// ScaleToMachine sets the parameters that depend on the machine's size.
func (c *Config) ScaleToMachine(cpuCount int) {
	c.CPUCount, c.MaxParallelRestores = cpuCount, restoresPerCPU*cpuCount
}

// Validate checks the parameters against each other.
func (c Config) Validate() error {
	switch {
	case c.SlotTimeout <= 0:
		return fmt.Errorf("slot_timeout %v must be positive", c.SlotTimeout)
	case c.SlowRestoreTimeout <= 0 || c.SlowRestoreTimeout >= c.WakeTimeout:
		return fmt.Errorf("slow_restore_timeout %v must be positive and below wake_timeout %v", c.SlowRestoreTimeout, c.WakeTimeout)
	case c.RestoreTimeout < c.WakeTimeout:
		return fmt.Errorf("restore_timeout %v is below wake_timeout %v", c.RestoreTimeout, c.WakeTimeout)
	case c.MaxParallelRestores < 1:
		return fmt.Errorf("max_parallel_restores %d is below the minimum of 1", c.MaxParallelRestores)
	case c.CPUCount < 1 || c.InstanceBurstSize < 1:
		return fmt.Errorf("cpu_count %d and instance_burst_size %d must be positive", c.CPUCount, c.InstanceBurstSize)
	case c.MaxQueueLength < 1:
		return fmt.Errorf("max_queue_length %d is below the minimum of 1", c.MaxQueueLength)
	}
	return nil
}

// Gate holds the leases and instances of one host. The caller owns the table of services.
type Gate struct {
	config Config
	timers *timerheap.Heap
	output *Output

	admissionDeadline time.Duration
	isMemoryFull      bool
	isDraining        bool

	leases             leaseTable
	lastSequenceNumber uint64
	leaseCount         int
	waiterCount        int

	instances    map[InstanceID]*instance
	lastInstance InstanceID
	// restoreQueue holds the pools that need a restore, oldest first.
	restoreQueue []*pool
	// wakingInstances holds the instances with isWaking.
	wakingInstances []*instance
	// withheldWakeSlots lowers Config.MaxParallelRestores while wakes are starved.
	withheldWakeSlots int
	spreadCount       int
	// Until wakeOverloadEndTime, projects with refusedProjectSlotCount wake slots or more are in a lasting overload.
	wakeOverloadEndTime     time.Duration
	refusedProjectSlotCount int
}

// New returns a gate that schedules on timers and appends its actions to output.
func New(config Config, timers *timerheap.Heap, output *Output) *Gate {
	return &Gate{config: config, timers: timers, output: output, instances: map[InstanceID]*instance{}}
}

// SetAdmissionDeadline sets the time from which no request gets a slot.
func (g *Gate) SetAdmissionDeadline(deadline time.Duration) { g.admissionDeadline = deadline }

// CanAdmit reports whether the admission lease is valid and the host is not draining.
func (g *Gate) CanAdmit(now time.Duration) bool { return now < g.admissionDeadline && !g.isDraining }

// SetMemoryFull records whether no further instance fits in memory.
func (g *Gate) SetMemoryFull(isFull bool) { g.isMemoryFull = isFull }

// IsMemoryFull returns the value of SetMemoryFull.
func (g *Gate) IsMemoryFull() bool { return g.isMemoryFull }

// CountCPUs returns Config.CPUCount.
func (g *Gate) CountCPUs() int { return g.config.CPUCount }

// SetDraining starts or ends a drain, in which the gate takes nothing new and
// stops each instance as soon as it is idle.
func (g *Gate) SetDraining(isDraining bool, now time.Duration) {
	if g.isDraining == isDraining {
		return
	}
	g.isDraining = isDraining
	for _, instance := range g.selectInstances("") {
		g.updateService(instance.pool.service, now)
	}
}
