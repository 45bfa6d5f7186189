package snapshots

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

const transferBlockSize = 256 << 10

// Create durably stores the snapshot that build writes to outputPath. If the
// app has secrets, outputPath is in memory and only its encryption reaches the disk.
func (s *Store) Create(key string, secrets []string, build func(outputPath string) error) error {
	return s.writeFile(key, func(file *os.File) error {
		if len(secrets) == 0 {
			return build(file.Name())
		}
		plain, err := createMemoryFile()
		if err != nil {
			return err
		}
		defer plain.Close()
		if err := build(plain.Name()); err != nil {
			return err
		}
		if err := appendSecrets(plain, secrets); err != nil {
			return err
		}
		return s.config.DataKey.SealFile(file, plain, key)
	})
}

// Export writes the stored file of key, compressed. It does not verify the
// file, because the receiver's Acquire does.
func (s *Store) Export(key string, output io.Writer) error {
	if _, err := parseKey(key); err != nil {
		return err
	}
	file, err := os.Open(s.formatPath(key))
	if errors.Is(err, os.ErrNotExist) {
		return ErrNotFound
	}
	if err != nil {
		return err
	}
	defer file.Close()
	compressor := s2.NewWriter(output, s2.WriterConcurrency(1), s2.WriterBlockSize(transferBlockSize))
	_, err = compressor.ReadFrom(file)
	return errors.Join(err, compressor.Close())
}

// Import durably stores the output of another host's Export.
func (s *Store) Import(key string, input io.Reader) error {
	return s.writeFile(key, func(file *os.File) error {
		_, err := io.Copy(file, s2.NewReader(input, s2.ReaderMaxBlockSize(transferBlockSize)))
		return err
	})
}

func (s *Store) writeFile(key string, write func(*os.File) error) error {
	if _, err := parseKey(key); err != nil {
		return err
	}
	// An operator may delete these directories at any time, since snapshots are recomputable.
	temporaryDirectory := filepath.Join(s.config.Directory, temporaryDirectoryName)
	if err := errors.Join(atomicfile.MkdirAll(s.classDirectory, 0o700), os.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return fmt.Errorf("store snapshot: %w", err)
	}
	file, err := os.CreateTemp(temporaryDirectory, "")
	if err != nil {
		return fmt.Errorf("store snapshot: %w", err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err = file.Sync(); err == nil {
		err = os.Rename(file.Name(), s.formatPath(key))
	}
	if err != nil {
		return fmt.Errorf("store snapshot: %w", err)
	}
	return atomicfile.SyncDirectory(s.classDirectory)
}
