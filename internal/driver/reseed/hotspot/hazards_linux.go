package hotspot

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

const fixedRateHazard = "a task of scheduleAtFixedRate would replay its missed ticks at every wake"

// findHazards reports live objects that are wrong in a clone. A generator that the app
// created may have a constant seed or a random one, so it can be neither kept nor reseeded.
func (h *heap) findHazards() {
	if h.classes["org/bson/types/ObjectId"] != 0 {
		h.ReportHazard("bson derives every ObjectId from one random value")
	}
	for object := range h.findInstances("java/util/Random", "java/util/SplittableRandom") {
		h.hazardByObject[object] = "the app created a " + h.readClassName(h.readClass(object)) + " during boot"
	}
	for _, generator := range h.listSharedGenerators() {
		delete(h.hazardByObject, generator)
	}
	markIfFixedRate := func(task uint64) {
		if period := int64(h.ReadWord(h.locateField(task, "period"))); period > 0 { // a fixed delay is negative
			h.hazardByObject[task] = fixedRateHazard
		}
	}
	for task := range h.findInstances("java/util/concurrent/ScheduledThreadPoolExecutor$ScheduledFutureTask") {
		markIfFixedRate(task)
	}
	for queue := range h.findInstances("java/util/TaskQueue") {
		h.visitReferences(h.readReference(h.locateField(queue, "queue")), markIfFixedRate)
	}
	if len(h.hazardByObject) > 0 {
		h.reportReachableHazard()
	}
}

// reportReachableHazard tells live objects from garbage by a conservative mark
// from the static fields and the threads. Another hazard does not end the search for
// a fixed-rate task, which also forbids suspension.
func (h *heap) reportReachableHazard() {
	const maxObjectCount = 4 << 20
	var queue []uint64
	isMarked := map[uint64]bool{}
	markObject := func(object uint64) {
		if !isMarked[object] && len(queue) <= maxObjectCount {
			isMarked[object], queue = true, append(queue, object)
		}
	}
	for class := range h.isClass {
		markObject(h.readMirror(class))
	}
	for _, thread := range h.listThreads() {
		markObject(thread)
	}
	mayHaveFixedRateTask := slices.Contains(slices.Collect(maps.Values(h.hazardByObject)), fixedRateHazard)
	for index := 0; index < len(queue); index++ {
		if hazard, found := h.hazardByObject[queue[index]]; found {
			h.ReportHazard("%s", hazard)
			if hazard == fixedRateHazard {
				h.MarkFixedRateTimer()
			}
			if hazard == fixedRateHazard || !mayHaveFixedRateTask {
				return
			}
		}
		if len(queue) > maxObjectCount {
			h.ReportHazard("its heap may have generators of the app among more than %d objects", maxObjectCount)
			if mayHaveFixedRateTask {
				h.MarkFixedRateTimer()
			}
			return
		}
		h.visitReferences(queue[index], markObject)
	}
}

// visitReferences passes to visit each slot of object that decodes to the address of an object.
func (h *heap) visitReferences(object uint64, visit func(uint64)) {
	const objectArrayTag, maxObjectSize = 0x80, 1 << 28
	class, slotSize := h.readClass(object), uint64(h.references.size)
	if !h.isClass[class] {
		return
	}
	// The layout helper is the size of an instance, or a tag and the header size of an array.
	layout := h.ReadInteger(class+h.getMember("Klass::_layout_helper"), 4)
	start, end := uint64(memory.WordSize), layout&^(memory.WordSize-1)
	switch {
	case class == h.classes["java/lang/Class"]: // it ends with the static fields
		end = h.ReadInteger(object+h.ReadInteger(h.getMember("java_lang_Class::_oop_size_offset"), 4), 4) * memory.WordSize
	case layout>>24 == objectArrayTag:
		start = layout >> 16 & 0xff
		end = start + h.readArrayLength(object)*slotSize
	case int32(layout) < 0:
		return
	}
	for offset := start; offset < min(end, maxObjectSize); offset += slotSize {
		if target := h.readReference(object + offset); target-h.start < h.size && h.isClass[h.readClass(target)] {
			visit(target)
		}
	}
}
