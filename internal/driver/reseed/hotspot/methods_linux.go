package hotspot

import "cirrus.example/cirrus/internal/driver/reseed/memory"

// maxMethodCount bounds the methods that are read from one class.
const maxMethodCount = 256

// hasMethodCounters reports whether a method that class itself declares has invocation
// counters. HotSpot allocates them at the first call, unless its compilers are disabled.
func (h *heap) hasMethodCounters(class uint64, name string) bool {
	if class == 0 {
		return false
	}
	constants := h.readMember(class, "InstanceKlass::_constants") + h.getMember("ConstantPool")
	methods := h.readMember(class, "InstanceKlass::_methods") // a 32-bit length, padding, and pointers
	for index := range min(h.ReadInteger(methods, 4), maxMethodCount) {
		method := h.ReadWord(methods + (1+index)*memory.WordSize)
		nameIndex := h.ReadInteger(h.readMember(method, "Method::_constMethod")+h.getMember("ConstMethod::_name_index"), 2)
		if h.readSymbol(h.ReadWord(constants+nameIndex*memory.WordSize)) == name && h.readMember(method, "Method::_method_counters") != 0 {
			return true
		}
	}
	return false
}
