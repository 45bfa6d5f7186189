package procfs

import (
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const (
	smapsSample = "1000-3000 rw-s 00002000 fe:01 77        /tmp/a b\\012c (deleted)\nAnonymous:   4 kB\nSwap:  4 kB\nVmFlags: rd mw \n"
	timerSample = "ID: 2\nsignal: 10/00000000000000ff\nnotify: signal/tid.7\nClockID: -6\n"
	lockSample  = "1: POSIX  ADVISORY  WRITE 7 00:2a:5 10 19"
	watchSample = "5 events: 80000019 data:  ffffffffffffffff  pos:0 ino:1 sdev:f"
)

func TestParsersDecodeKernelFormats(t *testing.T) {
	areas, err := ParseAreas(smapsSample)
	require.NoError(t, err)
	require.Equal(t, []Area{{
		Range: image.Range{Start: 0x1000, End: 0x3000}, Protection: 3, Shared: true, Offset: 0x2000,
		File: FileID{unix.Mkdev(0xfe, 1), 77}, Path: "/tmp/a b\nc (deleted)", Flags: []string{"rd", "mw"}, AnonymousBytes: 8192,
	}}, areas)

	timers, err := ParseTimers(ParseFields(timerSample))
	require.NoError(t, err)
	require.Equal(t, []image.Timer{{ID: 2, Clock: -6, Notify: 4, Signal: 10, ThreadID: 7, Value: 255}}, timers)

	lock, err := ParseLock(lockSample)
	require.NoError(t, err)
	require.Equal(t, image.Lock{Kind: image.LockPOSIX, Exclusive: true, Start: 10, Length: 10}, lock)

	watch, err := ParseWatch(watchSample)
	require.NoError(t, err)
	require.Equal(t, image.Watch{Number: 5, Events: 0x80000019, Data: 1<<64 - 1}, watch)
}

func TestAreaFinderAgreesWithTheMapsFile(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*image.PageSize, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_ANON)
	require.NoError(t, err)
	require.NoError(t, unix.Mprotect(memory[image.PageSize:2*image.PageSize], unix.PROT_WRITE))
	start := uint64(uintptr(unsafe.Pointer(&memory[0])))
	addresses := image.Range{Start: start, End: start + uint64(len(memory))}
	finder, err := OpenAreaFinder(os.Getpid())
	require.NoError(t, err)
	defer finder.Close()

	queried, err := finder.FindAreas(addresses)
	require.NoError(t, err)
	parsed, err := finder.searchText(addresses)
	require.NoError(t, err)
	require.Len(t, queried, 3)
	for index := range queried {
		queried[index].Path = parsed[index].Path
	}
	require.Equal(t, parsed, queried)
	require.NoError(t, unix.Munmap(memory))
}

func FuzzParsersDoNotPanic(f *testing.F) {
	for _, sample := range []string{smapsSample, timerSample, lockSample, watchSample} {
		f.Add(sample)
	}
	for _, name := range []string{"stat", "status", "limits"} {
		text, err := ReadText(os.Getpid(), name)
		require.NoError(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParseAreas(text)
		_, _ = ParseStat(text)
		_, _ = ParseLimits(text)
		_, _ = ParseLock(text)
		_, _ = ParseWatch(text)
		_, _ = ParseTimers(ParseFields(text))
		ParseFields(text).GetInt("NSpid")

		// No process name changes the fields that follow it.
		stat, err := ParseStat("7 (" + text + ") S" + strings.Repeat(" -5", 49))
		require.NoError(t, err)
		require.Equal(t, byte('S'), stat.State)
		require.Equal(t, int64(-5), int64(stat.Numbers[52]))
	})
}
