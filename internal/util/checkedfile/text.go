package checkedfile

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

const (
	spareSuffix   = ".spare"
	scrubInterval = time.Minute
	// bytesPerError sets how many bytes of a text file may differ from its spare copy
	// before the change counts as a replacement: one, and one more for each bytesPerError.
	bytesPerError = 128
)

// textMutex keeps ReadText from seeing a file and its spare copy between the two writes of WriteText.
var textMutex sync.Mutex

func getSparePath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+spareSuffix)
}

// WriteText stores a private text file that other programs read and operators may
// replace, so it has no header. A hidden spare copy beside it has the checksum.
func WriteText(path string, content []byte) error {
	textMutex.Lock()
	defer textMutex.Unlock()
	if err := atomicfile.Write(path, content, 0o600); err != nil {
		return err
	}
	return Write(getSparePath(path), content)
}

// OverwriteText is WriteText for a full disk. It reuses the blocks of an existing file, pads content with
// newlines to that file's size, and empties the spare copy, which RunScrubber rewrites. It is not atomic.
func OverwriteText(path string, content []byte) error {
	textMutex.Lock()
	defer textMutex.Unlock()
	if err := truncateFile(getSparePath(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		padding := bytes.Repeat([]byte("\n"), max(0, int(info.Size())-len(content)))
		_, err = file.Write(slices.Concat(content, padding))
	}
	return errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncDirectory(filepath.Dir(path)))
}

// truncateFile durably frees the blocks of the file at path.
func truncateFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadText returns the content of a text file. It restores a corrupt file from the
// spare copy, and rewrites a spare copy that is missing, corrupt or out of date.
// A failed repair is only logged, so that a node with a full disk still starts.
func ReadText(path string) ([]byte, error) {
	textMutex.Lock()
	defer textMutex.Unlock()
	content, err := os.ReadFile(path)
	spare, spareError := Read(getSparePath(path))
	switch {
	case errors.Is(err, fs.ErrNotExist), err != nil && spareError != nil:
		return nil, err
	case spareError == nil && bytes.Equal(content, spare):
		return content, nil
	case spareError == nil && (err != nil || isCorruptionOf(spare, content)):
		slog.Warn("restoring a corrupt file from its spare copy", "path", path)
		content, err = spare, atomicfile.Write(path, spare, 0o600)
	default:
		err = Write(getSparePath(path), content)
	}
	if err != nil {
		slog.Error("cannot repair a file or its spare copy", "error", err)
	}
	return content, nil
}

// RunScrubber repairs the text files in directories until ctx ends, so that both copies of
// a file that is rarely read do not become corrupt one after the other.
func RunScrubber(ctx context.Context, directories ...string) {
	for ticks := time.Tick(scrubInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		for _, directory := range directories {
			entries, _ := os.ReadDir(directory) // The node's health check reports a failed disk.
			for _, entry := range entries {
				if name, isSpare := strings.CutSuffix(entry.Name(), spareSuffix); isSpare {
					_, _ = ReadText(filepath.Join(directory, strings.TrimPrefix(name, ".")))
				}
			}
		}
	}
}

// isCorruptionOf tells corruption from an operator's replacement of the file. Corrupt
// content is not text, is a truncation of original, or differs from it in very few bytes.
func isCorruptionOf(original, content []byte) bool {
	isBinary := func(r rune) bool { return r == utf8.RuneError || (unicode.IsControl(r) && !unicode.IsSpace(r)) }
	if bytes.ContainsFunc(content, isBinary) || bytes.HasPrefix(original, content) {
		return true
	}
	if len(content) != len(original) {
		return false
	}
	errorCount := 0
	for index := range content {
		if content[index] != original[index] {
			errorCount++
		}
	}
	return errorCount <= 1+len(content)/bytesPerError
}
