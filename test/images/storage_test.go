package images

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/test/harness"
)

func TestHostKeepsOneCopyOfEachLayerUntilItIsUnused(t *testing.T) {
	cluster := startCluster(t, "--host-arg=--garbage-delay=5s")
	python := saveImage(t, "python")
	cluster.RunCommand(t, "base", "add", "debian", saveImage(t, "base"))
	require.Contains(t, cluster.RunCommand(t, "base", "list"), "base.tar@sha256:")
	for _, project := range []string{"first", "second"} {
		cluster.RunCommand(t, "project", "set", project)
		cluster.RunCommand(t, "deploy", "python", "--project", project, "--image", python)
	}
	cluster.RunCommand(t, "deploy", "nginx", "--project", "first", "--image", saveImage(t, "nginx"))
	countFiles := func(patterns ...string) (counts []int) {
		for _, pattern := range patterns {
			counts = append(counts, len(listHostFiles(t, cluster, pattern)))
		}
		return counts
	}
	// Each image has a manifest and a private layer.
	require.Equal(t, []int{1, 1, 4, 2}, countFiles("artifacts/_bases.*", "trees-v1/_bases.*", "artifacts/first.*", "artifacts/second.*"))

	cluster.RunCommand(t, "base", "remove", "debian")
	for _, service := range []string{"python", "nginx"} {
		cluster.RunCommand(t, "delete", service, "--project", "first")
	}
	harness.WaitUntil(t, "the host has no file of the first project", func() bool { return countFiles("*/first.*")[0] == 0 })
	require.Equal(t, []int{1, 1, 2}, countFiles("artifacts/_bases.*", "trees-v1/_bases.*", "artifacts/second.*"))
	require.Equal(t, "image", getPythonStatus(t, cluster, "python.second").Greeting)
	cluster.RunCommand(t, "delete", "python", "--project", "second")
	harness.WaitUntil(t, "the host has no file of the base", func() bool { return countFiles("*/_bases.*")[0] == 0 })
}

func TestChangedLayerSharesItsOtherBlobsWithThePreviousOne(t *testing.T) {
	cluster := startCluster(t)
	image, directory, content := saveImage(t, "static"), t.TempDir(), strings.Repeat("unchanged", 1<<18)
	writeFile(t, directory+"/library", content)
	for _, version := range []string{"first", "second"} {
		writeFile(t, directory+"/version", version)
		cluster.RunCommand(t, "deploy", "web", directory, "--image", image)
	}
	paths := listHostFiles(t, cluster, "artifacts/*/"+artifact.ComputeDigest([]byte(content)))
	require.Len(t, paths, 2)
	first, firstError := os.Stat(paths[0])
	second, secondError := os.Stat(paths[1])
	require.NoError(t, errors.Join(firstError, secondError))
	require.True(t, os.SameFile(first, second))
}

func TestCorruptFilesOfAnImageAreRepaired(t *testing.T) {
	cluster := startCluster(t)
	cluster.RunCommand(t, "base", "add", "debian", saveImage(t, "base"))
	cluster.RunCommand(t, "deploy", "web", "--image", saveImage(t, "python"), "--suspend", "never")
	expected := getPythonStatus(t, cluster, "web").Identity
	for _, pattern := range []string{"artifacts/*/*", "trees-v1/*[0-9a-f]", "*-v[12]/*.*"} {
		paths := listHostFiles(t, cluster, pattern)
		require.NotEmpty(t, paths)
		cluster.Stop(syscall.SIGINT)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for offset := len(content) - 1; offset >= 0; offset -= 4096 {
				content[offset] ^= 1
			}
			require.NoError(t, os.WriteFile(path, content, 0))
		}
		cluster.Start()
		require.Equal(t, expected, getPythonStatus(t, cluster, "web").Identity, pattern)
	}
}
