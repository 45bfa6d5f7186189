package testbed

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/fault/promise"
)

const (
	ioctlMapBlock     = 1 // FIBMAP
	blockSize         = 4096
	maxFlipsPerImage  = 4
	imagePollInterval = 20 * time.Millisecond
)

// corruptImage is open, so that its blocks are not reused after its deletion.
type corruptImage struct {
	file *os.File
	// masks maps offsets in the disk to the bits to flip.
	masks map[int64]byte
}

// CorruptImages flips bits in each snapshot and suspended image that a running host has or writes until Repair,
// which reverts them. It writes below the filesystem, so no metadata changes. It needs Options.LosesUnsyncedWrites.
func (c *Cluster) CorruptImages(host *Machine, random *rand.Rand) *Fault {
	disk, err := os.OpenFile(host.getImagePath(), os.O_RDWR, 0)
	require.NoError(c.t, err)
	fault := c.beginFault("corrupt the images of "+host.Name, []*Machine{host}, &promise.Fault{CorruptHosts: []string{host.Name}})
	ctx, cancel := context.WithCancel(c.t.Context())
	images := map[string]*corruptImage{}
	var injector sync.WaitGroup
	c.t.Cleanup(injector.Wait)
	injector.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(imagePollInterval) {
			snapshots, _ := filepath.Glob(filepath.Join(host.DataDir, "snapshots", "*", strings.Repeat("?", 64)+"*"))
			for _, path := range append(host.listSuspendedImages(), snapshots...) {
				if images[path] != nil {
					continue
				}
				if file, err := os.Open(path); !errors.Is(err, fs.ErrNotExist) && assert.NoError(c.t, err) {
					images[path] = &corruptImage{file, map[int64]byte{}}
					assert.NoError(c.t, errors.Join(images[path].selectBits(random), images[path].flipBits(disk)), path)
				}
			}
		}
	})
	fault.Start, fault.undo = time.Now(), func() {
		cancel()
		injector.Wait()
		for path, image := range images {
			require.NoError(c.t, errors.Join(image.flipBits(disk), image.file.Close()), path)
		}
		require.NoError(c.t, disk.Close())
		require.NotEmpty(c.t, images)
		c.t.Logf("figure: corrupted %d images", len(images))
	}
	return fault
}

func (i *corruptImage) selectBits(random *rand.Rand) error {
	info, err := i.file.Stat()
	if err := errors.Join(err, i.file.Sync()); err != nil || info.Size() == 0 {
		return err
	}
	for range 1 + random.IntN(maxFlipsPerImage) {
		offset := random.Int64N(info.Size())
		block := int32(offset / blockSize)
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, i.file.Fd(), ioctlMapBlock, uintptr(unsafe.Pointer(&block))); errno != 0 {
			return os.NewSyscallError("FIBMAP", errno)
		}
		if block != 0 { // Zero is a hole.
			i.masks[int64(block)*blockSize+offset%blockSize] = 1 << random.IntN(8)
		}
	}
	return nil
}

func (i *corruptImage) flipBits(disk *os.File) error {
	for offset, mask := range i.masks {
		var content [1]byte
		if _, err := disk.ReadAt(content[:], offset); err != nil {
			return err
		}
		if _, err := disk.WriteAt([]byte{content[0] ^ mask}, offset); err != nil {
			return err
		}
	}
	return unix.Fadvise(int(i.file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
