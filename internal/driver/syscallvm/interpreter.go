package syscallvm

import "encoding/binary"

// x86 condition codes, and a pseudo-condition for the unconditional jump.
const (
	ifBelow    = 0x2
	ifEqual    = 0x4
	ifNotEqual = 0x5
	ifAbove    = 0x7
	always     = 0xff
)

// machineCode accumulates x86-64 instructions and resolves jumps to labels.
type machineCode struct {
	bytes  []byte
	labels map[string]int
	jumps  map[int]string // offset after a rel32 field -> target label
}

func (c *machineCode) emit(code ...byte) { c.bytes = append(c.bytes, code...) }

func (c *machineCode) emitImmediate32(value uint32, prefix ...byte) {
	c.bytes = binary.LittleEndian.AppendUint32(append(c.bytes, prefix...), value)
}

func (c *machineCode) emitImmediate64(value uint64, prefix ...byte) {
	c.bytes = binary.LittleEndian.AppendUint64(append(c.bytes, prefix...), value)
}

func (c *machineCode) bindLabel(label string) { c.labels[label] = len(c.bytes) }

func (c *machineCode) emitJump(condition byte, label string) {
	if condition == always {
		c.emitImmediate32(0, 0xe9)
	} else {
		c.emitImmediate32(0, 0x0f, 0x80|condition)
	}
	c.jumps[len(c.bytes)] = label
}

func (c *machineCode) emitOpcodeJump(condition byte, op opcode, label string) {
	c.emit(0x80, 0x3b, byte(op)) // cmp byte [rbx], op
	c.emitJump(condition, label)
}

// generateInterpreter returns the position-independent interpreter. Its only
// state is rbx, the address of the current instruction, so a new thread
// interprets its part of a program without a stack.
func generateInterpreter() []byte {
	c := &machineCode{labels: map[string]int{}, jumps: map[int]string{}}

	c.bindLabel("dispatch")
	for index, register := range []struct{ load, dereference []byte }{
		{[]byte{0x48, 0x8b, 0x7b}, []byte{0x48, 0x63, 0x3f}}, // rdi
		{[]byte{0x48, 0x8b, 0x73}, []byte{0x48, 0x63, 0x36}}, // rsi
		{[]byte{0x48, 0x8b, 0x53}, []byte{0x48, 0x63, 0x12}}, // rdx
		{[]byte{0x4c, 0x8b, 0x53}, []byte{0x4d, 0x63, 0x12}}, // r10
		{[]byte{0x4c, 0x8b, 0x43}, []byte{0x4d, 0x63, 0x00}}, // r8
		{[]byte{0x4c, 0x8b, 0x4b}, []byte{0x4d, 0x63, 0x09}}, // r9
	} {
		c.emit(register.load...) // mov register, [rbx+offset]
		c.emit(byte(argumentsOffset + 8*index))
		c.emit(0xf6, 0x43, 0x01, 1<<index) // test byte [rbx+1], 1<<index
		c.emit(0x74, 0x03)                 // jz over the next instruction
		c.emit(register.dereference...)    // movsxd register, dword [register]
	}
	c.emitOpcodeJump(ifAbove, opClone, "control")

	c.emit(0x8b, 0x43, 0x04) // mov eax, [rbx+4]
	c.emit(0x0f, 0x05)       // syscall
	c.emitOpcodeJump(ifEqual, opCall, "check")
	c.emitOpcodeJump(ifEqual, opCallOptional, "next")
	c.emitOpcodeJump(ifEqual, opCallExpect, "expect")
	c.emitOpcodeJump(ifEqual, opClone, "clone")
	c.emit(0x48, 0x8b, 0x7b, operandOffset) // mov rdi, [rbx+56]
	c.emit(0x89, 0x07)                      // mov [rdi], eax
	c.emitOpcodeJump(ifEqual, opTry, "next")
	c.emitJump(always, "check")

	c.bindLabel("expect")
	c.emit(0x48, 0x3b, 0x43, operandOffset) // cmp rax, [rbx+56]
	c.emitJump(ifEqual, "next")
	c.emitJump(always, "report")

	c.bindLabel("clone")
	c.emit(0x48, 0x85, 0xc0) // test rax, rax
	c.emitJump(ifEqual, "jump")
	c.bindLabel("check")
	c.emitImmediate32(0xfffff001, 0x48, 0x3d) // cmp rax, -4095
	c.emitJump(ifBelow, "next")
	c.emitJump(always, "report")

	c.bindLabel("control")
	c.emitOpcodeJump(ifEqual, opJumpEqual, "jump if equal")
	c.emitOpcodeJump(ifEqual, opJumpNotEqual, "jump if not equal")
	c.emitOpcodeJump(ifEqual, opDecrement, "decrement")
	c.emitOpcodeJump(ifEqual, opAdd, "add")
	c.emitOpcodeJump(ifEqual, opCopy, "copy")
	c.emitOpcodeJump(ifEqual, opTimeUntil, "time until")
	c.emitOpcodeJump(ifEqual, opSignalReturn, "signal return")
	c.emit(0x48, 0x89, 0xf8) // mov rax, rdi (opFail)

	c.bindLabel("report")
	c.emitImmediate64(failureRecord, 0x48, 0xbe)   // mov rsi, failureRecord
	c.emit(0x48, 0x89, 0x1e)                       // mov [rsi], rbx
	c.emit(0x48, 0x89, 0x46, 0x08)                 // mov [rsi+8], rax
	c.emitImmediate64(controlVariable, 0x48, 0xbf) // mov rdi, controlVariable
	c.emit(0x48, 0x63, 0x3f)                       // movsxd rdi, dword [rdi]
	c.emitImmediate32(failureRecordSize, 0xba)     // mov edx, failureRecordSize
	c.emitImmediate32(1, 0xb8)                     // mov eax, SYS_write
	c.emit(0x0f, 0x05)                             // syscall
	c.emitImmediate32(127, 0xbf)                   // mov edi, 127
	c.emitImmediate32(231, 0xb8)                   // mov eax, SYS_exit_group
	c.emit(0x0f, 0x05)                             // syscall

	c.bindLabel("signal return")
	c.emit(0x48, 0x89, 0xfc)    // mov rsp, rdi
	c.emitImmediate32(15, 0xb8) // mov eax, SYS_rt_sigreturn
	c.emit(0x0f, 0x05)          // syscall

	c.bindLabel("add")
	c.emit(0x01, 0xd6) // add esi, edx
	c.emit(0x89, 0x37) // mov [rdi], esi
	c.emitJump(always, "next")

	c.bindLabel("copy")
	c.emit(0x48, 0x89, 0xd1) // mov rcx, rdx
	c.emit(0xf3, 0xa4)       // rep movsb
	c.emitJump(always, "next")

	c.bindLabel("time until")
	c.emit(0x4c, 0x8b, 0x06)           // mov r8, [rsi]
	c.emit(0x48, 0x8b, 0x46, 0x08)     // mov rax, [rsi+8]
	c.emit(0x48, 0x2b, 0x47, 0x08)     // sub rax, [rdi+8]
	c.emit(0x73, 0x09)                 // jnc over the next two instructions
	c.emitImmediate32(1e9, 0x48, 0x05) // add rax, 1e9
	c.emit(0x49, 0xff, 0xc8)           // dec r8
	c.emit(0x4c, 0x2b, 0x07)           // sub r8, [rdi]
	c.emit(0x79, 0x05)                 // jns over the next two instructions
	c.emit(0x45, 0x31, 0xc0)           // xor r8d, r8d
	c.emit(0x31, 0xc0)                 // xor eax, eax
	c.emit(0x89, 0xd1)                 // mov ecx, edx
	c.emit(0x31, 0xd2)                 // xor edx, edx
	c.emit(0xf7, 0xf1)                 // div ecx
	c.emit(0x4c, 0x89, 0x07)           // mov [rdi], r8
	c.emit(0x48, 0x89, 0x47, 0x08)     // mov [rdi+8], rax
	c.emitJump(always, "next")

	c.bindLabel("decrement")
	c.emit(0xf0, 0xff, 0x0f) // lock dec dword [rdi]
	c.emitJump(ifNotEqual, "jump")
	c.emitJump(always, "next")

	c.bindLabel("jump if not equal")
	c.emit(0x48, 0x39, 0xf7) // cmp rdi, rsi
	c.emitJump(ifNotEqual, "jump")
	c.emitJump(always, "next")

	c.bindLabel("jump if equal")
	c.emit(0x48, 0x39, 0xf7) // cmp rdi, rsi
	c.emitJump(ifEqual, "jump")
	c.bindLabel("next")
	c.emit(0x48, 0x83, 0xc3, instructionSize) // add rbx, 64
	c.emitJump(always, "dispatch")

	c.bindLabel("jump")
	c.emit(0x48, 0x8b, 0x5b, operandOffset) // mov rbx, [rbx+56]
	c.emitJump(always, "dispatch")

	for end, label := range c.jumps {
		binary.LittleEndian.PutUint32(c.bytes[end-4:], uint32(c.labels[label]-end))
	}
	return c.bytes
}
