package reseed

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// These libraries have no generator whose values reach the app, or one that another finder covers.
var (
	// runtimeDependency matches what a deployed copy of CPython, Node or a JDK loads. A wheel's copy has a hash in its name.
	runtimeDependency = regexp.MustCompile(`/lib-dynload/[^/]+$|/(ld-linux-x86-64|lib(` +
		`c|m|dl|rt|util|pthread|resolv|gcc_s|stdc\+\+|atomic|ffi|iconv|ssl|crypto|sqlite3|expat|mpdec|readline|tinfow?|ncursesw?|` +
		`z|bz2|lzma|zstd|brotli(common|dec|enc)|uv|cares|nghttp2|icu(data|i18n|uc)|uuid))(-[0-9a-f]{8})?\.so[\d.]*$`)
	// safeExtension matches the extension modules of common Python packages.
	safeExtension = regexp.MustCompile(`/((aiohttp|asyncpg|backports/zstd|charset_normalizer|frozenlist|google/_upb|greenlet|hiredis|httptools|markupsafe|` +
		`msgpack|msgspec|multidict|propcache|psutil|psycopg2|psycopg_binary|psycopg2?_binary\.libs|pydantic|regex|simplejson|sqlalchemy|` +
		`tornado|uvloop|websockets|wrapt|yaml|yarl|zope/interface|zstandard)/([^/]+/)?|(_brotli|_cffi_backend|ujson)\.)[^/]+\.so[\d.]*$`)
)

// findUnlistedLibraries reports each library that the app has deployed or extracted, unless it is
// known to be safe. A generator in native code can be one word, which no search can recognize.
func findUnlistedLibraries(space *memory.Space) error {
	jdkDirectory := ""
	if index := slices.IndexFunc(space.Areas, func(area procfs.Area) bool { return strings.HasSuffix(area.Path, "/lib/server/libjvm.so") }); index >= 0 {
		jdkDirectory = path.Dir(path.Dir(space.Areas[index].Path))
	}
	for _, area := range space.Areas {
		isFromApp := strings.HasPrefix(area.Path, rootfs.AppDirectory+"/") || strings.HasPrefix(area.Path, rootfs.ScratchDirectory+"/")
		if !isFromApp || area.Protection&unix.PROT_EXEC == 0 || area.Shared || area.Path == space.Executable || path.Dir(area.Path) == jdkDirectory {
			continue
		}
		patterns := []*regexp.Regexp{runtimeLibrary, runtimeDependency, safeExtension, safeRustLibrary}
		if !slices.ContainsFunc(patterns, func(pattern *regexp.Regexp) bool { return pattern.MatchString(area.Path) }) {
			space.ReportHazard("the native library %q may have its own generator", area.Path)
		}
	}
	return nil
}

// hasConstant reports whether a read-only area of the file at filePath contains text.
func hasConstant(space *memory.Space, filePath, text string) bool {
	return slices.ContainsFunc(space.Areas, func(area procfs.Area) bool {
		isReadOnly := area.Protection&(unix.PROT_READ|unix.PROT_WRITE) == unix.PROT_READ
		return area.Path == filePath && isReadOnly && bytes.Contains(space.ReadArea(area), []byte(text))
	})
}
