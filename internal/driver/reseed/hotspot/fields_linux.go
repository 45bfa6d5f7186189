package hotspot

import "iter"

// maxFieldCount bounds the fields that are read from one class.
const maxFieldCount = 256

// findFieldOffset returns the offset of a field that class itself declares.
func (h *heap) findFieldOffset(class uint64, name string) (offset uint64, found bool) {
	readFields := h.readFieldArray
	if h.hasMember("InstanceKlass::_fieldinfo_stream") {
		readFields = h.readFieldStream
	}
	constants := h.readMember(class, "InstanceKlass::_constants") + h.getMember("ConstantPool")
	for nameIndex, offset := range readFields(class) {
		if h.readSymbol(h.ReadWord(constants+nameIndex*8)) == name {
			return offset, true
		}
	}
	return 0, false
}

// readFieldArray yields the constant pool index of each field's name, and the
// field's offset, up to Java 20. A field is six 16-bit values.
func (h *heap) readFieldArray(class uint64) iter.Seq2[uint64, uint64] {
	const lengthSize, fieldSize, namePosition, offsetPosition, offsetTagBits = 4, 12, 2, 8, 2
	return func(yield func(uint64, uint64) bool) {
		fields := h.readMember(class, "InstanceKlass::_fields") + lengthSize
		for index := range min(h.ReadInteger(class+h.getMember("InstanceKlass::_java_fields_count"), 2), maxFieldCount) {
			field := fields + index*fieldSize
			if !yield(h.ReadInteger(field+namePosition, 2), h.ReadInteger(field+offsetPosition, 4)>>offsetTagBits) {
				return
			}
		}
	}
}

// readFieldStream is readFieldArray from Java 21 on, where fields are a sequence
// of variable-length integers.
func (h *heap) readFieldStream(class uint64) iter.Seq2[uint64, uint64] {
	const lengthSize, hasInitialValue, hasGenericSignature, hasContentionGroup = 4, 1, 4, 16
	return func(yield func(uint64, uint64) bool) {
		position := h.readMember(class, "InstanceKlass::_fieldinfo_stream") + lengthSize
		fieldCount := h.readUnsigned5(&position)
		h.readUnsigned5(&position) // the count of fields that the JVM added
		for range min(fieldCount, maxFieldCount) {
			var values [5]uint64 // name, signature, offset, access flags, field flags
			for index := range values {
				values[index] = h.readUnsigned5(&position)
			}
			for _, flag := range []uint64{hasInitialValue, hasGenericSignature, hasContentionGroup} {
				if values[4]&flag != 0 {
					h.readUnsigned5(&position)
				}
			}
			if !yield(values[0], values[2]) {
				return
			}
		}
	}
}

// readUnsigned5 decodes one integer in HotSpot's UNSIGNED5 format and advances position.
func (h *heap) readUnsigned5(position *uint64) (value uint64) {
	const maxByteCount, firstContinuationByte = 5, 192
	for index := range maxByteCount {
		digit := h.ReadInteger(*position, 1)
		*position++
		value += (max(digit, 1) - 1) << (6 * index)
		if digit < firstContinuationByte {
			break
		}
	}
	return value
}
