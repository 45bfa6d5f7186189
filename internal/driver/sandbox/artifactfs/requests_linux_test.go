package artifactfs

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/linux/userns"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// emptyReader finds no name, and reads zeros.
type emptyReader struct{ driver.ArtifactReader }

func (emptyReader) Lstat(string, string) (fs.FileInfo, error)  { return nil, fs.ErrNotExist }
func (emptyReader) ReadAt(string, string, []byte, int64) error { return nil }

type requestSender func(f *Filesystem, header fuse.InHeader, index int)

func newReadSender(flags uint32) requestSender {
	return func(f *Filesystem, header fuse.InHeader, _ int) {
		f.Read(nil, &fuse.ReadIn{InHeader: header, Size: 1, ReadFlags: flags}, make([]byte, 1))
	}
}

func lookUpMissingName(f *Filesystem, header fuse.InHeader, index int) {
	f.Lookup(nil, &header, strconv.Itoa(index), &fuse.EntryOut{})
}

func requireDelay(t *testing.T, expected time.Duration, requestCount int, sendRequest requestSender, addInstances func(*Filesystem)) {
	require.InDelta(t, expected, measureDelay(t, requestCount, sendRequest, addInstances), float64(10*time.Millisecond))
}

// measureDelay sends requestCount requests for the artifact "app", after addInstances.
func measureDelay(t *testing.T, requestCount int, sendRequest requestSender, addInstances func(*Filesystem)) (delay time.Duration) {
	synctest.Test(t, func(*testing.T) {
		f := &Filesystem{config: Config{Reader: emptyReader{}}, nodes: newNodeTable()}
		f.firstLookup.Do(func() {})
		addInstances(f)
		time.Sleep(time.Minute) // fills the token bucket
		header, startTime := fuse.InHeader{NodeId: f.nodes.addLookup(location{Tree{Name: "app"}, "."}, inode{attributes: fuse.Attr{Size: 1}})}, time.Now()
		for index := range requestCount {
			sendRequest(f, header, index)
		}
		delay = time.Since(startTime)
	})
	return delay
}

func TestOnlyRepeatableRequestsAreThrottled(t *testing.T) {
	for name, test := range map[string]struct {
		sendRequest requestSender
		isBooting   bool
		expected    time.Duration
	}{
		"readahead":              {newReadSender(0), false, 0},
		"direct read":            {newReadSender(fuse.READ_LOCKOWNER), false, time.Second},
		"direct read in a boot":  {newReadSender(fuse.READ_LOCKOWNER), true, time.Second},
		"missing name":           {lookUpMissingName, false, time.Second},
		"missing name in a boot": {lookUpMissingName, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			requireDelay(t, test.expected, 2500, test.sendRequest, func(f *Filesystem) {
				f.AddInstance("app", 250)
				if test.isBooting {
					f.AddBoot("app")
				}
			})
		})
	}
}

func TestThrottleFollowsTheCPULimitsOfTheArtifactsInstances(t *testing.T) {
	for name, test := range map[string]struct {
		addInstances func(*Filesystem)
		expected     time.Duration
	}{
		"below the minimum": {func(f *Filesystem) { f.AddInstance("app", 10) }, 3 * time.Second},
		"half a core":       {func(f *Filesystem) { f.AddInstance("app", 500) }, time.Second},
		"two instances":     {func(f *Filesystem) { f.AddInstance("app", 250); f.AddInstance("app", 250) }, time.Second},
		"removed instance":  {func(f *Filesystem) { f.AddInstance("app", 500); f.AddInstance("app", 2000)() }, time.Second},
		"completed boot":    {func(f *Filesystem) { f.AddInstance("app", 500); f.AddBoot("app")() }, time.Second},
		"other artifact":    {func(f *Filesystem) { f.AddInstance("app", 500); f.AddInstance("other", 2000); f.AddBoot("other") }, time.Second},
	} {
		t.Run(name, func(t *testing.T) { requireDelay(t, test.expected, 5000, lookUpMissingName, test.addInstances) })
	}
}

func TestBudgetIsDeletedWithItsLastInstance(t *testing.T) {
	var f Filesystem
	f.AddInstance("app", 250)()
	require.Empty(t, f.budgets.byDirectory)
}

func TestRepeatedReadaheadOfOnePageIsThrottled(t *testing.T) {
	var violation error
	if measureDelay(t, 20_000, newReadSender(0), func(f *Filesystem) { f.AddInstance("app", 250) }) == 0 {
		violation = errors.New("20,000 reads at offset 0 had no delay")
	}
	knownbug.Expect(t, "an app that drops its page cache uses the host's CPU without a limit", violation)
}

func TestLookupInABaseIsChargedToTheCallersTree(t *testing.T) {
	var f Filesystem
	defer f.AddInstance("app", 250)()
	defer f.AddInstance("other", 500)()
	base, threadID := Tree{Kind: BaseTree, Name: "base"}, uint32(os.Getpid())
	ownUsers := userns.FindRange(uint32(os.Geteuid()))
	defer f.AddUsers(ownUsers+userns.IDCount, "other")()
	require.Nil(t, f.budgets.findBudget(base, threadID).limiter)
	removeUsers := f.AddUsers(ownUsers, "app")
	require.Equal(t, 250, f.budgets.findBudget(base, threadID).millicores)
	removeUsers()
	require.Nil(t, f.budgets.findBudget(base, threadID).limiter)
}
