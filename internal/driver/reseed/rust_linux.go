package reseed

import (
	"regexp"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// rustSourcePath occurs in panic messages, which stripping keeps. What precedes it depends on the compiler's distribution.
const rustSourcePath = "library/core/src/"

// safeRustLibrary matches extensions that return no value from a generator of their own. Next.js loads
// the compiler SWC to read its configuration; the others link no generator or call the kernel or OpenSSL.
var safeRustLibrary = regexp.MustCompile(`/(pydantic_core|orjson|rpds|bcrypt|watchfiles|fastar|cryptography/hazmat/bindings|@next/swc-[^/]+)/[^/]+$`)

// runtimeLibrary matches a runtime that is built as a library, and whose generators another finder covers.
var runtimeLibrary = regexp.MustCompile(`/lib(node|python|jvm)[\d.]*\.so[\d.]*$`)

// findRustLibraries reports each library with Rust code that is not known to be safe. Its generators
// are linked statically, and one such as fastrand's is a single word that no search can recognize.
func findRustLibraries(space *memory.Space) error {
	for _, area := range space.Areas {
		isLibrary := area.Protection&unix.PROT_EXEC != 0 && area.File.Inode != 0 && area.Path != space.Executable
		if isLibrary && !safeRustLibrary.MatchString(area.Path) && !runtimeLibrary.MatchString(area.Path) && hasConstant(space, area.Path, rustSourcePath) {
			space.ReportHazard("the library %q has Rust code, whose generators cannot be found", area.Path)
			break
		}
	}
	return nil
}
