package snapshot_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

func bootScenario(t *testing.T, name string) *sandbox {
	return bootApp(t, "/usr/bin/python3", "state.py", name)
}

func TestStateSurvivesRestore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"process_tree", "shared_memory", "files", "pipes_and_events", "unix_sockets",
		"internet_sockets", "signals", "timers", "threads_and_attributes",
		"client_connection", "file_metadata", "guard_pages", "cpu_time",
		"named_semaphore", "kernel_settings", "library_identity", "exited_leaders", "next_pid", "shared_port",
		"fifo_without_writer", "unnamed_file", "disarmed_watch", "mapping_lock", "scratch_mode", "advice_after_mremap",
		"task_files", "execution_seal", "many_descriptors", "mremap_near_limits",
		"mremap_of_read_only_memory", "reader_during_mremap_in_place",
		"advice_after_discard", "lock_after_mremap", "discard_of_locked_memory", "discard_beside_changing_flags",
		"fork_exclusion_after_discard", "discard_after_mlockall", "mremap_after_mlockall", "discard_near_limits",
		"discard_near_limits_after_mlockall",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachRestore(t, bootScenario(t, "check_"+name).saveImage(), func(t *testing.T, restored *sandbox) {
				require.Equal(t, "ok", restored.getBody("/check"))
			})
		})
	}
}

func TestFirstRequestWaitsForAThreadThatWasSavedInAGuardedCall(t *testing.T) {
	t.Parallel()
	for range 3 { // The thread is in the call for most of its time.
		require.NotZero(t, bootScenario(t, "poll_cpu_time").saveImage().Summary().Stages.HeldCount)
	}
}

// A process that was never restored is the reference for every mode.
func TestMappedMemoryBehavesLikeCopiedMemory(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			command := []string{"/usr/bin/python3", "differential.py", strconv.Itoa(seed)}
			expected := bootApp(t, command...).getBody("/check")
			require.True(t, strings.HasSuffix(expected, "complete"), expected)
			forEachRestore(t, bootApp(t, command...).saveImage(), func(t *testing.T, restored *sandbox) {
				require.Equal(t, expected, restored.getBody("/check"))
			})
		})
	}
}

func TestUnsupportedStateIsNamed(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{
		"inotify_watch":         `process 2 "python3": descriptor 3 "anon_inode:inotify": an inotify watch`,
		"netlink_socket":        "a netlink socket cannot be saved",
		"system_v_memory":       "System V shared memory cannot be saved",
		"descriptor_in_transit": "a descriptor in transit",
		"stopped_process":       "a process that a signal has stopped",
		"reserved_mapping":      "that restores reserve",
		"reserved_tid_address":  "which restores reserve",
		"tcp_connection":        "a TCP connection to 127.0.0.1:9000 cannot be saved",
		"unaccepted_connection": "an unaccepted TCP connection on port 9000",
		"unix_connection":       "a connection through a named Unix socket",
		"renamed_socket":        `"/tmp/socket" was renamed or deleted`,
		"unread_datagram":       "an unread UDP datagram",
		"multicast_membership":  "the membership of a multicast group",
		"socket_filter":         "a socket with a BPF filter",
		"alarm":                 "a pending alarm",
		"future_lock":           "mlockall(MCL_FUTURE)",
		"locked_memory":         "memory locked with mlock",
		"scheduling_policy":     "scheduling policy 5",
		"directory_scan":        "a partly read directory",
		"deleted_executable":    `the deleted or replaced executable "/tmp/sleep"`,
		"foreign_group":         "the membership of process",
		"exited_process_file":   "which the app can no longer open",
		"read_only_mapped_file": `"/tmp/file", which the app can no longer open`,
		"highest_descriptor":    "needs an RLIMIT_NOFILE",

		"symbolic_link_descriptor": "a descriptor of a symbolic link",
		"fdinfo_descriptor":        "of an fdinfo file",
		"port_without_reuse":       "a second socket on port 9000",
		"listener_per_address":     "a second socket on port 9000",
		"foreign_pidfd_watch":      "an epoll entry for another process's pidfd",
		"sealed_mapping":           "F_SEAL_FUTURE_WRITE",
		"forbidden_executable":     `"/tmp/sleep", which the app can no longer open`,
		"relative_datagram_peer":   `a Unix socket whose path "/mnt/receiver"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			booted := bootScenario(t, "create_"+name)
			options := booted.newCheckpointOptions()
			require.ErrorContains(t, checkpoint.Save(booted.ctx, options), expected)
			_, err := image.Open(options.Path, options.Key)
			require.ErrorIs(t, err, image.ErrCorrupt)
		})
	}
}

func TestUnsupportedStateOfOptionalKernelFeaturesIsNamed(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{
		"cpu_affinity":          "a thread with the CPU affinity",
		"extended_attribute":    `the extended attribute "user.key" of "/tmp/file"`,
		"landlock_ruleset":      "a Landlock ruleset",
		"execution_restriction": "PR_SET_MDWE",
		"memory_policy":         "NUMA policy 4",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			booted := bootScenario(t, "create_"+name)
			if booted.getBody("/check") == "unavailable" {
				t.Skip("this machine cannot create the state")
			}
			require.ErrorContains(t, checkpoint.Save(booted.ctx, booted.newCheckpointOptions()), expected)
		})
	}
}

func TestTimersAndWaitsCountTheTimeAsleep(t *testing.T) {
	t.Parallel()
	saved := bootScenario(t, "check_expiry").saveImage()
	saved.Realtime -= int64(6 * time.Hour)
	require.Equal(t, "ok", restoreImage(t, saved, plan.Mapped).getBody("/check"))
}

func TestSaveReportsLimitsAndCancellation(t *testing.T) {
	t.Parallel()
	for expected, configure := range map[string]func(*checkpoint.Options, context.CancelFunc){
		"more than 65536 bytes":        func(options *checkpoint.Options, _ context.CancelFunc) { options.MaxSize = 1 << 16 },
		"no TCP listener on port 9999": func(options *checkpoint.Options, _ context.CancelFunc) { options.Port = 9999 },
		"context canceled": func(options *checkpoint.Options, cancel context.CancelFunc) {
			options.WriteAttachment = func(io.Writer) error { cancel(); return nil }
		},
	} {
		booted := bootApp(t, "/mnt/server", "0")
		ctx, cancel := context.WithCancel(booted.ctx)
		options := booted.newCheckpointOptions()
		configure(&options, cancel)
		require.ErrorContains(t, checkpoint.Save(ctx, options), expected)
		cancel()
	}
}

func TestMonotonicClockContinuesAndWallClockIsCurrent(t *testing.T) {
	t.Parallel()
	saved := bootScenario(t, "report_clocks").saveImage()
	// The image is restored as if it came from a host with another uptime, whose wall clock is ahead.
	saved.Realtime += int64(time.Hour)
	for _, monotonic := range []time.Duration{time.Second, 1000 * 24 * time.Hour} {
		saved.Monotonic = int64(monotonic)
		start := time.Now()
		var appMonotonic, appWallClock int64
		_, err := fmt.Sscan(restoreImage(t, saved, plan.Mapped).getBody("/check"), &appMonotonic, &appWallClock)
		require.NoError(t, err)
		require.WithinRange(t, start.Add(time.Duration(appMonotonic)-monotonic), start, start.Add(timeout))
		require.WithinRange(t, time.Unix(0, appWallClock), start, time.Now())
	}
}

func TestPatchesAndAttachmentReachEveryRestore(t *testing.T) {
	t.Parallel()
	booted := bootScenario(t, "report_patched_memory")
	options := booted.newCheckpointOptions()
	options.WhileStopped = func(processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
		return []image.Patch{
			{PID: processes[0].PID, Address: 0x10000000, Data: []byte{1, 2, 3, 4}},
			{PID: processes[0].PID, Address: 0x10000004, RandomLength: 16},
		}, nil
	}
	options.WriteAttachment = func(output io.Writer) error {
		_, err := io.WriteString(output, "attached")
		return err
	}
	saved, seen := optimizeImage(t, booted.saveImageWith(options)), map[string]bool{}
	forEachRestore(t, saved, func(t *testing.T, restored *sandbox) {
		content := restored.getBody("/check")
		require.True(t, strings.HasPrefix(content, "01020304") && !seen[content], content)
		seen[content] = true
	})
	attachment, err := saved.OpenAttachment()
	require.NoError(t, err)
	defer attachment.Close()
	content, err := io.ReadAll(attachment)
	require.NoError(t, err)
	require.Equal(t, "attached", string(content))
}

func TestConnectionsQueueDuringTheRestore(t *testing.T) {
	t.Parallel()
	booted := bootApp(t, "/mnt/server", "0")
	bootValue, saved := booted.getBody("/"), booted.saveImage()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	prologue := syscallvm.NewProgram()
	prologue.Call("wait for the test", unix.SYS_READ, syscallvm.Received(0), prologue.Buffer(1), 1)

	s := startSandbox(t, 1)
	startRestore := s.prepareRestore(saved, restore.Options{})
	require.NoError(t, s.target.StartPrologue(prologue, int(reader.Fd())))
	require.NoError(t, startRestore())
	require.Equal(t, "127.0.0.1:8080", saved.ListenAddress().String())
	connection := s.sendRequest("/")
	writer.Close()
	require.Equal(t, bootValue, s.readBody(connection))
}

func TestFailedPrologueIsNamed(t *testing.T) {
	t.Parallel()
	saved := bootApp(t, "/mnt/server", "0").saveImage()
	prologue := syscallvm.NewProgram()
	prologue.Fail("mount the layers", unix.ENOMEM)
	s := startSandbox(t, 1)
	startRestore := s.prepareRestore(saved, restore.Options{})
	require.NoError(t, s.target.StartPrologue(prologue))
	require.NoError(t, startRestore())
	require.ErrorContains(t, s.target.Wait(s.ctx), "mount the layers: cannot allocate memory")
}

func TestImageDamagedAfterOpenIsNotExecuted(t *testing.T) {
	t.Parallel()
	booted := bootApp(t, "/mnt/server", "0")
	options := booted.newCheckpointOptions()
	saved := booted.saveImageWith(options)
	startRestore := startSandbox(t, 1).prepareRestore(saved, restore.Options{})
	content, err := os.ReadFile(options.Path)
	require.NoError(t, err)
	// The program precedes the index, whose size is in the file's footer.
	const footerSize, indexSizeOffset = 48, 32
	footerStart := len(content) - footerSize
	content[footerStart-int(binary.LittleEndian.Uint64(content[footerStart+indexSizeOffset:]))-1] ^= 1
	require.NoError(t, os.WriteFile(options.Path, content, 0o600))
	require.ErrorIs(t, startRestore(), image.ErrCorrupt)
}

func TestChangedSystemFileMakesTheImageIncompatible(t *testing.T) {
	t.Parallel()
	requireIncompatibleAfterChange(t, "report_clocks", "/usr/bin/python3")
}

func requireIncompatibleAfterChange(t *testing.T, scenario, path string) {
	saved := bootScenario(t, scenario).saveImage()
	prologue := syscallvm.NewProgram()
	prologue.Call("replace the file", unix.SYS_MOUNT, "/mnt/server", path, 0, unix.MS_BIND, 0)
	s := startSandbox(t, 1)
	startRestore := s.prepareRestore(saved, restore.Options{})
	require.NoError(t, s.target.StartPrologue(prologue))
	require.NoError(t, startRestore())
	err := s.target.Wait(s.ctx)
	require.ErrorIs(t, err, image.ErrIncompatible)
	require.ErrorContains(t, err, path)
}

func TestChangedOpenSystemFileMakesTheImageIncompatible(t *testing.T) {
	t.Parallel()
	requireIncompatibleAfterChange(t, "keep_system_file_open", "/usr/share/common-licenses/GPL-3")
}

func TestRemainingTimeOfAWaitCountsTheTimeAsleep(t *testing.T) {
	t.Parallel()
	saved := bootScenario(t, "check_remaining_time").saveImage()
	saved.Realtime -= int64(6 * time.Hour)
	require.Equal(t, "ok", restoreImage(t, saved, plan.Mapped).getBody("/check"))
}

func TestSoftLimitIsRestoredOnAHostWithALowerHardLimit(t *testing.T) {
	t.Parallel()
	saved := bootScenario(t, "check_soft_limit").saveImage()
	prologue := syscallvm.NewProgram()
	prologue.Call("lower the limit", unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, prologue.Words(200, 200))
	s := startSandbox(t, 1)
	startRestore := s.prepareRestore(saved, restore.Options{})
	require.NoError(t, s.target.StartPrologue(prologue))
	require.NoError(t, startRestore())
	require.NoError(t, s.target.Wait(s.ctx))
	require.Equal(t, "ok", s.getBody("/check"))
}

// A failure would let the host repeat a request, or resume a suspended instance twice.
func TestRestoreOfARunningAppSucceedsAlthoughTheHostHasNoFreeDescriptor(t *testing.T) {
	saved := bootScenario(t, "keep_child_writing").saveImage()
	s := startSandbox(t, 1)
	require.NoError(t, s.prepareRestore(saved, restore.Options{})())
	require.Eventually(t, func() bool {
		info, err := s.output.Stat()
		return err == nil && info.Size() > 0
	}, timeout, time.Millisecond)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	err := s.target.Wait(s.ctx)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, err)
	require.Equal(t, "ok", s.getBody("/check"))
}
