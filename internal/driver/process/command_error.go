//go:build linux

package process

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"strings"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
)

// maxInterpreterLineBytes is the kernel's BINPRM_BUF_SIZE.
const maxInterpreterLineBytes = 256

// explainCommandError replaces the cause of a failed execve, whose error number has several, if the app's files show it.
func explainCommandError(err error, spec *driver.BuildSpec) error {
	if !errors.Is(err, sandbox.ErrCommandNotFound) && !errors.Is(err, sandbox.ErrCommandFormat) {
		return err
	}
	root, openError := os.OpenRoot(spec.ArtifactDirectory)
	if openError != nil {
		return err
	}
	defer root.Close()
	name := spec.Command[0]
	isNotFound := errors.Is(err, sandbox.ErrCommandNotFound)
	var cause string
	for _, candidate := range sandbox.ListCandidatePaths(name, spec.Environment) {
		if !path.IsAbs(candidate) {
			candidate = path.Join(rootfs.AppDirectory, candidate)
		}
		if relativePath, isDeployed := strings.CutPrefix(path.Clean(candidate), rootfs.AppDirectory+"/"); isDeployed && cause == "" {
			cause = describeCommandFile(root, relativePath, isNotFound)
		}
	}
	if _, statError := root.Stat(name); cause == "" && isNotFound && statError == nil && !strings.Contains(name, "/") {
		cause = "it is not in PATH, and a file in the app's directory needs the prefix ./"
	}
	if cause == "" {
		return err
	}
	return &driver.BuildError{Cause: fmt.Errorf("%w %q: %s", sandbox.ErrInvalidCommand, name, cause)}
}

// describeCommandFile returns why execve failed for the deployed file name, or "".
func describeCommandFile(root *os.Root, name string, isNotFound bool) string {
	file, err := root.Open(name)
	if err != nil {
		return ""
	}
	defer file.Close()
	head, _ := io.ReadAll(io.LimitReader(file, maxInterpreterLineBytes)) // A directory has none.
	line, _, _ := bytes.Cut(head, []byte("\n"))
	switch {
	case bytes.HasPrefix(line, []byte("\xef\xbb\xbf#!")):
		return "it starts with a byte order mark; save it as UTF-8 without one"
	case !isNotFound:
		return ""
	case bytes.HasPrefix(line, []byte("#!")):
		return describeMissingInterpreter(root.FS(), name, string(line[len("#!"):]))
	}
	if loader := readLoaderPath(file); loader != "" {
		return fmt.Sprintf("it needs the dynamic loader %q, which instances lack; link it statically, or build it for glibc", loader)
	}
	return ""
}

func describeMissingInterpreter(files fs.FS, name, line string) string {
	interpreter, _, _ := strings.Cut(strings.TrimLeft(strings.ReplaceAll(line, "\t", " "), " "), " ")
	if strings.HasSuffix(interpreter, "\r") {
		return "its first line ends with a carriage return; a script needs LF line endings"
	}
	cause := fmt.Sprintf("its first line names the interpreter %q, which instances lack", interpreter)
	// pip writes the absolute path that a virtual environment had at its installation.
	sibling := path.Join(path.Dir(name), path.Base(interpreter))
	if _, err := fs.Lstat(files, sibling); err == nil && sibling != name {
		return fmt.Sprintf("%s; start it as %q", cause, "./"+sibling+" "+name)
	}
	return cause + "; start the command with an interpreter that is deployed or under /usr"
}

// readLoaderPath returns the PT_INTERP of an ELF file, or "".
func readLoaderPath(file io.ReaderAt) string {
	var header elf.Header64
	if binary.Read(io.NewSectionReader(file, 0, math.MaxInt64), binary.LittleEndian, &header) != nil || !bytes.HasPrefix(header.Ident[:], []byte(elf.ELFMAG)) {
		return ""
	}
	// elf.NewFile is not hardened against a tenant's file.
	segments := io.NewSectionReader(file, int64(header.Phoff), int64(header.Phnum)*int64(binary.Size(elf.Prog64{})))
	for segment := (elf.Prog64{}); binary.Read(segments, binary.LittleEndian, &segment) == nil; {
		if elf.ProgType(segment.Type) == elf.PT_INTERP {
			loader, _ := io.ReadAll(io.NewSectionReader(file, int64(segment.Off), maxInterpreterLineBytes))
			loader, _, _ = bytes.Cut(loader, []byte{0})
			return string(loader)
		}
	}
	return ""
}
