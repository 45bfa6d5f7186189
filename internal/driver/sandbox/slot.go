//go:build linux

package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/sandbox/seccomp"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	// maxOpenFiles bounds the descriptors of each process of an app.
	maxOpenFiles = 65536
	// socketDrainTimeout bounds the wait for the sockets of an ended sandbox.
	socketDrainTimeout = time.Second
	// uploadDrainTimeout replaces it while a relay forwards what the app wrote before its exit.
	// Linux keeps a closed socket whose peer does not read for about as long.
	uploadDrainTimeout = 2 * time.Minute
	// slotParentExitTimeout applies only if a killed slot parent's pid has been reused.
	slotParentExitTimeout = 10 * time.Second
)

// slot is the reusable part of a sandbox. Its parent process stays inside the
// slot's namespaces, cgroup and seccomp filter, so a fork inherits them all.
type slot struct {
	slotParent    *syscallvm.Channel
	slotParentPID int // in the host's namespace; a pidfd would cost a descriptor
	// slotParentStartTime tells the slot parent from a process that has its pid after its death.
	slotParentStartTime int
	ids                 userns.Range // zero on an unprivileged host
	releaseIDs          func()
	group               *cgroup.Group    // nil if the host cannot use cgroups
	endpoint            *egress.Endpoint // nil if the kernel cannot proxy outbound traffic
	isUsed              bool             // a sandbox has been created in it; only the first may boot an app
	oomKillCount        int64            // before the current sandbox

	isEgressDisabled bool
}

func (p *Pool) createSlot(ctx context.Context) (*slot, error) {
	slotParent, err := p.supervisor.forkSlotParent()
	if err != nil {
		return nil, err
	}
	s := &slot{slotParent: slotParent, releaseIDs: func() {}}
	if p.idAllocator != nil {
		if s.ids, err = p.idAllocator.AllocateRange(); err != nil {
			slotParent.Close()
			return nil, err
		}
		s.releaseIDs = func() { p.idAllocator.ReleaseRange(s.ids) }
	}
	for _, step := range []func(context.Context, *Config) error{
		s.createOuterUserNamespace, s.createInnerNamespaces, s.configureNetwork, s.joinCgroup, s.restrictSlotParent,
	} {
		if err := step(ctx, &p.config); err != nil {
			return nil, errors.Join(err, s.destroy())
		}
	}
	return s, nil
}

func (s *slot) formatProcPath(name string) string {
	return "/proc/" + strconv.Itoa(s.slotParentPID) + "/" + name
}

func (s *slot) configureNetwork(ctx context.Context, config *Config) error {
	program := syscallvm.NewProgram()
	addSocket := func(family, socketType, protocol int) syscallvm.Value {
		return program.CallResult("create a socket", unix.SYS_SOCKET, family, socketType, protocol)
	}
	addTransfer(program, addSocket(unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE))
	if config.Proxy != nil {
		addTransfer(program, addSocket(unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_NETFILTER),
			addSocket(unix.AF_INET, unix.SOCK_STREAM, 0), addSocket(unix.AF_INET, unix.SOCK_DGRAM, 0),
			addSocket(unix.AF_INET, unix.SOCK_DGRAM, 0), addSocket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_TCP))
	}
	descriptors, err := s.slotParent.Run(ctx, program)
	if err != nil {
		return err
	}
	var files []*os.File
	for _, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "slot parent descriptor")
		defer file.Close()
		files = append(files, file)
	}
	if err := egress.EnableLoopback(descriptors[0]); err != nil || config.Proxy == nil {
		return err
	}
	s.endpoint, err = config.Proxy.NewEndpoint(egress.Sockets{
		Route: files[0], Netfilter: files[1], TCP: files[2], DNS: files[3], UDP: files[4], RawTCP: files[5],
	})
	return err
}

func (s *slot) joinCgroup(ctx context.Context, config *Config) (err error) {
	if config.Cgroups == nil {
		return nil
	}
	if s.group, err = config.Cgroups.NewGroup(); err != nil {
		return err
	}
	if err := s.group.SetLimits(config.DefaultLimits); err != nil {
		return err
	}
	program := syscallvm.NewProgram()
	var files []int
	for index, path := range s.group.ListMembershipFiles() {
		file, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		defer unix.Close(file)
		files = append(files, file)
		program.Call("write "+path, unix.SYS_WRITE, syscallvm.Received(index), "0", 1)
		addClose(program, syscallvm.Received(index))
	}
	_, err = s.slotParent.Run(ctx, program, files...)
	return err
}

// restrictSlotParent applies the restrictions that every sandbox inherits. The
// slot parent retains its capabilities, which a sandbox drops before the app runs.
func (s *slot) restrictSlotParent(ctx context.Context, _ *Config) error {
	program := syscallvm.NewProgram()
	program.Call("create a cgroup namespace", unix.SYS_UNSHARE, unix.CLONE_NEWCGROUP)
	// The app keeps its CPU share, but does not preempt the event loop that wakes it (journal 160).
	program.Try("select SCHED_BATCH", unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_BATCH, program.Words(0))
	if err := errors.Join(addResourceLimits(program), addPrivilegeRestrictions(program)); err != nil {
		return err
	}
	if _, err := s.slotParent.Run(ctx, program); err != nil {
		return err
	}
	return restore.Initialize(ctx, s.slotParent, s.slotParentPID)
}

// addSysctls configures the slot's namespaces from its first sandbox, which has
// its own procfs. In a shared one, each lookup would scan the entries of the same
// name of every other slot, under one machine-wide lock (journal 023).
func addSysctls(program *syscallvm.Program) {
	addWriteFile(program, "/proc/sys/user/max_user_namespaces", "0")
	addWriteFile(program, "/proc/sys/net/ipv4/ip_unprivileged_port_start", "0") // as in a container
	// Loopback has no latency to cover, and the default maximum lets each stalled stream hold 10 MiB.
	addWriteFile(program, "/proc/sys/net/ipv4/tcp_rmem", "4096 131072 524288")
	addWriteFile(program, "/proc/sys/net/ipv4/tcp_wmem", "4096 16384 262144")
	// Linux resets a closed socket with unsent data once its probe backoff reaches this value, which by
	// default ends a paused download after about 5 min. The backoff stops at tcp_retries2, which is 15.
	addWriteFile(program, "/proc/sys/net/ipv4/tcp_orphan_retries", "100")
	// TIME_WAIT sockets and cached metrics would show one tenant's peers to the next.
	addWriteFile(program, "/proc/sys/net/ipv4/tcp_max_tw_buckets", "0")
	addWriteFile(program, "/proc/sys/net/ipv4/tcp_no_metrics_save", "1")
}

func addResourceLimits(program *syscallvm.Program) error {
	for resource, maximum := range map[int]uint64{
		unix.RLIMIT_NOFILE: maxOpenFiles, unix.RLIMIT_SIGPENDING: 4096,
		unix.RLIMIT_CORE: 0, unix.RLIMIT_RTPRIO: 0, unix.RLIMIT_NICE: 0,
	} {
		var inherited unix.Rlimit
		if err := unix.Getrlimit(resource, &inherited); err != nil {
			return fmt.Errorf("read resource limit %d: %w", resource, err)
		}
		limit := min(maximum, inherited.Max)
		program.Call("set a resource limit", unix.SYS_SETRLIMIT, resource, program.Words(limit, limit))
	}
	return nil
}

// addPrivilegeRestrictions ensures that a descendant can never regain a capability that it has dropped.
func addPrivilegeRestrictions(program *syscallvm.Program) error {
	for capability := range userns.ListCapabilities(^userns.RootCapabilities) {
		program.Try("drop a capability that the kernel may define", unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
	}
	program.Call("set no_new_privs", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	filter, err := seccomp.AssembleFilter()
	program.Call("install the seccomp filter", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0,
		program.Words(len(filter)/seccomp.InstructionSize, filter))
	return err
}

// waitUntilDrained reports whether the network namespace has returned to its
// initial state. A socket of the last sandbox could otherwise occupy the app's
// port, or deliver its data or a retransmitted SYN to another tenant.
func (s *slot) waitUntilDrained(ctx context.Context) bool {
	if s.isEgressDisabled {
		return false
	}
	expectedCount := 0
	if s.endpoint != nil {
		expectedCount = egress.EndpointSocketCount
	}
	startTime := time.Now()
	for delay := time.Millisecond; ctx.Err() == nil && time.Since(startTime) < uploadDrainTimeout; delay = min(2*delay, 50*time.Millisecond) {
		count, err := readProcField(s.formatProcPath("net/sockstat"), "sockets: used")
		switch {
		case err != nil:
			return false
		case s.endpoint != nil && !s.endpoint.IsIdle():
		case count == expectedCount:
			return true
		case time.Since(startTime) > socketDrainTimeout:
			return false
		}
		time.Sleep(delay)
	}
	return false
}

func (s *slot) countOOMKills() int64 {
	if s.group == nil {
		return 0
	}
	return s.group.CountOOMKills()
}

// readSlotParentStartTime returns zero if no process has slotParentPID.
func (s *slot) readSlotParentStartTime() int {
	stat, err := readTaskStat(s.formatProcPath(""))
	if err != nil {
		return 0
	}
	return stat.getInteger(startTimeField)
}

// openSlotParent fails if the slot parent is gone. The survival timer can have killed it long ago.
func (s *slot) openSlotParent() (pidfd, error) {
	descriptor, err := unix.PidfdOpen(s.slotParentPID, 0)
	if err == nil && s.readSlotParentStartTime() != s.slotParentStartTime {
		unix.Close(descriptor)
		return noProcess, os.ErrProcessDone
	}
	return pidfd(descriptor), err
}

// destroy frees a slot that has no sandbox. Sockets that the host still holds
// keep the network namespace, and their unread data, until they are closed.
func (s *slot) destroy() error {
	// The slot parent exits when its channel closes, and must be gone before its cgroup.
	slotParent, err := s.openSlotParent()
	s.slotParent.Close()
	if err == nil {
		slotParent.waitForExit(slotParentExitTimeout)
		unix.Close(int(slotParent))
	}
	s.releaseIDs()
	if s.endpoint != nil {
		s.endpoint.Close()
	}
	if s.group != nil {
		return s.group.Remove()
	}
	return nil
}
