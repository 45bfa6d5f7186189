package restore

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// wallClockFunctions replace those of the vDSO. Each is x86-64 code that makes the system
// call and adds a number of seconds, which is the 32-bit operand between prefix and suffix.
var wallClockFunctions = []struct{ symbol, prefix, suffix string }{
	{
		"__vdso_clock_gettime",
		"\xb8\xe4\x00\x00\x00\x0f\x05" + // mov eax, SYS_clock_gettime; syscall
			"\x85\xc0\x75\x10" + // test eax, eax; jnz ret
			"\x85\xff\x74\x05" + // test edi, edi; jz add (CLOCK_REALTIME)
			"\x83\xff\x05\x75\x07" + // cmp edi, CLOCK_REALTIME_COARSE; jne ret
			"\x48\x81\x06", // add qword [rsi], seconds
		"\xc3", // ret
	},
	{
		"__vdso_gettimeofday",
		"\xb8\x60\x00\x00\x00\x0f\x05" + // mov eax, SYS_gettimeofday; syscall
			"\x48\x85\xff\x74\x07" + // test rdi, rdi; jz ret
			"\x48\x81\x07", // add qword [rdi], seconds
		"\xc3", // ret
	},
	{
		"__vdso_time",
		"\xb8\xc9\x00\x00\x00\x0f\x05" + // mov eax, SYS_time; syscall
			"\x48\x05", // add rax, seconds
		"\x48\x85\xff\x74\x03" + // test rdi, rdi; jz ret
			"\x48\x89\x07\xc3", // mov [rdi], rax; ret
	},
}

// vdsoLayout describes the vDSO's code in a stub that has been through Initialize.
type vdsoLayout struct {
	address, size uint64
	// usedSize is the end of the loaded segment. The bytes that follow it are not used at run time.
	usedSize uint64
	symbols  []elf.Symbol
}

// getVDSOLayout reads this process's vDSO, which equals that of every stub.
var getVDSOLayout = sync.OnceValues(func() (layout vdsoLayout, err error) {
	areas, err := procfs.ReadAreas(os.Getpid(), "maps")
	if err != nil {
		return layout, err
	}
	areas = slices.DeleteFunc(areas, func(area procfs.Area) bool { return !area.IsVDSO() })
	index := slices.IndexFunc(areas, func(area procfs.Area) bool { return area.Path == "[vdso]" })
	if index < 0 {
		return layout, errors.New("the process has no vDSO")
	}
	code := areas[index]
	layout.address, layout.size = plan.VDSOAddress+code.Start-areas[0].Start, code.Size()
	content := make([]byte, layout.size)
	local, remote := unix.Iovec{Base: &content[0], Len: layout.size}, unix.RemoteIovec{Base: uintptr(code.Start), Len: len(content)}
	if _, err := unix.ProcessVMReadv(os.Getpid(), []unix.Iovec{local}, []unix.RemoteIovec{remote}, 0); err != nil {
		return layout, err
	}
	file, err := elf.NewFile(bytes.NewReader(content))
	if err != nil {
		return layout, err
	}
	for _, segment := range file.Progs {
		layout.usedSize = max(layout.usedSize, segment.Off+segment.Filesz)
	}
	layout.symbols, err = file.DynamicSymbols()
	return layout, err
})

// AddWallClockOffset adds steps, for a prepared stub, after which the restored app reads a wall clock that is ahead
// by seconds. No namespace moves that clock, so they patch the stub's private copy of the vDSO. Direct system
// calls, file times and the kernel's timers keep the real time, so this suits only a trial.
func AddWallClockOffset(program *syscallvm.Program, seconds int32) error {
	layout, err := getVDSOLayout()
	if err != nil {
		return fmt.Errorf("read the vDSO: %w", err)
	}
	program.Call("make the vDSO writable", unix.SYS_MPROTECT, layout.address, layout.size, unix.PROT_READ|unix.PROT_WRITE)
	offset := layout.usedSize
	for _, function := range wallClockFunctions {
		code := append(binary.LittleEndian.AppendUint32([]byte(function.prefix), uint32(seconds)), function.suffix...)
		index := slices.IndexFunc(layout.symbols, func(symbol elf.Symbol) bool { return symbol.Name == function.symbol })
		if index < 0 || offset+uint64(len(code)) > layout.size {
			return fmt.Errorf("the vDSO has no symbol %s, or no space for its replacement", function.symbol)
		}
		const jumpOpcode, jumpSize = 0xe9, 5
		entry := layout.symbols[index].Value
		program.Copy(layout.address+offset, code, len(code))
		program.Copy(layout.address+entry, binary.LittleEndian.AppendUint32([]byte{jumpOpcode}, uint32(offset-entry-jumpSize)), jumpSize)
		offset += uint64(len(code))
	}
	program.Call("make the vDSO executable", unix.SYS_MPROTECT, layout.address, layout.size, unix.PROT_READ|unix.PROT_EXEC)
	return nil
}
