//go:build linux

// Package layer saves the changes that an app made to its directory during
// boot. It converts the upper directory of an overlay mount to a tar stream, and
// the stream to a directory that serves as a lower layer of later mounts.
//
// The app controls every name, link and size, so all access is confined to the
// layer's directory and the total size is bounded.
package layer

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

const (
	// opaqueAttribute marks a directory that hides the lower layers' entries.
	opaqueAttribute = "user.overlay.opaque"
	opaqueRecord    = "SCHILY.xattr." + opaqueAttribute
)

// Archive writes the entries of upper, whose files may total maxBytes, to output.
func Archive(output io.Writer, upper *os.Root, maxBytes int64) error {
	archive := tar.NewWriter(output)
	remainingBytes := maxBytes
	err := fs.WalkDir(upper.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		header, err := buildHeader(upper, name)
		if err != nil {
			return fmt.Errorf("save %q: %w", name, err)
		}
		if header.Size > remainingBytes {
			return fmt.Errorf("save %q: the files written during boot exceed %d bytes", name, maxBytes)
		}
		remainingBytes -= header.Size
		if err := archive.WriteHeader(header); err != nil || header.Typeflag != tar.TypeReg {
			return err
		}
		return withFile(upper, name, func(file *os.File) error {
			_, err := io.CopyN(archive, file, header.Size)
			return err
		})
	})
	if err != nil {
		return err
	}
	return archive.Flush() // without the trailer, an unchanged directory is an empty stream
}

func buildHeader(upper *os.Root, name string) (*tar.Header, error) {
	info, err := upper.Lstat(name)
	if err != nil {
		return nil, err
	}
	header := &tar.Header{Name: name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime(), Format: tar.FormatPAX}
	switch info.Mode().Type() {
	case 0:
		header.Typeflag, header.Size = tar.TypeReg, info.Size()
	case fs.ModeSymlink:
		header.Typeflag = tar.TypeSymlink
		header.Linkname, err = upper.Readlink(name)
	case fs.ModeDevice | fs.ModeCharDevice: // a whiteout; the app can create no other device
		header.Typeflag = tar.TypeChar
	case fs.ModeDir:
		header.Typeflag = tar.TypeDir
		err = withFile(upper, name, func(directory *os.File) error {
			var value [1]byte
			if _, err := unix.Fgetxattr(int(directory.Fd()), opaqueAttribute, value[:]); err == nil && value[0] == 'y' {
				header.PAXRecords = map[string]string{opaqueRecord: "y"}
			}
			return nil
		})
	default:
		err = errors.New("a socket or FIFO in the app's directory cannot be part of a snapshot")
	}
	return header, err
}

// Extract recreates the entries of an Archive stream in the empty directory.
func Extract(input io.Reader, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := extractEntry(root, header, archive); err != nil {
			return fmt.Errorf("extract %q: %w", header.Name, err)
		}
	}
}

func extractEntry(root *os.Root, header *tar.Header, contents io.Reader) error {
	name, mode := header.Name, fs.FileMode(header.Mode).Perm()
	switch header.Typeflag {
	case tar.TypeSymlink:
		return root.Symlink(header.Linkname, name)
	case tar.TypeChar:
		return withFile(root, path.Dir(name), func(parent *os.File) error {
			return unix.Mknodat(int(parent.Fd()), path.Base(name), unix.S_IFCHR, 0)
		})
	case tar.TypeDir:
		if err := root.Mkdir(name, 0o700); err != nil {
			return err
		}
		return withFile(root, name, func(directory *os.File) error {
			if header.PAXRecords[opaqueRecord] != "" {
				if err := unix.Fsetxattr(int(directory.Fd()), opaqueAttribute, []byte("y"), 0); err != nil {
					return err
				}
			}
			return directory.Chmod(mode | 0o700) // an unprivileged host must be able to fill and remove it
		})
	case tar.TypeReg:
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, contents)
		return errors.Join(err, file.Chmod(mode), file.Close(), root.Chtimes(name, header.ModTime, header.ModTime))
	}
	return fmt.Errorf("unsupported entry type %q", header.Typeflag)
}

func withFile(root *os.Root, name string, use func(*os.File) error) error {
	file, err := root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}
