//go:build linux

package process

import (
	"context"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
)

// cpuController implements driver.CPUController.
type cpuController struct {
	*sandbox.Sandbox
	coreLimit float64
	restored  <-chan struct{}
}

func reportCreated(box *sandbox.Sandbox, spec driver.RestoreSpec, restored <-chan struct{}) {
	if spec.OnCreated != nil {
		spec.OnCreated(cpuController{box, float64(applyDefaultLimits(spec.Limits).CPUMillicores) / 1000, restored})
	}
}

// setBackground starts or ends Sandbox.YieldToWakes.
func (i *instance) setBackground(isBackground bool) {
	if isBackground {
		ctx, cancel := context.WithCancel(context.Background())
		if i.stopYielding.CompareAndSwap(nil, &cancel) {
			go i.sandbox.YieldToWakes(ctx.Done())
		}
		if !isClosed(i.exited) { // Otherwise supervise may already have made its call.
			return
		}
	}
	if cancel := i.stopYielding.Swap(nil); cancel != nil {
		(*cancel)()
	}
}

func (c cpuController) ReadCPUUsage() (driver.CPUUsage, error) {
	runTime, waitTime, err := c.ReadCPUTimes()
	return driver.CPUUsage{RunTime: runTime, WaitTime: waitTime, CoreLimit: c.coreLimit, IsLoading: c.IsLoading(), IsAppRunning: isClosed(c.restored)}, err
}
