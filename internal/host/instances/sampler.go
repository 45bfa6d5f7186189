package instances

import (
	"log/slog"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/limiter"
)

// cpuSampler answers the gate's sample requests for one instance. It is safe for concurrent use.
type cpuSampler struct {
	mutex sync.Mutex
	// controller is nil while the instance's files are obtained, which counts as no use of
	// the CPU, and then while isAwaitingSandbox, which the host's own CPU time decides.
	controller        driver.CPUController
	isAwaitingSandbox bool
	hasLowWeight      bool
}

// beginRestore returns the callback for driver.RestoreSpec.OnCreated.
func (c *cpuSampler) beginRestore() func(driver.CPUController) {
	c.setController(nil)
	return c.setController
}

func (c *cpuSampler) setController(controller driver.CPUController) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.controller, c.isAwaitingSandbox, c.hasLowWeight = controller, controller == nil, false
}

// readUsage also applies the CPU weight that request asks for. A host that is out of
// descriptors can do neither, and tries again at the next request.
func (c *cpuSampler) readUsage(request gate.SampleRequest) (usage driver.CPUUsage, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.controller == nil {
		return usage, !c.isAwaitingSandbox
	}
	if request.IsOverloaded != c.hasLowWeight {
		weight := 1.0
		if request.IsOverloaded {
			weight = gate.OverloadedCPUWeight
		}
		if err := c.controller.SetCPUWeight(weight); err != nil {
			slog.Debug("cannot set an instance's CPU weight", "weight", weight, "error", err)
		} else {
			c.hasLowWeight = request.IsOverloaded
		}
	}
	usage, err := c.controller.ReadCPUUsage()
	return usage, err == nil
}

func (s *Shell) sampleInstance(i *instance, request gate.SampleRequest) {
	if usage, isKnown := i.sampler.readUsage(request); isKnown {
		sample := limiter.Sample{
			Time: s.config.ReadClock(), RunTime: usage.RunTime, WaitTime: usage.WaitTime, CoreLimit: usage.CoreLimit,
			IsLoading: usage.IsLoading, IsAppRunning: usage.IsAppRunning,
		}
		s.CallCore(func(core *core.Core, now time.Duration) { core.AddCPUSample(i.id, sample, now) })
	}
}
