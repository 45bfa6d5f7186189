//go:build linux

package process

import (
	"archive/tar"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/preload"
)

// CPython finds its preload through files, because start scripts read PYTHONPATH
// and pip writes to PYTHONUSERBASE. A process that has not loaded it is not cloned.
const (
	pythonDirectory  = "/etc/cirrus/python"
	pythonModuleName = "cirrus_entropy_tracker"
	// pythonImportLine is valid in a module and in a .pth file.
	pythonImportLine = `import sys; sys.path.insert(0, "` + pythonDirectory + `"); __import__("` + pythonModuleName + `"); sys.path.remove("` + pythonDirectory + `")` + "\n"
	// pythonPathFileName sorts before the .pth files of packages, which may draw random values.
	pythonPathFileName    = "00-cirrus.pth"
	maxSiteDirectoryCount = 64
)

func addPythonFiles(files map[string][]byte) {
	files[pythonDirectory+"/"+pythonModuleName+".py"] = preload.PythonTracker
}

// listSiteCustomizeSuffixes returns, by path, the text that adds the preload to the sandboxes'
// copies of the module that the interpreters of Debian and its derivatives load from /etc.
func listSiteCustomizeSuffixes() map[string]string {
	suffixes := map[string]string{}
	names, _ := filepath.Glob("/etc/python3.*/sitecustomize.py") // The pattern is valid.
	for _, name := range names {
		suffixes[name] = "\n" + pythonImportLine
		if target, err := filepath.EvalSymlinks(name); err == nil {
			suffixes[target] = suffixes[name]
		}
	}
	return suffixes
}

// createPythonPreloadLayer returns a layer with a .pth file for each virtual
// environment and interpreter in artifactDirectory, or nil if there is none.
func (s *layerStore) createPythonPreloadLayer(artifactDirectory string) (*extractedLayer, error) {
	artifact := os.DirFS(artifactDirectory)
	var siteDirectories, directories []string
	// An interpreter whose directory is unreadable or beyond the limit gets no preload.
	_ = fs.WalkDir(artifact, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !entry.IsDir() || !fs.ValidPath(name):
		case len(siteDirectories) == maxSiteDirectoryCount:
			return fs.SkipAll
		case entry.Name() == "node_modules":
			return fs.SkipDir
		case entry.Name() == "site-packages" && strings.HasPrefix(path.Base(path.Dir(name)), "python3"):
			siteDirectories = append(siteDirectories, name)
			for ; name != "."; name = path.Dir(name) {
				directories = append(directories, name)
			}
			return fs.SkipDir
		}
		return nil
	})
	if len(siteDirectories) == 0 {
		return nil, nil
	}

	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	slices.Sort(directories)
	for _, name := range slices.Compact(directories) {
		info, err := fs.Stat(artifact, name) // A merged directory has the attributes of its uppermost layer.
		if err == nil {
			err = archive.WriteHeader(&tar.Header{
				Typeflag: tar.TypeDir, Name: name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime(), AccessTime: info.ModTime(), Format: tar.FormatPAX,
			})
		}
		if err != nil {
			return nil, err
		}
	}
	for _, name := range siteDirectories {
		headerError := archive.WriteHeader(&tar.Header{
			Typeflag: tar.TypeReg, Name: path.Join(name, pythonPathFileName), Mode: 0o644, Size: int64(len(pythonImportLine)),
		})
		if _, err := archive.Write([]byte(pythonImportLine)); headerError != nil || err != nil {
			return nil, errors.Join(headerError, err)
		}
	}
	return s.extractToDisk(&buffer)
}
