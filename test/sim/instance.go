package sim

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
)

// instance models an app process. It keeps running while its host process is paused.
type instance struct {
	gate.InstanceAction
	cpuGroup   cpuGroup
	isRestored bool
	// isAlive is true from the restore until the instance is stopped or killed.
	isAlive   bool
	isStopped bool
	// streams holds the requests that are open in the app.
	streams []*stream
	// wake and boot are nil without options.hasSuspension. boot is set while the instance owns an app.
	wake *wake
	boot *boot
}

func (h *host) findInstance(id gate.InstanceID) *instance {
	for _, instance := range h.instances {
		if instance.Instance == id {
			return instance
		}
	}
	return nil
}

func removeElement[Element comparable](elements *[]Element, element Element) {
	if index := slices.Index(*elements, element); index >= 0 {
		*elements = slices.Delete(*elements, index, index+1)
	}
}

func (h *host) restoreInstance(action gate.InstanceAction) {
	c := h.cluster
	c.statistics[RestoreCount]++
	app := c.findService(action.Service).app
	restored := &instance{InstanceAction: action, cpuGroup: cpuGroup{weight: 1, isSingleThreaded: app.isSingleThreaded}}
	h.instances = append(h.instances, restored)
	c.checkInstanceCount(h, restored)
	if h.suspender != nil {
		h.suspender.requestStart(c.findService(action.Service), restored)
	} else {
		h.restoreProcess(restored)
	}
}

func (h *host) restoreProcess(restored *instance) {
	c := h.cluster
	delay, code := h.downloadDelay+c.drawDuration(20*time.Millisecond), failure.None
	switch {
	case h.isFull:
		code = failure.NoCapacity
	case !c.drawBool(h.restoreFailureProbability):
	case c.drawBool(0.8):
		code = failure.RestoreFailed
	default:
		delay = c.drawDuration(40 * time.Second)
	}
	processID := h.processID
	h.cpu.runJob(&restored.cpuGroup, c.findService(restored.Service).app.restoreCPUTime, func() {
		if h.processID == processID {
			h.schedule(delay, func() { h.finishRestore(restored, code) })
		}
	})
}

func (h *host) finishRestore(restored *instance, code failure.Code) {
	// Nothing starts in a PID namespace whose init the survival timer has killed.
	if restored.isStopped || !h.hasSurvivalTimer || restored.boot != nil && !restored.boot.hasProcess {
		code = failure.RestoreFailed
	}
	restored.isRestored, restored.isAlive = code == failure.None, code == failure.None
	if !restored.isRestored {
		removeElement(&h.instances, restored)
		h.suspender.releaseInstance(restored, false)
	}
	h.core.FinishRestore(restored.Instance, code, h.readClock())
	h.executeOutput()
}

func (h *host) sampleInstance(request gate.SampleRequest) {
	sampled := h.findInstance(request.Instance)
	if sampled == nil {
		return
	}
	group, weight := &sampled.cpuGroup, 1.0
	if request.IsOverloaded {
		weight = gate.OverloadedCPUWeight
	}
	h.cpu.setWeight(group, weight)
	convertToLocal := func(duration time.Duration) time.Duration { return time.Duration(float64(duration) * h.clockRate) }
	h.core.AddCPUSample(request.Instance, limiter.Sample{
		Time: h.readClock(), RunTime: convertToLocal(group.runTime), WaitTime: convertToLocal(group.waitTime), CoreLimit: instanceCoreLimit,
	}, h.readClock())
}

func (h *host) stopInstance(action gate.InstanceAction) {
	stopped := h.findInstance(action.Instance)
	if stopped == nil || stopped.isStopped || len(stopped.streams) > 0 {
		h.cluster.reportViolation(CutStream, "%s stops instance %d, which is in use or gone: %+v", h.address, action.Instance, stopped)
		return
	}
	stopped.isStopped = true
	if stopped.isAlive {
		h.suspender.releaseInstance(stopped, !action.IsPreempted && !action.IsBroken)
	} else if stopped.wake != nil && !stopped.isRestored {
		h.suspender.cancelStart(stopped)
	}
	h.killInstance(stopped)
}

// killInstance ends the app at once. The host process notices later.
func (h *host) killInstance(killed *instance) {
	if !killed.isAlive {
		return
	}
	killed.isAlive = false
	h.suspender.releaseInstance(killed, false)
	h.cpu.killJobs(&killed.cpuGroup)
	for len(killed.streams) > 0 {
		stream := killed.streams[0]
		stream.closeInApp()
		h.schedule(h.cluster.drawDuration(time.Millisecond), func() { h.finishStream(stream, gate.Failed) })
	}
	h.schedule(h.cluster.drawDuration(5*time.Millisecond), func() {
		removeElement(&h.instances, killed)
		h.core.RemoveInstance(killed.Instance, h.readClock())
		h.executeOutput()
	})
}

func (h *host) killInstances() {
	for _, instance := range h.instances {
		h.killInstance(instance)
	}
	if h.suspender != nil {
		for _, killed := range h.suspender.boots {
			killed.endProcess()
		}
	}
}
