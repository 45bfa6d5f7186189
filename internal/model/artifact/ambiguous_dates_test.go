package artifact

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListAmbiguousDates(t *testing.T) {
	type file struct {
		path, content string
		date          int64
	}
	large := strings.Repeat("x", maxChunkSize)
	for name, test := range map[string]struct {
		cached, serving file
		expected        []int64
	}{
		"unchanged":                {file{"page", "a", 20}, file{"page", "a", 20}, nil},
		"newer":                    {file{"page", "a", 20}, file{"page", "bb", 21}, nil},
		"older":                    {file{"page", "a", 20}, file{"page", "b", 19}, []int64{20}},
		"same time":                {file{"page", "a", 20}, file{"page", "", 20}, []int64{20}},
		"same time and size":       {file{"page", "a", 20}, file{"page", "b", 20}, []int64{20}},
		"change in a second blob":  {file{"page", large + "a", 20}, file{"page", large + "b", 20}, []int64{20}},
		"removed by a newer build": {file{"page", "a", 20}, file{"other", "a", 21}, nil},
		"added with a cached time": {file{"page", "a", 9}, file{"other", "a", 10}, []int64{10}},
		"absent in an older build": {file{"page", "a", 20}, file{"other", "a", 19}, []int64{20}},
	} {
		t.Run(name, func(t *testing.T) {
			var store memoryStore
			uploadArtifact := func(page file) *Manifest {
				directory := t.TempDir()
				for _, next := range []file{{"first", "unchanged", 10}, page, {"trailing", "also unchanged", 11}} {
					path := filepath.Join(directory, next.path)
					require.NoError(t, os.WriteFile(path, []byte(next.content), 0o644))
					require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(next.date, 0)))
				}
				source, err := Scan(t.Context(), directory, nil)
				require.NoError(t, err)
				require.NoError(t, source.Upload(t.Context(), &store, nil))
				return source.Manifest
			}
			dates, err := ListAmbiguousDates(t.Context(), store.fetchBlob, uploadArtifact(test.cached), uploadArtifact(test.serving))
			require.NoError(t, err)
			require.Equal(t, test.expected, dates)
		})
	}
}

func TestChangedSymlinkMakesEveryCachedDateAmbiguous(t *testing.T) {
	buildManifest := func(last Entry) *Manifest {
		return &Manifest{Entries: []Entry{{Path: "a", Type: TypeFile, ModTime: 10e9}, {Path: "b", Type: TypeFile, ModTime: 20e9}, last}}
	}
	link := Entry{Path: "page", Type: TypeSymlink, Target: "b"}
	for replacement, expected := range map[Entry][]int64{
		link: nil,
		{Path: "other", Type: TypeSymlink, Target: "a"}: nil,
		{Path: "page", Type: TypeSymlink, Target: "a"}:  {10, 20},
		{Path: "page", Type: TypeFile, ModTime: 15e9}:   {10, 20},
	} {
		dates, err := ListAmbiguousDates(t.Context(), nil, buildManifest(link), buildManifest(replacement))
		require.NoError(t, err)
		require.Equal(t, expected, dates, "%+v", replacement)
	}
}
