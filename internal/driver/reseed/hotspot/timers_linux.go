package hotspot

import "cirrus.example/cirrus/internal/driver/reseed/memory"

// FindFixedRateTimers reports a hazard if the process is a JVM with a live task that would replay the ticks that it misses during a sleep.
func FindFixedRateTimers(space *memory.Space) error {
	h, err := openHeap(space)
	if h == nil {
		return err
	}
	checkTask := func(task uint64) {
		if period := int64(h.ReadWord(h.locateField(task, "period"))); period <= 0 { // a fixed delay is negative
			return
		}
		if isLive, isComplete := h.getLiveObjects(); isLive[task] || !isComplete {
			h.ReportHazard("a task of scheduleAtFixedRate would replay its missed ticks at every wake")
		}
	}
	for task := range h.findInstances("java/util/concurrent/ScheduledThreadPoolExecutor$ScheduledFutureTask") {
		checkTask(task)
	}
	for queue := range h.findInstances("java/util/TaskQueue") {
		h.visitReferences(h.readReference(h.locateField(queue, "queue")), checkTask)
	}
	return nil
}
