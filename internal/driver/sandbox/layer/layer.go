//go:build linux

// Package layer saves the changes that an app made to its directory or image. It converts
// the upper directory of an overlay mount to a tar stream, and the stream to the
// upper directory or a lower layer of a later mount.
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
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/linux/userns"
)

const (
	// opaqueAttribute marks a directory that hides the lower layers' entries.
	opaqueAttribute = "user.overlay.opaque"
	attributePrefix = "SCHILY.xattr."
	// socketRecord marks a FIFO that stands for a socket, which tar cannot represent.
	socketRecord = "CIRRUS.socket"
)

// Archive writes the entries of upper, whose files may total maxBytes, to output.
// Unless ids is zero, it records their owners as IDs of the sandbox, and also upper itself.
func Archive(output io.Writer, upper *os.Root, maxBytes int64, ids userns.Range) error {
	archive := tar.NewWriter(output)
	remainingBytes, firstNames := maxBytes, map[uint64]string{}
	archiveEntry := func(name string) error {
		header, err := buildHeader(upper, name, ids, firstNames)
		if err != nil {
			return fmt.Errorf("save %q: %w", name, err)
		}
		if header.Size > remainingBytes {
			return fmt.Errorf("save %q: the files written during boot exceed %d bytes", name, maxBytes)
		}
		remainingBytes -= header.Size
		if header.Typeflag != tar.TypeReg {
			return archive.WriteHeader(header)
		}
		return withFile(upper, name, func(file *os.File) error { return archiveFile(archive, header, file) })
	}
	if ids != 0 {
		if err := archiveEntry("."); err != nil {
			return err
		}
	}
	if err := walkInCreationOrder(upper, ".", archiveEntry); err != nil {
		return err
	}
	return archive.Flush() // without the trailer, an unchanged directory is an empty stream
}

// walkInCreationOrder calls visit for each entry below directory, parents first. tmpfs lists the
// newest entry first, so an extraction in this order reproduces the listing, which an open scan needs.
func walkInCreationOrder(root *os.Root, directory string, visit func(name string) error) error {
	var entries []fs.DirEntry
	if err := withFile(root, directory, func(file *os.File) (err error) {
		entries, err = file.ReadDir(-1)
		return err
	}); err != nil {
		return err
	}
	for _, entry := range slices.Backward(entries) {
		name := path.Join(directory, entry.Name())
		err := visit(name)
		if err == nil && entry.IsDir() {
			err = walkInCreationOrder(root, name, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// buildHeader adds name to firstNames, by its inode number, if the file has further names.
func buildHeader(upper *os.Root, name string, ids userns.Range, firstNames map[uint64]string) (*tar.Header, error) {
	info, err := upper.Lstat(name)
	if err != nil {
		return nil, err
	}
	status := info.Sys().(*syscall.Stat_t)
	header := &tar.Header{
		Name: name, Mode: int64(status.Mode &^ unix.S_IFMT), Format: tar.FormatPAX,
		ModTime: info.ModTime(), AccessTime: time.Unix(status.Atim.Unix()),
	}
	if ids != 0 {
		header.Uid, header.Gid = int(ids.ConvertToSandbox(status.Uid)), int(ids.ConvertToSandbox(status.Gid))
	}
	if status.Nlink > 1 && info.Mode()&(fs.ModeDir|fs.ModeDevice) == 0 {
		if firstName, isKnown := firstNames[status.Ino]; isKnown {
			header.Typeflag, header.Linkname = tar.TypeLink, firstName
			return header, nil
		}
		firstNames[status.Ino] = name
	}
	switch info.Mode().Type() {
	case 0:
		header.Typeflag, header.Size = tar.TypeReg, info.Size()
		err = withFile(upper, name, func(file *os.File) error { return saveAttributes(file, header) })
	case fs.ModeSymlink:
		header.Typeflag = tar.TypeSymlink
		header.Linkname, err = upper.Readlink(name)
	case fs.ModeDevice | fs.ModeCharDevice: // a whiteout; the app can create no other device
		header.Typeflag = tar.TypeChar
	case fs.ModeDir:
		header.Typeflag = tar.TypeDir
		err = withFile(upper, name, func(directory *os.File) error { return saveAttributes(directory, header) })
	case fs.ModeNamedPipe:
		header.Typeflag = tar.TypeFifo
	case fs.ModeSocket:
		header.Typeflag, header.PAXRecords = tar.TypeFifo, map[string]string{socketRecord: "1"}
	default:
		err = fmt.Errorf("a file of type %s cannot be part of a snapshot", info.Mode().Type())
	}
	return header, err
}

// saveAttributes records the app's own extended attributes, and opaqueAttribute.
func saveAttributes(file *os.File, header *tar.Header) error {
	const maxSize = 64 << 10 // XATTR_LIST_MAX and XATTR_SIZE_MAX
	buffer := make([]byte, maxSize)
	size, err := unix.Flistxattr(int(file.Fd()), buffer)
	if err != nil {
		return err
	}
	header.PAXRecords = map[string]string{}
	for name := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if strings.HasPrefix(name, "system.") {
			return errors.New("an access control list cannot be part of a snapshot")
		}
		if name == opaqueAttribute || strings.HasPrefix(name, "user.") && !strings.HasPrefix(name, "user.overlay.") {
			size, err := unix.Fgetxattr(int(file.Fd()), name, buffer)
			if err != nil {
				return err
			}
			header.PAXRecords[attributePrefix+name] = string(buffer[:size])
		}
	}
	return nil
}

// Extract recreates the entries of an Archive stream in the empty directory. Of concatenated
// streams, which must have no whiteouts, a later one applies over the earlier ones.
func Extract(input io.Reader, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return ExtractToRoot(input, root, 0)
}

// ExtractToRoot is Extract for an open directory. Unless ids is zero, it restores the owners and all mode bits,
// for which the calling thread needs the capabilities of root, and root must be on a nosuid mount.
func ExtractToRoot(input io.Reader, root *os.Root, ids userns.Range) error {
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := withFile(root, path.Dir(header.Name), func(parent *os.File) error {
			return extractEntry(root, int(parent.Fd()), header, archive, ids)
		}); err != nil {
			return fmt.Errorf("extract %q: %w", header.Name, err)
		}
	}
}

// extractEntry creates an entry with its times, and preserves the times of its directory parent.
func extractEntry(root *os.Root, parent int, header *tar.Header, contents io.Reader, ids userns.Range) error {
	var parentStatus unix.Stat_t
	if err := unix.Fstat(parent, &parentStatus); err != nil {
		return err
	}
	if existing, err := root.Lstat(header.Name); err == nil {
		isMerged := existing.IsDir() && header.Typeflag == tar.TypeDir && header.PAXRecords[attributePrefix+opaqueAttribute] != "y"
		if !isMerged {
			if err := root.RemoveAll(header.Name); err != nil {
				return err
			}
		}
	}
	if err := createEntry(root, parent, header, contents); err != nil {
		return err
	}
	if ids != 0 {
		if err := restoreOwner(parent, header, ids); err != nil {
			return err
		}
	}
	times := []unix.Timespec{unix.NsecToTimespec(header.AccessTime.UnixNano()), unix.NsecToTimespec(header.ModTime.UnixNano())}
	return errors.Join( // The entry "." is its own parent.
		unix.UtimesNanoAt(parent, ".", []unix.Timespec{parentStatus.Atim, parentStatus.Mtim}, 0),
		unix.UtimesNanoAt(parent, path.Base(header.Name), times, unix.AT_SYMLINK_NOFOLLOW))
}

// restoreOwner sets the mode last, because chown clears the setuid and setgid bits.
func restoreOwner(parent int, header *tar.Header, ids userns.Range) error {
	if header.Typeflag == tar.TypeLink {
		return nil // The first name has the attributes.
	}
	name := path.Base(header.Name)
	userID, groupID := ids.ConvertToHost(uint32(header.Uid)), ids.ConvertToHost(uint32(header.Gid))
	if err := unix.Fchownat(parent, name, int(userID), int(groupID), unix.AT_SYMLINK_NOFOLLOW); err != nil || header.Typeflag == tar.TypeSymlink {
		return err
	}
	return unix.Fchmodat(parent, name, uint32(header.Mode), 0)
}

func createEntry(root *os.Root, parent int, header *tar.Header, contents io.Reader) error {
	name, mode := header.Name, header.FileInfo().Mode()
	switch header.Typeflag {
	case tar.TypeSymlink:
		return root.Symlink(header.Linkname, name)
	case tar.TypeLink:
		return root.Link(header.Linkname, name)
	case tar.TypeFifo:
		fileType := uint32(unix.S_IFIFO)
		if header.PAXRecords[socketRecord] != "" {
			fileType = unix.S_IFSOCK
		}
		if err := unix.Mknodat(parent, path.Base(name), fileType, 0); err != nil {
			return err
		}
		return unix.Fchmodat(parent, path.Base(name), uint32(mode.Perm()), 0)
	case tar.TypeChar:
		return unix.Mknodat(parent, path.Base(name), unix.S_IFCHR, 0)
	case tar.TypeDir:
		if err := root.MkdirAll(name, 0o700); err != nil {
			return err
		}
		return withFile(root, name, func(directory *os.File) error {
			// An unprivileged host must be able to fill and remove it.
			return errors.Join(restoreAttributes(directory, header), directory.Chmod(mode|0o700))
		})
	case tar.TypeReg:
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		err = extractContent(file, header, contents)
		// The host's user owns the file, so it must not be set-user-ID or set-group-ID.
		return errors.Join(err, restoreAttributes(file, header), file.Chmod(mode.Perm()), file.Close())
	}
	return fmt.Errorf("unsupported entry type %q", header.Typeflag)
}

func restoreAttributes(file *os.File, header *tar.Header) (err error) {
	for key, value := range header.PAXRecords {
		if name, found := strings.CutPrefix(key, attributePrefix); found && strings.HasPrefix(name, "user.") {
			err = errors.Join(err, unix.Fsetxattr(int(file.Fd()), name, []byte(value), 0))
		}
	}
	return err
}

func withFile(root *os.Root, name string, use func(*os.File) error) error {
	file, err := root.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}
