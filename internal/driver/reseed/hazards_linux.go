package reseed

import (
	"path"
	"regexp"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

var (
	// wrapperName matches programs that start a server or copy its output, and draw no random values.
	wrapperName = regexp.MustCompile(`^(sh|ash|bash|dash|tini(-static)?|dumb-init|timeout|cat|tee|tail)$`)
	// unsafeLibrary matches libraries, and embedded runtimes, that have generators of their own.
	unsafeLibrary = regexp.MustCompile(`/(numpy/random|uuid_utils)/|/lib(torch|tensorflow|ruby|perl|php|coreclr|luajit|R\.so)`)
)

// findKnownHazards reports state that is known to repeat in clones, and that no patch corrects.
func findKnownHazards(space *memory.Space) error {
	if wrapperName.MatchString(path.Base(space.Executable)) {
		space.MarkRuntimeKnown()
	}
	for _, area := range space.Areas {
		if unsafeLibrary.MatchString(area.Path) {
			space.ReportHazard("the library %q has its own generator", area.Path)
		}
	}
	// These are names of members of ObjectId in JavaScript, which minifiers keep, and in Python.
	for range space.FindBytes([]byte("cacheHexString"), []byte("_ObjectId__random")) {
		space.ReportHazard("bson derives every ObjectId from one random value")
		break
	}
	return nil
}
