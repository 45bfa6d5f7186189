package artifact

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanKeepsRewritesOrRefusesLinks(t *testing.T) {
	const refused = ""
	for target, expected := range map[string]string{
		"../main.js":               "../main.js",
		"../shell":                 "../shell",
		"/usr/bin/env":             "/usr/bin/env",
		"/etc/passwd":              "/etc/passwd",
		"/etc/profile":             refused,
		"/tmp":                     "/tmp",
		"/tmp/created/at/run/time": "/tmp/created/at/run/time",
		"WORKSPACE/app/main.js":    "../main.js",
		"../../app/main.js":        "../main.js",
		"../../packages/ui":        refused,
		"WORKSPACE/packages/ui":    refused,
		"../self/../packages":      refused,
		"../..":                    refused,
	} {
		workspace := t.TempDir()
		directory := filepath.Join(workspace, "app")
		require.NoError(t, os.MkdirAll(filepath.Join(workspace, "packages/ui"), 0o700))
		require.NoError(t, os.MkdirAll(filepath.Join(directory, "node_modules"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "main.js"), nil, 0o600))
		for path, target := range map[string]string{"self": ".", "shell": "/bin/sh", "node_modules/ui": strings.Replace(target, "WORKSPACE", workspace, 1)} {
			require.NoError(t, os.Symlink(target, filepath.Join(directory, path)))
		}
		source, err := Scan(t.Context(), directory, nil)
		if expected == refused {
			require.ErrorContains(t, err, `symbolic link "node_modules/ui" points to`, target)
			_, err = Scan(t.Context(), directory, func(path string, _ bool) bool { return path == "node_modules/ui" })
			require.NoError(t, err, target)
		} else {
			require.NoError(t, err, target)
			require.Contains(t, source.Manifest.Entries, Entry{Path: "node_modules/ui", Type: TypeSymlink, Target: expected}, target)
		}
	}
}

func TestScanRefusesLinkToExcludedFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "config"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config/production"), nil, 0o600))
	require.NoError(t, os.Symlink("config/production", filepath.Join(directory, "settings")))
	scanWithout := func(excludedPaths ...string) error {
		_, err := Scan(t.Context(), directory, func(path string, _ bool) bool { return slices.Contains(excludedPaths, path) })
		return err
	}
	require.ErrorContains(t, scanWithout("config/production"), `symbolic link "settings" points to "config/production", which is excluded`)
	require.NoError(t, scanWithout("config/production", "settings"))
	require.NoError(t, scanWithout("config"))
}

func TestScanAcceptsTheOutputOfPnpmDeploy(t *testing.T) {
	for packageName, expected := range map[string]string{"web": "../../..", "@shop/web": "../../../.."} {
		directory, linkPath := t.TempDir(), "node_modules/.pnpm/node_modules/"+packageName
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, linkPath)), 0o700))
		require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(directory, linkPath)))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"name": "other"}`), 0o600))
		_, err := Scan(t.Context(), directory, nil)
		require.ErrorContains(t, err, "outside the upload")

		require.NoError(t, os.WriteFile(filepath.Join(directory, "package.json"), []byte(`{"name": "`+packageName+`"}`), 0o600))
		source, err := Scan(t.Context(), directory, nil)
		require.NoError(t, err)
		require.Contains(t, source.Manifest.Entries, Entry{Path: linkPath, Type: TypeSymlink, Target: expected})
	}
}

func importHeader(t *testing.T, header *tar.Header) error {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.WriteHeader(header))
	require.NoError(t, writer.Close())
	_, err := ImportTar(&archive, nil, func(string, []byte) error { return nil })
	return err
}

func TestImportTarRefusesExternalLinks(t *testing.T) {
	for target, isAccepted := range map[string]bool{"../main.js": true, "/usr/bin/python3": true, "/tmp/cache": true, "../../packages/ui": false, "/home/user/ui": false,
		"/etc/ssl/certs/ca-certificates.crt": true, "/etc/ssl": true, "/etc/ssl/private/site.key": false} {
		err := importHeader(t, &tar.Header{Name: "node_modules/ui", Typeflag: tar.TypeSymlink, Linkname: target})
		require.Equal(t, isAccepted, err == nil, "target %s: %v", target, err)
	}
}

func TestDeepDirectoryIsRefusedBeforeTheUpload(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	deepPath := strings.Repeat("a/", 2040)
	require.NoError(t, root.MkdirAll(deepPath, 0o700))
	_, err = Scan(t.Context(), root.Name(), nil)
	require.ErrorContains(t, err, "above the maximum of 3071 bytes")
	require.ErrorContains(t, importHeader(t, &tar.Header{Name: deepPath, Typeflag: tar.TypeDir}), "4079 bytes in 2040 levels")
}

func TestLinkTargetThatIsNotUTF8IsRefused(t *testing.T) {
	const target, expected = "caf\xe9", `symlink "link" has the target "caf\xe9", which is not UTF-8`
	require.ErrorContains(t, importHeader(t, &tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: target}), expected)

	directory := t.TempDir()
	require.NoError(t, os.Symlink(target, filepath.Join(directory, "link")))
	_, err := Scan(t.Context(), directory, nil)
	require.ErrorContains(t, err, expected)
}
