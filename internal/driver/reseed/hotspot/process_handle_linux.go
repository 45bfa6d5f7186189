package hotspot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"regexp"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

var jdkClassName = regexp.MustCompile(`^(java|jdk|sun)/`)

// PatchProcessHandle erases the start time in ProcessHandle.current, since a restored process has another.
// The JDK takes 0 for an unknown time that matches any, except in ProcessHandle.info, so callsInfo reports
// whether a loaded class of the app can call that. It does nothing if the collector is not supported.
func PatchProcessHandle(space *memory.Space) (callsInfo bool, err error) {
	h, err := openHeap(space)
	if _, isTransient := errors.AsType[*checkpoint.TransientError](err); isTransient {
		return false, err
	} else if h == nil {
		return false, nil
	}
	address := h.locateField(h.resolvePath("java/lang/ProcessHandleImpl", "current"), "startTime")
	if address == 0 {
		return false, nil
	}
	h.PatchInteger(address, 8, 0)
	return h.hasAppReference(h.classes["java/lang/ProcessHandleImpl"], "()Ljava/lang/ProcessHandle$Info;"), nil
}

// hasAppReference reports whether a class outside the JDK has the same symbol for signature as declaringClass.
func (h *heap) hasAppReference(declaringClass uint64, signature string) bool {
	var symbol []byte
	for entries := h.readConstantPool(declaringClass); len(entries) > 0 && symbol == nil; entries = entries[memory.WordSize:] {
		if h.readSymbol(binary.LittleEndian.Uint64(entries)) == signature {
			symbol = entries[:memory.WordSize]
		}
	}
	for class := range h.isClass {
		if symbol != nil && !h.isArrayClass(class) && !jdkClassName.MatchString(h.readClassName(class)) && bytes.Contains(h.readConstantPool(class), symbol) {
			return true
		}
	}
	return false
}

func (h *heap) readConstantPool(class uint64) []byte {
	pool := h.readMember(class, "InstanceKlass::_constants")
	length := min(h.ReadInteger(pool+h.getMember("ConstantPool::_length"), 4), maxTableLength)
	return h.ReadBytes(pool+h.getMember("ConstantPool"), int(length)*memory.WordSize)
}
