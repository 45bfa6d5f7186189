package artifactfs

import (
	"io/fs"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// emptyReader finds no name, and reads zeros.
type emptyReader struct{ driver.ArtifactReader }

func (emptyReader) Lstat(string, string) (fs.FileInfo, error)  { return nil, fs.ErrNotExist }
func (emptyReader) ReadAt(string, string, []byte, int64) error { return nil }

func TestOnlyRepeatableRequestsAreThrottled(t *testing.T) {
	buffer := make([]byte, 1)
	newRead := func(flags uint32) func(*Filesystem, fuse.InHeader, int) {
		return func(f *Filesystem, header fuse.InHeader, _ int) {
			f.Read(nil, &fuse.ReadIn{InHeader: header, Size: 1, ReadFlags: flags}, buffer)
		}
	}
	for name, test := range map[string]struct {
		sendRequest func(f *Filesystem, header fuse.InHeader, index int)
		expected    time.Duration
	}{
		"readahead":   {newRead(0), 0},
		"direct read": {newRead(fuse.READ_LOCKOWNER), time.Second},
		"missing name": {func(f *Filesystem, header fuse.InHeader, index int) {
			f.Lookup(nil, &header, strconv.Itoa(index), &fuse.EntryOut{})
		}, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := &Filesystem{config: Config{Reader: emptyReader{}}, nodes: newNodeTable()}
			f.firstLookup.Do(func() {})
			header, startTime := fuse.InHeader{NodeId: f.nodes.addLookup(location{"app", "."}, 1, nil)}, time.Now()
			for index := range maxTokenCount + tokensPerSecond {
				test.sendRequest(f, header, index)
			}
			require.InDelta(t, test.expected, time.Since(startTime), float64(10*time.Millisecond), name)
		})
	}
}
