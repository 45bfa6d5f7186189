package imagefs_test

import (
	"archive/tar"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs/imagefstest"
)

func compareWithUmoci(t *testing.T, archives [][]byte) {
	store := &imagefstest.Store{}
	root, err := store.BuildRoot(store.ImportImage(t, artifact.ImageConfig{}, len(archives)/2, archives...))
	require.NoError(t, err)
	directory := t.TempDir()
	layout, archivePath := filepath.Join(directory, "layout"), filepath.Join(directory, "layer.tar")
	imagefstest.RunUmoci(t, "init", "--layout", layout)
	imagefstest.RunUmoci(t, "new", "--image", layout+":test")
	for _, archive := range archives {
		require.NoError(t, os.WriteFile(archivePath, archive, 0o600))
		imagefstest.RunUmoci(t, "raw", "add-layer", "--image", layout+":test", archivePath)
	}
	imagefstest.RequireEqualToUmoci(t, store, root, layout+":test")
}

func TestMergeCasesEqualUmoci(t *testing.T) {
	for name, test := range mergeCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compareWithUmoci(t, parseLayers(t, test.layers...))
		})
	}
}

// generateLayer lists each directory before its children, and whiteouts before their siblings, as image builders do.
func generateLayer(random *rand.Rand, directory string, depth int, lastFile *string) (members []member) {
	names := []string{"a", "b", "c", "d"}
	for _, name := range append(names, ".wh..opq") {
		if random.IntN(8) == 0 {
			members = append(members, member{Name: path.Join(directory, ".wh."+name)})
		}
	}
	for _, name := range names {
		next := member{
			Name: path.Join(directory, name), Mode: 0o700 | random.Int64N(0o10000),
			UserID: random.IntN(3), GroupID: random.IntN(3), ModTime: 1 + random.Int64N(1e9),
		}
		var children []member
		switch kind := random.IntN(10); {
		case kind < 3 && depth > 0:
			next.Typeflag, children = tar.TypeDir, generateLayer(random, next.Name, depth-1, lastFile)
		case kind < 5:
			next.Content, *lastFile = fmt.Sprint(random.Int()), next.Name
		case kind == 5:
			next.Linkname = []string{"/a", "../b", "c"}[random.IntN(3)]
		case kind == 6 && *lastFile != "":
			next.Typeflag, next.Linkname = tar.TypeLink, *lastFile
		case kind == 7:
			next.Typeflag = tar.TypeFifo
		default:
			continue
		}
		members = append(append(members, next), children...)
	}
	return members
}

func TestRandomLayersEqualUmoci(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			var archives [][]byte
			for range 4 {
				archives = append(archives, imagefstest.EncodeLayer(t, generateLayer(random, "", 3, new(string))...))
			}
			compareWithUmoci(t, archives)
		})
	}
}
