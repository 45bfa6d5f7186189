package syscallvm

import (
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// Program is a list of instructions for the stub, with their data.
//
// An argument is an integer of any type, a Value, a string (passed as a pointer
// to a NUL-terminated copy), a []byte (a pointer to a copy) or a []string (a
// NULL-terminated array, as for execve). Assemble reports invalid arguments.
type Program struct {
	instructions  []instruction
	data          []byte
	fields        []dataField
	labels        []int // instruction index, or unboundLabel
	variablesSize int
	err           error
}

const unboundLabel = -1

type instruction struct {
	description string
	op          opcode
	number      uint32
	arguments   [6]Value
	operand     Value
}

// dataField is a 64-bit field in the data that Assemble fills in.
type dataField struct {
	offset int
	value  Value
}

// NewProgram returns an empty program.
func NewProgram() *Program {
	const typicalLength = 16
	return &Program{instructions: make([]instruction, 0, typicalLength)}
}

// Clone returns an independent copy of p, in which p's Values remain valid.
func (p *Program) Clone() *Program {
	return &Program{slices.Clone(p.instructions), slices.Clone(p.data), slices.Clone(p.fields), slices.Clone(p.labels), p.variablesSize, p.err}
}

func (p *Program) recordError(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *Program) appendInstruction(description string, op opcode, number int, operand Value, arguments ...any) {
	next := instruction{description: description, op: op, number: uint32(number), operand: operand}
	if len(arguments) > len(next.arguments) {
		p.recordError(fmt.Errorf("%s: %d arguments exceed the maximum of 6", description, len(arguments)))
		return
	}
	for index, argument := range arguments {
		next.arguments[index] = p.convertArgument(argument)
	}
	p.instructions = append(p.instructions, next)
}

// Call issues a system call. If it fails, the process reports a StepError with
// the description and exits with status 127.
func (p *Program) Call(description string, number int, arguments ...any) {
	p.appendInstruction(description, opCall, number, Value{}, arguments...)
}

// CallResult is Call, and returns the result as an int32.
func (p *Program) CallResult(description string, number int, arguments ...any) Value {
	result := p.Buffer(4)
	p.appendInstruction(description, opCallResult, number, result, arguments...)
	return result.Load()
}

// CallExpect is Call, and also fails if the result differs from expected.
func (p *Program) CallExpect(description string, expected uint64, number int, arguments ...any) {
	p.appendInstruction(description, opCallExpect, number, Value{offset: expected}, arguments...)
}

// Try issues a system call that may fail, and returns its result or -errno.
func (p *Program) Try(description string, number int, arguments ...any) Value {
	result := p.Buffer(4)
	p.appendInstruction(description, opTry, number, result, arguments...)
	return result.Load()
}

// CallOptional issues a system call and ignores its result.
func (p *Program) CallOptional(description string, number int, arguments ...any) {
	p.appendInstruction(description, opCallOptional, number, Value{}, arguments...)
}

// Spawn issues a system call of the clone family. The new process or thread
// continues at child.
func (p *Program) Spawn(description string, child Value, number int, arguments ...any) {
	p.appendInstruction(description, opClone, number, child, arguments...)
}

// Fail reports a StepError with the description and errno.
func (p *Program) Fail(description string, errno syscall.Errno) {
	p.appendInstruction(description, opFail, 0, Value{}, -int(errno))
}

// NewLabel returns a jump target, whose position Bind sets.
func (p *Program) NewLabel() Value {
	p.labels = append(p.labels, unboundLabel)
	return Value{section: sectionLabel, offset: uint64(len(p.labels) - 1)}
}

// Bind makes label refer to the next instruction.
func (p *Program) Bind(label Value) { p.labels[label.offset] = len(p.instructions) }

// Jump continues at target, a label or the Address of an assembled program.
func (p *Program) Jump(target Value) { p.JumpIfEqual(0, 0, target) }

// JumpIfEqual continues at target if left equals right.
func (p *Program) JumpIfEqual(left, right any, target Value) {
	p.appendInstruction("jump", opJumpEqual, 0, target, left, right)
}

// JumpIfNotEqual continues at target if left differs from right.
func (p *Program) JumpIfNotEqual(left, right any, target Value) {
	p.appendInstruction("jump", opJumpNotEqual, 0, target, left, right)
}

// DecrementAndJump atomically decrements the int32 at address, and continues at
// target unless the result is zero.
func (p *Program) DecrementAndJump(address, target Value) {
	p.appendInstruction("decrement", opDecrement, 0, target, address)
}

// Store writes value to the int32 at address.
func (p *Program) Store(address Value, value any) { p.StoreSum(address, value, 0) }

// StoreSum writes left + right to the int32 at address.
func (p *Program) StoreSum(address Value, left, right any) {
	p.appendInstruction("store", opAdd, 0, Value{}, address, left, right)
}

// Copy copies size bytes from the address source to the address destination.
func (p *Program) Copy(destination, source, size any) {
	p.appendInstruction("copy", opCopy, 0, Value{}, destination, source, size)
}

// SubtractFromDeadline replaces the struct timespec at address with the time from it until the one at deadline, or
// with zero. The fraction of the result is a count of unit.
func (p *Program) SubtractFromDeadline(address, deadline Value, unit time.Duration) {
	p.appendInstruction("subtract from a deadline", opTimeUntil, 0, Value{}, address, deadline, unit.Nanoseconds())
}

// SignalReturn leaves the interpreter: rt_sigreturn loads the thread's
// registers and signal mask from the ucontext at address.
func (p *Program) SignalReturn(address Value) {
	p.appendInstruction("rt_sigreturn", opSignalReturn, 0, Value{}, address)
}

// Assemble returns the bytes of the program for loading at base, a multiple of
// 64.
func (p *Program) Assemble(base uint64) ([]byte, error) {
	if p.err != nil {
		return nil, fmt.Errorf("assemble stub program: %w", p.err)
	}
	if index := slices.Index(p.labels, unboundLabel); index >= 0 {
		return nil, fmt.Errorf("assemble stub program: label %d is not bound", index)
	}
	codeSize := len(p.instructions) * instructionSize
	variablesOffset := (codeSize + len(p.data) + 7) &^ 7
	output := make([]byte, variablesOffset+p.variablesSize)
	copy(output[codeSize:], p.data)
	encodeValue := func(position int, value Value) {
		switch value.section {
		case sectionVariables:
			value.offset += base + uint64(variablesOffset)
		case sectionData:
			value.offset += base + uint64(codeSize)
		case sectionLabel:
			value.offset = base + uint64(p.labels[value.offset]*instructionSize)
		}
		binary.LittleEndian.PutUint64(output[position:], value.offset)
	}
	for index := range p.instructions {
		current, position := &p.instructions[index], index*instructionSize
		output[position] = byte(current.op)
		binary.LittleEndian.PutUint32(output[position+4:], current.number)
		for argumentIndex, argument := range current.arguments {
			if argument.indirect {
				output[position+1] |= 1 << argumentIndex
			}
			encodeValue(position+argumentsOffset+8*argumentIndex, argument)
		}
		encodeValue(position+operandOffset, current.operand)
	}
	for _, field := range p.fields {
		encodeValue(codeSize+field.offset, field.value)
	}
	return output, nil
}

// StepError is the failure of one instruction.
type StepError struct {
	Description string // empty until a Program describes the error
	Address     uint64 // of the instruction
	Result      int64  // -errno, or the unexpected result of CallExpect
}

// DescribeError sets the Description of failure if its instruction belongs to
// p loaded at base.
func (p *Program) DescribeError(failure *StepError, base uint64) {
	if index := (failure.Address - base) / instructionSize; index < uint64(len(p.instructions)) {
		failure.Description = p.instructions[index].description
	}
}

func (e *StepError) Error() string {
	description := e.Description
	if description == "" {
		description = fmt.Sprintf("stub instruction at %#x", e.Address)
	}
	if errno := e.Unwrap(); errno != nil {
		return fmt.Sprintf("%s: %v", description, errno)
	}
	return fmt.Sprintf("%s: unexpected result %d", description, e.Result)
}

// Unwrap returns the syscall.Errno of the failure, if it has one.
func (e *StepError) Unwrap() error {
	if e.Result >= 0 {
		return nil
	}
	return syscall.Errno(-e.Result)
}
