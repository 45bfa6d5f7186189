package imagesource

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"cirrus.example/cirrus/internal/model/artifact"
)

const (
	// maxCopySize bounds the temporary copy of an archive, which may have several images.
	maxCopySize    = 4 * artifact.MaxTotalSize
	maxMemberCount = 100_000
	maxLinkCount   = 8
)

// archive reads the members of a tar file in any order.
type archive struct {
	file        *os.File
	isTemporary bool
	members     map[string]archiveMember
}

type archiveMember struct {
	offset, size int64
	// target is set for a link, with which `docker save` stores a repeated layer.
	target string
}

// openArchive reads a plain file in place. It copies a pipe or a compressed file to a temporary one.
func openArchive(ctx context.Context, name string) (*archive, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	files := &archive{file: file}
	if _, err := tar.NewReader(io.NewSectionReader(file, 0, maxCopySize)).Next(); err != nil {
		defer file.Close()
		if files, err = copyArchive(ctx, file); err != nil {
			return nil, err
		}
	}
	if err := files.listMembers(); err != nil {
		return nil, errors.Join(fmt.Errorf("it is no complete tar archive: %w", err), files.close())
	}
	return files, nil
}

func copyArchive(ctx context.Context, source *os.File) (*archive, error) {
	defer context.AfterFunc(ctx, func() { source.Close() })()
	uncompressed, err := artifact.Decompress(source)
	if err != nil {
		return nil, err
	}
	defer uncompressed.Close()
	file, err := os.CreateTemp("", "cirrus-image-")
	if err != nil {
		return nil, err
	}
	// Where an open file can be removed, not even SIGKILL leaves it behind.
	files := &archive{file: file, isTemporary: os.Remove(file.Name()) != nil}
	size, err := io.Copy(file, io.LimitReader(uncompressed, maxCopySize+1))
	if size > maxCopySize {
		err = fmt.Errorf("it is larger than the maximum of %d GiB", maxCopySize>>30)
	}
	if err != nil {
		return nil, errors.Join(err, files.close())
	}
	return files, nil
}

func (a *archive) listMembers() error {
	if _, err := a.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	a.members = map[string]archiveMember{}
	reader := tar.NewReader(a.file) // It seeks over the contents, and reads no further than a header.
	for range maxMemberCount {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		name, member := path.Clean(header.Name), archiveMember{size: header.Size}
		if member.offset, err = a.file.Seek(0, io.SeekCurrent); err != nil {
			return err
		}
		switch header.Typeflag {
		case tar.TypeSymlink:
			member.target = path.Join(path.Dir(name), header.Linkname)
		case tar.TypeLink:
			member.target = path.Clean(header.Linkname)
		}
		a.members[name] = member
	}
	return fmt.Errorf("it has more than %d members", maxMemberCount)
}

func (a *archive) openMember(name string) (io.ReadCloser, error) {
	member, isFound := a.members[name]
	for linkCount := 0; member.target != "" && linkCount < maxLinkCount; linkCount++ {
		member, isFound = a.members[member.target]
	}
	if !isFound || member.target != "" {
		return nil, fmt.Errorf("member %.200q of the archive: %w", name, fs.ErrNotExist)
	}
	return io.NopCloser(io.NewSectionReader(a.file, member.offset, member.size)), nil
}

func (a *archive) close() error {
	err := a.file.Close()
	if a.isTemporary {
		return errors.Join(err, os.Remove(a.file.Name()))
	}
	return err
}
