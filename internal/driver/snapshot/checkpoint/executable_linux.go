package checkpoint

import (
	"os"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// maxEmbeddedExecutableSize bounds what an executable adds to each full image.
const maxEmbeddedExecutableSize = 64 << 20

// shouldEmbedExecutable reports whether the private mappings of p's executable are saved as anonymous memory.
// The app's own executable is not cached after a sleep, and the kernel would read most of it for the few hundred
// pages that a wake accesses. Only Go programs qualify: others may expect MADV_DONTNEED to keep the file's content.
func (s *saver) shouldEmbedExecutable(p *process) bool {
	if p.Executable == image.NoIndex || s.state.Inodes[p.Executable].Kind != image.InodeExisting || !s.isFirstWorker(p) {
		return false
	}
	file, err := os.Stat(procfs.FormatPath(p.hostPID, "exe"))
	return err == nil && uint64(file.Size()) <= min(maxEmbeddedExecutableSize, s.MaxSize/8) && procfs.IsGoProgram(p.hostPID)
}
