//go:build linux

package process

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/residency"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
)

// countingReader sums the bytes that the kernel reads of the files with a given size.
type countingReader struct {
	*imagefstest.Store
	fileSize int64

	mutex     sync.Mutex
	byteCount int64
}

func (r *countingReader) ReadAt(content imagefs.Content, buffer []byte, offset int64) error {
	var size int64
	for _, extent := range content.Extents {
		size += extent.Length
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if size == r.fileSize {
		r.byteCount += int64(len(buffer))
	}
	return r.Store.ReadAt(content, buffer, offset)
}

func (r *countingReader) takeByteCount() (byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	byteCount, r.byteCount = r.byteCount, 0
	return byteCount
}

func TestOnlyFilesOfOneLayerShareTheirPageCache(t *testing.T) {
	t.Parallel()
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	const fileSize, imageCount = 1_000_000, 3
	reader := &countingReader{Store: &imagefstest.Store{}, fileSize: fileSize}
	host := imageHost{t, startDriver(t, Config{ImageReader: reader}), reader.Store}
	content := strings.Repeat("x", fileSize)
	base := append(listBaseMembers(t), member{Name: "shared", Content: content})
	var apps []*instance
	for index := range imageCount {
		root := host.addImage(artifact.ImageConfig{}, 1, base, []member{{Name: "private", Content: content}, {Name: strconv.Itoa(index)}})
		apps = append(apps, host.startInstance(host.buildImageSnapshot(driver.BuildSpec{Image: root, StartMode: driver.StartBoot})))
	}
	countCopies := func(path string) int64 {
		for _, app := range apps {
			require.Equal(t, strconv.Itoa(fileSize), callApp(t, app, "/shell", "cat "+path+" | wc -c"))
		}
		return reader.takeByteCount() / fileSize
	}
	require.EqualValues(t, 1, countCopies("/shared"))
	require.EqualValues(t, imageCount, countCopies("/private"))
}

func TestHostReloadsTheUsedPagesOfABaseOnly(t *testing.T) {
	t.Parallel()
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	probe := readProbeMember(t)
	for name, test := range map[string]struct {
		privateMembers []member
		isReloaded     bool
	}{
		"base":    {[]member{{Name: "other"}}, true},
		"private": {[]member{probe}, false},
	} {
		t.Run(name, func(t *testing.T) {
			reader := &countingReader{Store: &imagefstest.Store{}, fileSize: int64(len(probe.Content))}
			host := imageHost{t, startDriver(t, Config{ImageReader: reader}), reader.Store}
			root := host.addImageOnBase(artifact.ImageConfig{}, test.privateMembers...)
			app := host.startInstance(host.buildImageSnapshot(driver.BuildSpec{Image: root, StartMode: driver.StartBoot}))
			host.addResidentPages(app)
			initPID, err := app.sandbox.ReadInitPID()
			require.NoError(t, err)
			file, err := os.Open(fmt.Sprintf("/proc/%d/root/proc/2/root/probe", initPID))
			require.NoError(t, err)
			defer file.Close()
			app.Stop(0)
			require.NoError(t, waitForExit(t, app))

			reader.takeByteCount()
			require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			for range residency.MaxFailureCount {
				host.residency.RefreshPages()
			}
			require.Equal(t, test.isReloaded, reader.takeByteCount() > 0)
		})
	}
}
