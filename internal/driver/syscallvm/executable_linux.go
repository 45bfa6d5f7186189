package syscallvm

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// OpenExecutable returns the stub as a sealed memory file, to be executed
// through /proc/self/fd with the child end of a Channel at ControlDescriptor.
// The stub blocks every signal, and exits when the Channel is closed.
func OpenExecutable() (*os.File, error) {
	content, err := generateExecutable()
	if err != nil {
		return nil, fmt.Errorf("generate stub executable: %w", err)
	}
	descriptor, err := unix.MemfdCreate("cirrus-stub", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("memfd_create for the stub executable: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "cirrus-stub")
	if _, err = file.Write(content); err == nil {
		const seals = unix.F_SEAL_SEAL | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_WRITE
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, seals)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("write stub executable: %w", err)
	}
	return file, nil
}

// generatePayload returns the bytes at ReservedStart: the interpreter, the
// startup program and the command loop.
func generatePayload() ([]byte, error) {
	startup := NewProgram()
	startup.Call("block signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, startup.Words(-1), 0, 8)
	startup.Call("set FD_CLOEXEC", unix.SYS_FCNTL, ControlDescriptor, unix.F_SETFD, unix.FD_CLOEXEC)
	startup.Store(Address(controlVariable), ControlDescriptor)
	startup.Jump(Address(serveAddress))

	serve := NewProgram()
	header := serve.Words(0, 0, serve.Words(Address(commandAddress), maxCommandSize), 1, Address(controlMessage), 0, 0)
	// recvmsg overwrites msg_controllen.
	serve.Store(header.Add(40), cmsgHeaderSize+4*MaxDescriptors)
	size := serve.CallResult("receive command", unix.SYS_RECVMSG, Control(), header, unix.MSG_CMSG_CLOEXEC)
	serve.JumpIfNotEqual(size, 0, Address(commandAddress))
	serve.Call("exit", unix.SYS_EXIT_GROUP, 0)

	startupCode, err := startup.Assemble(startupAddress)
	if err != nil {
		return nil, err
	}
	serveCode, err := serve.Assemble(serveAddress)
	if err != nil {
		return nil, err
	}
	interpreter := generateInterpreter()
	if len(interpreter) > SyscallAddress-ReservedStart || len(startupCode) > serveAddress-startupAddress {
		return nil, fmt.Errorf("the interpreter (%d bytes) or the startup program (%d bytes) exceeds its address range",
			len(interpreter), len(startupCode))
	}
	payload := make([]byte, serveAddress-ReservedStart)
	copy(payload, interpreter)
	copy(payload[SyscallAddress-ReservedStart:], []byte{0x0f, 0x05, 0x0f, 0x0b}) // syscall; ud2
	copy(payload[startupAddress-ReservedStart:], startupCode)
	return append(payload, serveCode...), nil
}

// generateExecutable returns an ELF file whose entry point copies the payload
// to anonymous memory and jumps to it. PR_SET_MM_MAP replaces /proc/self/exe
// only when the old executable is no longer mapped. The memory becomes executable
// only after the copy, so that the CPU cannot prefetch its earlier zeros as code.
func generateExecutable() ([]byte, error) {
	const loadAddress, entryOffset, payloadOffset = 0x400000, 0x80, 0x100
	payload, err := generatePayload()
	if err != nil {
		return nil, err
	}

	entry := &machineCode{}
	entry.emitImmediate64(ReservedStart, 0x48, 0xbf)                                 // mov rdi
	entry.emitImmediate32(FreeAddress-ReservedStart, 0xbe)                           // mov esi
	entry.emitImmediate32(unix.PROT_READ|unix.PROT_WRITE, 0xba)                      // mov edx
	entry.emitImmediate32(unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED, 0x41, 0xba) // mov r10d
	entry.emitImmediate32(unix.SYS_MMAP, 0xb8)                                       // mov eax
	entry.emit(0x0f, 0x05)                                                           // syscall; execve zeroed r8 and r9
	entry.emitImmediate32(loadAddress+payloadOffset, 0xbe)                           // mov esi
	entry.emitImmediate32(uint32(len(payload)), 0xb9)                                // mov ecx
	entry.emit(0xf3, 0xa4)                                                           // rep movsb
	entry.emitImmediate64(ReservedStart, 0x48, 0xbf)                                 // mov rdi
	entry.emitImmediate32(FreeAddress-ReservedStart, 0xbe)                           // mov esi
	entry.emitImmediate32(unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, 0xba)       // mov edx
	entry.emitImmediate32(unix.SYS_MPROTECT, 0xb8)                                   // mov eax
	entry.emit(0x0f, 0x05)                                                           // syscall
	entry.emitImmediate64(startupAddress, 0x48, 0xbb)                                // mov rbx
	entry.emit(0xff, 0xe7)                                                           // jmp rdi

	size := uint64(payloadOffset + len(payload))
	headers := struct {
		File    elf.Header64
		Segment elf.Prog64
	}{
		elf.Header64{
			Ident:   [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
			Type:    uint16(elf.ET_EXEC),
			Machine: uint16(elf.EM_X86_64),
			Version: uint32(elf.EV_CURRENT),
			Entry:   loadAddress + entryOffset,
			Phoff:   64, Ehsize: 64, Phentsize: 56, Phnum: 1,
		},
		elf.Prog64{
			Type:  uint32(elf.PT_LOAD),
			Flags: uint32(elf.PF_R | elf.PF_X),
			Vaddr: loadAddress, Filesz: size, Memsz: size, Align: 4096,
		},
	}
	content := make([]byte, payloadOffset)
	if _, err := binary.Encode(content, binary.LittleEndian, headers); err != nil {
		return nil, err
	}
	copy(content[entryOffset:], entry.bytes)
	return append(content, payload...), nil
}
