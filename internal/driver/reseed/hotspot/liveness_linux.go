package hotspot

import "cirrus.example/cirrus/internal/driver/reseed/memory"

// maxLiveObjectCount bounds the work of markLiveObjects.
const maxLiveObjectCount = 4 << 20

// markLiveObjects tells live objects from garbage by a conservative mark from the static
// fields, the threads and their stacks. isComplete is false if it stopped at maxLiveObjectCount.
func (h *heap) markLiveObjects() (isLive map[uint64]bool, isComplete bool) {
	var queue []uint64
	isLive = map[uint64]bool{}
	markObject := func(object uint64) {
		if !isLive[object] && len(queue) <= maxLiveObjectCount {
			isLive[object], queue = true, append(queue, object)
		}
	}
	for class := range h.isClass {
		markObject(h.readMirror(class))
	}
	for _, thread := range h.listThreads() {
		markObject(h.readThreadObject(thread))
		h.visitThreadStack(thread, markObject)
	}
	for index := 0; index < len(queue) && len(queue) <= maxLiveObjectCount; index++ {
		h.visitReferences(queue[index], markObject)
	}
	return isLive, len(queue) <= maxLiveObjectCount
}

// visitThreadStack visits the Java frames of a JavaThread. While it executes Java code, their end is unknown.
func (h *heap) visitThreadStack(thread uint64, visit func(uint64)) {
	const stateInJava = 8
	end := h.readMember(thread, "JavaThread::_stack_base", "Thread::_stack_base")
	start := h.readMember(thread+h.getMember("JavaThread::_anchor"), "JavaFrameAnchor::_last_Java_sp")
	if h.ReadInteger(thread+h.getMember("JavaThread::_thread_state"), 4) == stateInJava {
		start = end - h.readMember(thread, "JavaThread::_stack_size", "Thread::_stack_size")
	}
	if start != 0 {
		h.visitFrames(start, end-start, visit)
	}
}

// visitFrames visits size bytes of stack frames, which have both addresses and compressed references.
func (h *heap) visitFrames(start, size uint64, visit func(uint64)) {
	const maxStackSize = 64 << 20
	for address := start; address < start+min(size, maxStackSize); address += uint64(h.references.size) {
		h.visitIfObject(h.readReference(address), visit)
		if address%memory.WordSize == 0 {
			h.visitIfObject(h.ReadWord(address), visit)
		}
	}
}

func (h *heap) visitIfObject(address uint64, visit func(uint64)) {
	if address-h.start < h.size && h.isClass[h.readClass(address)] {
		visit(address)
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
	case class == h.classes["jdk/internal/vm/StackChunk"]: // it ends with the frames of a virtual thread
		h.visitFrames(object+end, h.ReadInteger(h.locateField(object, "size"), 4)*memory.WordSize, visit)
	case layout>>24 == objectArrayTag:
		start = layout >> 16 & 0xff
		end = start + h.readArrayLength(object)*slotSize
	case int32(layout) < 0:
		return
	}
	for offset := start; offset < min(end, maxObjectSize); offset += slotSize {
		h.visitIfObject(h.readReference(object+offset), visit)
	}
}
