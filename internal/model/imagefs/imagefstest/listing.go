package imagefstest

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/imagefs"
)

// ListRoot returns, by path, the files that an overlay of root's trees has. The root itself is ".".
func ListRoot(t testing.TB, reader imagefs.Reader, root *imagefs.Root) map[string]imagefs.File {
	files := map[string]imagefs.File{}
	var visit func(name string, trees []string)
	visit = func(name string, trees []string) {
		var directoryTrees []string
		for index, tree := range trees {
			file, err := reader.Lstat(tree, name)
			require.NoError(t, err)
			if index == 0 && !file.IsWhiteout() {
				files[name] = file
			}
			if !file.Mode.IsDir() {
				break
			}
			directoryTrees = append(directoryTrees, tree)
		}
		treesByChild := map[string][]string{}
		for _, tree := range directoryTrees {
			children, err := reader.ReadDir(tree, name)
			require.NoError(t, err)
			for _, child := range children {
				treesByChild[child.Name] = append(treesByChild[child.Name], tree)
			}
		}
		for child, childTrees := range treesByChild {
			visit(path.Join(name, child), childTrees)
		}
	}
	if root.BaseTree == "" {
		visit(".", []string{root.Tree})
	} else {
		visit(".", []string{root.Tree, root.BaseTree})
	}
	return files
}

// ReadFile returns the content of a regular file from ListRoot.
func ReadFile(t testing.TB, reader imagefs.Reader, file imagefs.File) []byte {
	content := make([]byte, file.Size)
	require.NoError(t, reader.ReadAt(file.Content, content, 0))
	return content
}
