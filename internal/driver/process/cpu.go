//go:build linux

package process

import (
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
)

// cpuController implements driver.CPUController.
type cpuController struct {
	*sandbox.Sandbox
	coreLimit float64
}

func reportCreated(box *sandbox.Sandbox, spec driver.RestoreSpec) {
	if spec.OnCreated != nil {
		spec.OnCreated(cpuController{box, float64(applyDefaultLimits(spec.Limits).CPUMillicores) / 1000})
	}
}

func (c cpuController) ReadCPUUsage() (driver.CPUUsage, error) {
	runTime, waitTime, err := c.ReadCPUTimes()
	return driver.CPUUsage{RunTime: runTime, WaitTime: waitTime, CoreLimit: c.coreLimit}, err
}
