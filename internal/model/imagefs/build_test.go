package imagefs_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
)

type member = imagefstest.Member

// parseLayer takes fields of the forms DIRECTORY/, FILE=CONTENT, SYMLINK->TARGET and HARDLINK=>TARGET.
func parseLayer(t testing.TB, text string) []byte {
	var members []member
	for index, field := range strings.Fields(text) {
		next := member{ModTime: int64(1000 + index)}
		var isFound bool
		if next.Name, next.Linkname, isFound = strings.Cut(field, "=>"); isFound {
			next.Typeflag = tar.TypeLink
		} else if next.Name, next.Linkname, isFound = strings.Cut(field, "->"); !isFound {
			next.Name, next.Content, _ = strings.Cut(field, "=")
		}
		members = append(members, next)
	}
	return imagefstest.EncodeLayer(t, members...)
}

func parseLayers(t testing.TB, texts ...string) (archives [][]byte) {
	for _, text := range texts {
		archives = append(archives, parseLayer(t, text))
	}
	return archives
}

// formatRoot is the inverse of parseLayer, without hard links.
func formatRoot(t testing.TB, store *imagefstest.Store, root *imagefs.Root) string {
	files := imagefstest.ListRoot(t, store, root)
	delete(files, ".")
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(files)) {
		switch file := files[name]; file.Mode.Type() {
		case fs.ModeDir:
			fields = append(fields, name+"/")
		case fs.ModeSymlink:
			fields = append(fields, name+"->"+file.Target)
		default:
			fields = append(fields, name+"="+string(imagefstest.ReadFile(t, store, file)))
		}
	}
	return strings.Join(fields, " ")
}

var mergeCases = map[string]struct {
	layers   []string
	expected string
}{
	"no layer":                  {nil, ""},
	"empty layer":               {[]string{"a=1", ""}, "a=1"},
	"missing parents":           {[]string{"a/b/c=1"}, "a/ a/b/ a/b/c=1"},
	"spellings of paths":        {[]string{"./ ./a/ /a/b=1 a//c=2 a/x/../d=3"}, "a/ a/b=1 a/c=2 a/d=3"},
	"repeated path":             {[]string{"a=1 a=2"}, "a=2"},
	"directories merge":         {[]string{"a/ a/b=1", "a/ a/c=2"}, "a/ a/b=1 a/c=2"},
	"types change":              {[]string{"a/ a/b=1 c=2 d->a", "a=3 c/ d/ d/e=4"}, "a=3 c/ d/ d/e=4"},
	"file replaces link":        {[]string{"a=1 b->a", "b=2"}, "a=1 b=2"},
	"whiteout":                  {[]string{"a/ a/b=1 c=2 d=3", ".wh.a .wh.c .wh.missing"}, "d=3"},
	"whiteout of a link":        {[]string{"a/ a/b=1 c->a", ".wh.c"}, "a/ a/b=1"},
	"whiteout, then a new file": {[]string{"a/ a/b=1", ".wh.a", "a/ a/c=2"}, "a/ a/c=2"},
	"whiteout in its own layer": {[]string{"a=1 b/ b/c=2", "a=3 .wh.a .wh.b b/ b/d=4"}, "a=3 b/ b/d=4"},
	"opaque first":              {[]string{"a/ a/b/ a/b/c=1 a/d=2", "a/ a/.wh..wh..opq a/b/ a/b/e=3"}, "a/ a/b/ a/b/e=3"},
	"opaque last":               {[]string{"a/ a/b/ a/b/c=1 a/d=2", "a/ a/b/ a/b/e=3 a/.wh..wh..opq"}, "a/ a/b/ a/b/e=3"},
	"opaque root":               {[]string{"a=1", ".wh..wh..opq b=2"}, "b=2"},
	"opaque replaces link":      {[]string{"a/ a/b=1 c->a", "c/ c/.wh..wh..opq c/d=2"}, "a/ a/b=1 c/ c/d=2"},
	"path through link":         {[]string{"usr/ usr/lib/ lib->usr/lib", "lib/a=1"}, "lib->usr/lib usr/ usr/lib/ usr/lib/a=1"},
	"whiteout through link":     {[]string{"a/ a/b=1 c->/a", "c/.wh.b"}, "a/ c->/a"},
	"link above the root":       {[]string{"etc/ a->../../etc", "a/b=1"}, "a->../../etc etc/ etc/b=1"},
	"dangling parent":           {[]string{"a->/b/c", "a/d=1"}, "a->/b/c b/ b/c/ b/c/d=1"},
	"hard link":                 {[]string{"a=1 b=>a c=>./b", "a=2"}, "a=2 b=1 c=1"},
	"hard link to lower layer":  {[]string{"a/ a/b=1 c->a", "d=>c/b"}, "a/ a/b=1 c->a d=1"},
	"repeated layer":            {[]string{"a=1 b=>a", "c=>a d=>b", "a=1 b=>a"}, "a=1 b=1 c=1 d=1"},
	"hard link to symlink":      {[]string{"a=1 b->a c=>b"}, "a=1 b->a c->a"},
	"hard link outlives target": {[]string{"a=1 b=>a", ".wh.a"}, "b=1"},
	"names that are not UTF-8":  {[]string{"%41=1 caf\xe9=2 é->\xff%"}, "%41=1 caf\xe9=2 é->\xff%"},
}

func TestLayersMergeWithAnyBase(t *testing.T) {
	for name, test := range mergeCases {
		t.Run(name, func(t *testing.T) {
			for baseLayerCount := range len(test.layers) + 1 {
				store := &imagefstest.Store{}
				root, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{}, baseLayerCount, parseLayers(t, test.layers...)...))
				require.NoError(t, err)
				require.Equal(t, test.expected, formatRoot(t, store, root), "with %d base layers", baseLayerCount)
			}
		})
	}
}

func TestBaseTreeIsSharedAndPrivateTreeHasOnlyDifferences(t *testing.T) {
	store, base := &imagefstest.Store{}, parseLayer(t, "etc/ etc/a=1 etc/b=2 usr/ usr/c=3")
	first, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{WorkingDirectory: "/srv"}, 1, base, parseLayer(t, "etc/.wh.a")))
	require.NoError(t, err)
	second, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{}, 1, base, parseLayer(t, "d=4")))
	require.NoError(t, err)
	require.Equal(t, first.BaseTree, second.BaseTree)
	require.Equal(t, "etc/ srv/", formatRoot(t, store, &imagefs.Root{Tree: first.Tree}))
	whiteout, err := store.Lstat(first.Tree, "etc/a")
	require.NoError(t, err)
	require.True(t, whiteout.IsWhiteout())
	for _, name := range []string{"usr", "etc/b", "etc/a/b"} {
		_, err = store.Lstat(first.Tree, name)
		require.ErrorIs(t, err, fs.ErrNotExist, name)
	}
}

func TestMissingVolumesAreCreated(t *testing.T) {
	store, config := &imagefstest.Store{}, artifact.ImageConfig{Volumes: []string{"/a", "/a/c", "/link/data"}}
	root, err := store.BuildRoot(store.ImportImage(t, config, 1, parseLayer(t, "a/ a/b=1 link->a")))
	require.NoError(t, err)
	require.Equal(t, "a/ a/b=1 a/c/ a/data/ link->a", formatRoot(t, store, root))
}

func TestReadsSpanBlobs(t *testing.T) {
	content := make([]byte, 9<<20+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	store := &imagefstest.Store{}
	layer := imagefstest.EncodeLayer(t, member{Name: "a", Content: "1"}, member{Name: "large", Content: string(content)},
		member{Name: "empty"}, member{Name: "b", Content: "2"}, member{Name: "last"})
	root, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{}, 0, layer))
	require.NoError(t, err)
	files := imagefstest.ListRoot(t, store, root)
	require.Equal(t, "2", string(imagefstest.ReadFile(t, store, files["b"])))
	for _, bounds := range [][2]int{{0, len(content)}, {4<<20 - 1, 4<<20 + 1}, {4 << 20, 8 << 20}, {len(content) - 1, len(content)}} {
		buffer := make([]byte, bounds[1]-bounds[0])
		require.NoError(t, store.ReadAt(files["large"].Content, buffer, int64(bounds[0])))
		require.True(t, bytes.Equal(content[bounds[0]:bounds[1]], buffer), bounds)
	}
	require.ErrorContains(t, store.ReadAt(files["a"].Content, make([]byte, 2), 0), "after the end")
}

func TestDevicesAreOmittedAndHighOwnersOverflow(t *testing.T) {
	store := &imagefstest.Store{}
	layer := imagefstest.EncodeLayer(t, member{Name: "a", Typeflag: tar.TypeChar}, member{Name: "b", Typeflag: tar.TypeLink, Linkname: "a"},
		member{Name: "c", UserID: 1 << 30, GroupID: imagefs.MaxID})
	root, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{}, 1, parseLayer(t, "a=1"), layer))
	require.NoError(t, err)
	require.Equal(t, "c=", formatRoot(t, store, root))
	file := imagefstest.ListRoot(t, store, root)["c"]
	require.Equal(t, []uint32{imagefs.OverflowID, imagefs.MaxID}, []uint32{file.UserID, file.GroupID})
}

func TestInvalidLayersAreRefused(t *testing.T) {
	var slowLayer, manyParents strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&slowLayer, "a/%d= ", index)
	}
	for index := range 300 {
		fmt.Fprintf(&manyParents, "%d/%sa= ", index, strings.Repeat("a/", 2000))
	}
	for expected, layer := range map[string]string{
		`file "a/b": "a" in its path is not a directory`: "a=1 a/b=2",
		"its path has a loop":                            "a->b b->a a/c=1",
		`hardlink "a": its target "/b" is missing`:       "a=>b",
		`its target "/a" is missing or a directory`:      "a/ b=>a",
		"more than 2048 levels":                          "a->" + strings.Repeat("b/", 2000) + " a/" + strings.Repeat("c/", 100) + "d=",
		"a name of 300 bytes":                            "a->" + strings.Repeat("b", 300) + " a/c=",
		"lookups":                                        "a->" + strings.Repeat("./", 2000) + " " + slowLayer.String(),
		"maximum of 500000 files":                        manyParents.String(),
	} {
		store := &imagefstest.Store{}
		_, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{}, 0, parseLayer(t, layer)))
		require.ErrorIs(t, err, imagefs.ErrInvalidImage)
		require.ErrorContains(t, err, expected)
	}
}

func buildWithAccounts(t *testing.T, store *imagefstest.Store, config artifact.ImageConfig) *artifact.Image {
	return store.ImportImage(t, config, 0, imagefstest.EncodeLayer(t,
		member{Name: "etc/accounts", Content: "root:x:0:0::/root:/bin/sh\nnode:x:1000:1001::/home/node:/bin/sh\n"},
		member{Name: "etc/passwd", Linkname: "/etc/accounts"},
		member{Name: "etc/group", Content: "root:x:0:\naudio:x:29:node\nnode:x:1001:\n"},
		member{Name: "srv/old", Content: "1"}, member{Name: "www", Linkname: "srv"}))
}

func TestProcessIsResolvedAsInDocker(t *testing.T) {
	for _, test := range []struct {
		config          artifact.ImageConfig
		expected, error string
	}{
		{expected: "{/ 0 0 [0] /root 15}"},
		{config: artifact.ImageConfig{User: "node", StopSignal: "SIGQUIT", WorkingDirectory: "/a/"}, expected: "{/a 1000 1001 [29 1001] /home/node 3}"},
		{config: artifact.ImageConfig{User: "1000:audio", StopSignal: "28"}, expected: "{/ 1000 29 [29] /home/node 28}"},
		{config: artifact.ImageConfig{User: "65532", StopSignal: "SIGRTMIN+3"}, expected: "{/ 65532 0 [0] / 37}"},
		{config: artifact.ImageConfig{User: "nobody"}, error: `USER "nobody"`},
		{config: artifact.ImageConfig{User: "100000"}, error: "ID 100000 is outside the range 0 to 65535"},
		{config: artifact.ImageConfig{StopSignal: "SIGNONE"}, error: `STOPSIGNAL "SIGNONE"`},
		{config: artifact.ImageConfig{WorkingDirectory: "/etc/group"}, error: `WORKDIR "/etc/group"`},
	} {
		store := &imagefstest.Store{}
		root, err := store.BuildRoot(buildWithAccounts(t, store, test.config))
		if test.error != "" {
			require.ErrorIs(t, err, imagefs.ErrInvalidImage)
			require.ErrorContains(t, err, test.error)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, test.expected, fmt.Sprint(root.Process))
	}
}

func TestDirectoryBelongsToTheUserInTheWorkingDirectory(t *testing.T) {
	store := &imagefstest.Store{}
	image := buildWithAccounts(t, store, artifact.ImageConfig{User: "node", WorkingDirectory: "/www"})
	var err error
	image.Directory, err = store.ImportLayer(bytes.NewReader(parseLayer(t, "./ lib/ lib/new=2")))
	require.NoError(t, err)
	root, err := store.BuildRoot(image)
	require.NoError(t, err)
	files := imagefstest.ListRoot(t, store, root)
	for name, expectedUserID := range map[string]uint32{".": 0, "www": 0, "srv": 1000, "srv/old": 0, "srv/lib": 1000, "srv/lib/new": 1000} {
		require.Contains(t, files, name)
		require.Equal(t, expectedUserID, files[name].UserID, name)
	}
}

// FuzzLayers checks that any two archives are refused, or give one readable root whatever is published.
func FuzzLayers(f *testing.F) {
	for _, test := range mergeCases {
		archives := append(parseLayers(f, test.layers...), nil, nil)
		f.Add(archives[0], archives[1])
	}
	f.Fuzz(func(t *testing.T, lower, upper []byte) {
		store, image := &imagefstest.Store{}, &artifact.Image{}
		for _, archive := range [][]byte{lower, upper} {
			if !isSmallLayer(archive) {
				return
			}
			digest, err := store.ImportLayer(bytes.NewReader(archive))
			require.NoError(t, err)
			image.Layers = append(image.Layers, artifact.LayerReference{Digest: digest})
		}
		root, err := store.BuildRoot(image)
		if err != nil {
			require.ErrorIs(t, err, imagefs.ErrInvalidImage)
			return
		}
		image.Layers[0].IsPublished = true
		rootOnBase, err := store.BuildRoot(image)
		require.NoError(t, err)
		require.Equal(t, imagefstest.ListRoot(t, store, root), imagefstest.ListRoot(t, store, rootOnBase))
		require.Equal(t, formatRoot(t, store, root), formatRoot(t, store, rootOnBase))
	})
}

// isSmallLayer keeps sparse files and compressed input from exhausting the fuzzer's memory.
func isSmallLayer(archive []byte) bool {
	var totalSize int64
	_, err := artifact.ImportLayer(bytes.NewReader(archive), artifact.LayerSink{
		PutBlob: func(string, []byte) error { return nil },
		CountEntry: func(size int64) error {
			if totalSize += size + 1; totalSize > 1<<20 {
				return fs.ErrInvalid
			}
			return nil
		},
	})
	return err == nil
}
