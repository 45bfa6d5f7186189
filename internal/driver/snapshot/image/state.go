package image

// PageSize is the granularity of mappings and of page data in an image.
const PageSize = 4096

// AdviceGuardInstall is MADV_GUARD_INSTALL.
const AdviceGuardInstall = 102

// InitPID is the pid of the stub that is the init of the app's pid namespace.
const InitPID = 1

// RootPID is the pid of the app's first process, whose exit ends the instance.
const RootPID = 2

// NoIndex is an absent index into one of the tables of a State.
const NoIndex = -1

// Clocks are the values of the app's clocks at the checkpoint, in nanoseconds.
type Clocks struct{ Monotonic, Boottime, Realtime int64 }

// CPUTime is the CPU time of a process or thread, in nanoseconds.
type CPUTime struct{ User, System int64 }

// Add returns the sum of t and other.
func (t CPUTime) Add(other CPUTime) CPUTime {
	return CPUTime{t.User + other.User, t.System + other.System}
}

// State describes a stopped process tree. All pids are those of the app's pid
// namespace, and all paths are those of its root directory.
type State struct {
	Clocks

	Processes []Process // a parent precedes its children
	Files     []File
	Inodes    []Inode // a directory precedes its entries
	Listener  int     // index into Files of the socket that receives requests
	Patches   []Patch
	LastPID   int // the ID that the namespace assigned last
	// IsMultiUser means that the state has Credentials and Owners. Otherwise all are zero, and a restore keeps the stub's IDs.
	IsMultiUser bool
}

// Patch is a write to an app's memory that every restore applies before the app
// runs. The memory must be writable.
type Patch struct {
	PID          int
	Address      uint64
	Data         []byte // the bytes to write, or
	RandomLength int    // the number of bytes to fill with getrandom
}

// Process is one thread group.
type Process struct {
	PID, ParentPID, GroupID, SessionID int

	// A zombie has a wait status, CPU times and none of the other fields.
	Zombie     bool
	WaitStatus int

	Executable       int // index into Inodes, or NoIndex
	WorkingDirectory string
	Umask            int
	Personality      uint64
	Dumpable         bool
	ChildSubreaper   bool
	Limits           []Limit
	// ProtectionKeyCount keys are allocated again, but not assigned to memory.
	ProtectionKeyCount uint8
	// BarrierRegistrations has the bit of each registration command of membarrier that is in effect.
	BarrierRegistrations uint64
	// HugePageDisabling is the result of PR_GET_THP_DISABLE.
	HugePageDisabling uint64

	Layout          [11]uint64 // the addresses in struct prctl_mm_map
	AuxiliaryVector []byte
	Mappings        []Mapping // sorted by address
	Descriptors     []Descriptor

	SignalActions  []SignalAction
	PendingSignals []SignalInfo
	IntervalTimers [3]TimerSetting // by ITIMER_* number, in microseconds
	Timers         []Timer         // sorted by ID

	Threads []Thread // the leader is first
	// HasTimerThread is set if a timer that expires during sleep could race with the first request.
	HasTimerThread bool
	// HasGoScheduler is set if a thread was in the scheduler of Go's runtime, as its monitor always is.
	HasGoScheduler           bool
	CPUTime, ChildrenCPUTime CPUTime

	// The recorded working set, which a restore faults in before the app runs.
	ReadSet, WriteSet []Range
}

// Limit is a resource limit.
type Limit struct {
	Resource   int
	Soft, Hard uint64
}

// SignalAction is the kernel's struct sigaction of one signal.
type SignalAction struct {
	Signal                         int
	Handler, Flags, Restorer, Mask uint64
}

// SignalInfo is the kernel's siginfo_t.
type SignalInfo [128]byte

// Signal returns the signal number.
func (s *SignalInfo) Signal() int { return int(s[0]) }

// TimerSetting is a struct itimerspec or itimerval: the seconds and fraction of
// the interval, then those of the expiry.
type TimerSetting [4]int64

// IsArmed reports whether the timer will expire.
func (s TimerSetting) IsArmed() bool { return s[2] != 0 || s[3] != 0 }

// IsPeriodic reports whether the timer will expire repeatedly.
func (s TimerSetting) IsPeriodic() bool { return s.IsArmed() && (s[0] != 0 || s[1] != 0) }

// Timer is a POSIX timer.
type Timer struct {
	ID, Clock, Notify, Signal, ThreadID int
	Value                               uint64
	Flags                               int // of timer_settime
	Setting                             TimerSetting
}

// Thread is one task. Its registers are those to resume with: an interrupted
// system call has already been rewound.
type Thread struct {
	ID                int
	Name              string
	Credentials       Credentials
	Registers         Registers
	ExtendedState     []byte // XSAVE area in standard format
	SignalMask        uint64
	SignalStack       [3]uint64 // stack_t
	PendingSignals    []SignalInfo
	ParentDeathSignal int
	Nice              int
	CPUTime           CPUTime
	ClearTIDAddress   uint64
	RobustList        uint64
	RseqAddress       uint64
	RseqLength        uint32
	RseqSignature     uint32
	TimerSlack        uint64 // in nanoseconds
	RemainingTime     RemainingTime
	// InterruptingSignals is the set of signals whose handlers make the saved call fail with EINTR.
	InterruptingSignals uint64
}

// RemainingTime is the timeout of an interrupted relative wait.
type RemainingTime struct {
	Address         uint64 // of the struct timespec or timeval that a restore sets to the time until Deadline, or 0
	HasMicroseconds bool
	// IsSleep means that the wait has no event but its Deadline and signals. If the result in
	// Registers is 0, the restore program waits for either before it enters the app.
	IsSleep  bool
	Deadline TimerSetting // on CLOCK_MONOTONIC
}

// Registers has the fields of unix.PtraceRegs on amd64, so the two convert.
type Registers struct {
	R15, R14, R13, R12, Rbp, Rbx, R11, R10, R9, R8, Rax, Rcx, Rdx, Rsi, Rdi uint64
	Orig_rax, Rip, Cs, Eflags, Rsp, Ss, Fs_base, Gs_base, Ds, Es, Fs, Gs    uint64 //nolint:revive // the names of unix.PtraceRegs
}

// MappingKind tells what backs the pages of a Mapping outside its segments.
type MappingKind uint8

// The kinds of mapping.
const (
	MappingAnonymous MappingKind = iota
	MappingFile
	MappingKernel // the vDSO and its data pages
)

// Mapping is one virtual memory area.
type Mapping struct {
	Range
	Kind       MappingKind
	Protection int
	Flags      int    // MAP_SHARED, MAP_PRIVATE or MAP_DROPPABLE; MAP_GROWSDOWN; MAP_NORESERVE
	Advice     uint32 // bit n set: madvise advice n is in effect
	Inode      int    // index into Inodes, for MappingFile
	FileOffset uint64
	Segments   []Segment // sorted by address
	GuardPages []Range   // installed by MADV_GUARD_INSTALL

	// MayWriteFile is set for a shared mapping of a file opened for writing.
	MayWriteFile bool
	// MustCopy is set where mapping the segments from the image would change
	// behavior that the memory guard does not correct.
	MustCopy bool
}
