package hotspot

import (
	"iter"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

const maxInheritanceDepth = 32

// encoding is a representation of pointers: base + value<<shift, in size bytes.
type encoding struct {
	size        int
	base, shift uint64
}

func (e encoding) decodePointer(value uint64) uint64 {
	if value == 0 {
		return 0
	}
	return e.base + value<<e.shift
}

// heap reads Java classes and objects. Both are addresses, and 0 is null or absent.
type heap struct {
	*machine
	references, classPointers encoding
	// An object's header has its class pointer at classOffset, above classShift other bits.
	classOffset, classShift uint64
	// classes are the loaded classes, by names such as "java/lang/Math".
	classes     map[string]uint64
	isClass     map[uint64]bool
	start, size uint64 // of the address range reserved for objects
	// getLiveObjects caches the result of markLiveObjects.
	getLiveObjects func() (isLive map[uint64]bool, isComplete bool)
}

func newHeap(m *machine, flags map[string]bool) *heap {
	h := &heap{machine: m, classOffset: memory.WordSize, classes: map[string]uint64{}, isClass: map[uint64]bool{}}
	region := h.readMember(0, "Universe::_collectedHeap") + h.getMember("CollectedHeap::_reserved")
	h.start, h.size = h.readMember(region, "MemRegion::_start"), h.readMember(region, "MemRegion::_word_size")*memory.WordSize
	h.references, h.classPointers = encoding{size: memory.WordSize}, encoding{size: memory.WordSize}
	if flags["UseCompressedOops"] {
		h.references = m.readEncoding("CompressedOops", "_narrow_oop")
	}
	if isSet, exists := flags["UseCompressedClassPointers"]; isSet || !exists {
		h.classPointers = m.readEncoding("CompressedKlassPointers", "_narrow_klass")
	}
	if flags["UseCompactObjectHeaders"] {
		h.classOffset, h.classShift = 4, 10
	}
	h.indexClasses()
	h.getLiveObjects = sync.OnceValues(h.markLiveObjects)
	return h
}

// indexClasses visits the boot loader last, so its classes replace any of the same name.
func (h *heap) indexClasses() {
	remainingCount := 1 << 19 // ends a cycle in either list
	loader := h.readMember(0, "ClassLoaderDataGraph::_head")
	for ; loader != 0 && remainingCount > 0; remainingCount-- {
		for class := h.readMember(loader, "ClassLoaderData::_klasses"); class != 0 && remainingCount > 0; remainingCount-- {
			h.classes[h.readClassName(class)], h.isClass[class] = class, true
			class = h.readMember(class, "Klass::_next_link")
		}
		loader = h.readMember(loader, "ClassLoaderData::_next")
	}
}

func (m *machine) readEncoding(typeName, member string) encoding {
	locatePart := func(part string) uint64 {
		return m.getMember(typeName+"::"+part, typeName+"::"+member+"."+part, "Universe::"+member+"."+part)
	}
	return encoding{size: 4, base: m.ReadWord(locatePart("_base")), shift: m.ReadInteger(locatePart("_shift"), 4)}
}

func (h *heap) readSymbol(symbol uint64) string {
	const maxLength = 128
	length := h.ReadInteger(symbol+h.getMember("Symbol::_length"), 2)
	return string(h.ReadBytes(symbol+h.getMember("Symbol::_body"), int(min(length, maxLength))))
}

func (h *heap) readClassName(class uint64) string {
	return h.readSymbol(h.readMember(class, "Klass::_name"))
}

func (h *heap) readClass(object uint64) uint64 {
	return h.classPointers.decodePointer(h.ReadInteger(object+h.classOffset, h.classPointers.size) >> h.classShift)
}

func (h *heap) readReference(address uint64) uint64 {
	return h.references.decodePointer(h.ReadInteger(address, h.references.size))
}

// locateField returns the address of a field of object, or 0.
func (h *heap) locateField(object uint64, name string) uint64 {
	class := h.readClass(object)
	for depth := 0; class != 0 && depth < maxInheritanceDepth; depth++ {
		if offset, found := h.findFieldOffset(class, name); found {
			return object + offset
		}
		class = h.readMember(class, "Klass::_super")
	}
	return 0
}

func (h *heap) isArrayClass(class uint64) bool {
	return int32(h.ReadInteger(class+h.getMember("Klass::_layout_helper"), 4)) < 0
}

// readMirror returns the java.lang.Class object of class, which contains its static fields.
func (h *heap) readMirror(class uint64) uint64 {
	return h.ReadWord(h.readMember(class, "Klass::_java_mirror"))
}

func (h *heap) readArrayLength(object uint64) uint64 {
	return h.ReadInteger(object+h.classOffset+uint64(h.classPointers.size), 4)
}

// resolvePath returns the object that a static field of a class, and then a
// chain of instance fields, refers to.
func (h *heap) resolvePath(className, staticField string, fields ...string) uint64 {
	class := h.classes[className]
	offset, found := h.findFieldOffset(class, staticField)
	if !found {
		return 0
	}
	object := h.readReference(h.readMirror(class) + offset)
	for _, field := range fields {
		object = h.readReference(h.locateField(object, field))
	}
	return object
}

// findInstances yields each address in the heap that has the header of an instance
// of one of classNames. Such an object may be garbage.
func (h *heap) findInstances(classNames ...string) iter.Seq[uint64] {
	var classes []uint64
	for _, name := range classNames {
		if class := h.classes[name]; class != 0 {
			classes = append(classes, class)
		}
	}
	return func(yield func(uint64) bool) {
		var encodedClasses []uint64
		for _, class := range classes {
			encodedClasses = append(encodedClasses, (class-h.classPointers.base)>>h.classPointers.shift)
		}
		if len(encodedClasses) == 0 {
			return
		}
		shift, mask := h.classOffset%memory.WordSize*8+h.classShift, uint64(1)<<(8*h.classPointers.size)-1
		for address := range h.FindWords(func(word uint64) bool { return slices.Contains(encodedClasses, word>>shift&mask) }) {
			if object := address - h.classOffset&^(memory.WordSize-1); object-h.start < h.size && !yield(object) {
				return
			}
		}
	}
}

// listThreads returns the JavaThread of each platform thread.
func (h *heap) listThreads() (threads []uint64) {
	if h.hasMember("Threads::_thread_list") { // Java 11 has a linked list
		for thread := h.readMember(0, "Threads::_thread_list"); thread != 0 && len(threads) < maxTableLength; {
			threads, thread = append(threads, thread), h.readMember(thread, "JavaThread::_next")
		}
		return threads
	}
	list := h.readMember(0, "ThreadsSMRSupport::_java_thread_list")
	for index := range min(h.ReadInteger(list+h.getMember("ThreadsList::_length"), 4), maxTableLength) {
		threads = append(threads, h.ReadWord(h.readMember(list, "ThreadsList::_threads")+index*memory.WordSize))
	}
	return threads
}

// readThreadObject returns the java.lang.Thread of a JavaThread.
func (h *heap) readThreadObject(thread uint64) uint64 {
	object := h.readMember(thread, "JavaThread::_threadObj")
	if h.hasMember("Threads::_thread_list") { // Java 11 has no handles
		return object
	}
	return h.ReadWord(object)
}

// locateByteArray returns the address of the content of object, or 0 unless it is a byte[length].
func (h *heap) locateByteArray(object, length uint64) uint64 {
	class := h.readClass(object)
	if h.readClassName(class) != "[B" || h.readArrayLength(object) != length {
		return 0
	}
	// The third byte of an array class's layout helper is the size of the header.
	return object + h.ReadInteger(class+h.getMember("Klass::_layout_helper")+2, 1)
}
