// Package syscallvm generates a minimal executable that interprets lists of system
// calls, and assembles those lists.
//
// A Go process is multi-threaded and needs its own address space, so it cannot
// set up namespaces between fork and exec or turn itself into a restored app.
// The stub can: it has no runtime, no stack and no libc. The host sends it a
// [Program] over a [Channel], and the stub replies or reports the failed step.
// It runs on linux/amd64 only.
package syscallvm

// ControlDescriptor is the descriptor at which the stub expects its end of the
// Channel.
const ControlDescriptor = 3

// MaxDescriptors is the number of descriptors that one message can carry.
const MaxDescriptors = 16

// The address range of the stub. It is above the 46 bits in which V8 and Go
// choose random heap addresses, and below the kernel's range for executables,
// libraries and stacks, so a restored app never needs it.
const (
	ReservedStart = 0x5200_0000_0000
	ReservedEnd   = ReservedStart + 1<<30

	// FreeAddress is the start of the part of the reserved range that the stub
	// leaves unmapped, for use by programs.
	FreeAddress = commandAddress + maxCommandSize

	// SyscallAddress holds a syscall instruction, for a tracer to execute.
	SyscallAddress = startupAddress - 16

	// ProgramVariable is 16 bytes of private memory that the stub leaves to programs.
	ProgramVariable = ReservedStart + 0x1020
)

const (
	startupAddress = ReservedStart + 0x280 // follows the interpreter
	serveAddress   = ReservedStart + 0x400 // the loop that receives commands

	controlVariable = ReservedStart + 0x1000 // int32: the control descriptor
	failureRecord   = ReservedStart + 0x1010 // instruction address and result
	controlMessage  = ReservedStart + 0x1040 // cmsghdr of the last command
	commandAddress  = ReservedStart + 0x1100

	failureRecordSize = 16
	cmsgHeaderSize    = 16
	maxCommandSize    = 192<<10 - 0x100
)

// An instruction occupies instructionSize bytes:
//
//	 0  uint8      opcode
//	 1  uint8      bit i set: argument i is the address of an int32 to load
//	 4  uint32     system call number
//	 8  [6]uint64  arguments
//	56  uint64     operand
const (
	instructionSize = 64
	argumentsOffset = 8
	operandOffset   = 56
)

type opcode uint8

// The opcodes up to opClone issue the system call.
const (
	opCall         opcode = iota // fail on an error
	opCallResult                 // fail on an error; store the result at the operand
	opTry                        // store the result or -errno at the operand
	opCallOptional               // ignore the result
	opCallExpect                 // fail unless the result equals the operand
	opClone                      // fail on an error; jump to the operand on result 0
	opJumpEqual                  // jump to the operand if argument 0 == argument 1
	opJumpNotEqual               // jump to the operand if argument 0 != argument 1
	opDecrement                  // atomically decrement *argument 0; jump unless it is 0
	opAdd                        // *argument 0 = argument 1 + argument 2
	opCopy                       // memcpy(argument 0, argument 1, argument 2)
	opTimeUntil                  // *argument 0 = max(*argument 1 - *argument 0, 0), with its fraction divided by argument 2
	opSignalReturn               // rt_sigreturn with the ucontext at argument 0
	opFail                       // fail with result argument 0
)
