package syscallvm

import (
	"fmt"
	"reflect"
)

// section is what the offset of a Value is relative to.
type section uint8

const (
	sectionAbsolute section = iota
	sectionVariables
	sectionData
	sectionLabel // the offset is an index into Program.labels
)

// Value is an operand that is not known while the program is being built: an
// address inside the program, or an int32 that is loaded at run time.
type Value struct {
	offset   uint64
	section  section
	indirect bool
}

// Address returns the Value of an absolute address.
func Address(address uint64) Value { return Value{offset: address} }

// Add returns the address offset bytes after the data address v.
func (v Value) Add(offset int) Value {
	v.offset += uint64(offset)
	return v
}

// Load returns the int32 that is at address v when an instruction executes.
func (v Value) Load() Value {
	v.indirect = true
	return v
}

// Received returns the number of the index-th descriptor that was sent with
// the current command. Received descriptors have FD_CLOEXEC set.
func Received(index int) Value {
	return Address(controlMessage + cmsgHeaderSize).Add(4 * index).Load()
}

// Control returns the current number of the control descriptor.
func Control() Value { return Address(controlVariable).Load() }

// Bytes copies content into the program and returns its address. The memory is
// writable and aligned to 8 bytes.
func (p *Program) Bytes(content []byte) Value { return p.AlignedBytes(content, 8) }

// AlignedBytes is Bytes with an alignment that is a power of two up to 64.
func (p *Program) AlignedBytes(content []byte, alignment int) Value {
	p.data = append(p.data, make([]byte, -len(p.data)&(alignment-1))...)
	address := Value{section: sectionData, offset: uint64(len(p.data))}
	p.data = append(p.data, content...)
	return address
}

// Buffer returns the address of size zero bytes.
// Buffers and results are adjacent, so that running a program which is mapped
// from a file copies few of its pages.
func (p *Program) Buffer(size int) Value {
	address := Value{section: sectionVariables, offset: uint64(p.variablesSize)}
	p.variablesSize += (size + 7) &^ 7
	return address
}

// Words returns the address of a structure of 64-bit fields. A field has any
// type that Call accepts, except a Value that is loaded at run time.
func (p *Program) Words(fields ...any) Value {
	values := make([]Value, len(fields))
	for index, field := range fields {
		if values[index] = p.convertArgument(field); values[index].indirect {
			p.recordError(fmt.Errorf("field %d of a structure is a run-time value; use Store", index))
		}
	}
	address := p.Bytes(make([]byte, 8*len(fields)))
	for index, value := range values {
		p.fields = append(p.fields, dataField{int(address.offset) + 8*index, value})
	}
	return address
}

func (p *Program) convertArgument(argument any) Value {
	switch typed := argument.(type) {
	case Value:
		return typed
	case string:
		return p.AlignedBytes(append([]byte(typed), 0), 1)
	case []byte:
		return p.Bytes(typed)
	case []string:
		pointers := make([]any, 0, len(typed)+1)
		for _, element := range typed {
			pointers = append(pointers, element)
		}
		return p.Words(append(pointers, 0)...)
	}
	switch number := reflect.ValueOf(argument); {
	case number.CanInt():
		return Value{offset: uint64(number.Int())}
	case number.CanUint():
		return Value{offset: number.Uint()}
	}
	p.recordError(fmt.Errorf("argument %v has unsupported type %T", argument, argument))
	return Value{}
}
