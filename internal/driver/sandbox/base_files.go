//go:build linux

package sandbox

import (
	"errors"
	"io/fs"
	"strings"

	"cirrus.example/cirrus/internal/driver/residency"
	"cirrus.example/cirrus/internal/driver/sandbox/artifactfs"
)

// FindBaseFile returns the file of the image's published base that has the absolute path, unless a private layer replaces it.
func (s *Sandbox) FindBaseFile(path string) (residency.BaseFile, bool) {
	root, reader := s.spec.Root.Image, s.pool.config.ImageReader
	name, isAbsolute := strings.CutPrefix(path, "/")
	if root == nil || root.BaseTree == "" || !isAbsolute {
		return residency.BaseFile{}, false
	}
	if _, err := reader.Lstat(root.Tree, name); !errors.Is(err, fs.ErrNotExist) {
		return residency.BaseFile{}, false
	}
	file, err := reader.Lstat(root.BaseTree, name)
	directory := artifactfs.Tree{Kind: artifactfs.BaseTree, Name: root.BaseTree}.FormatSubdirectoryName()
	return residency.BaseFile{Path: directory + path, Size: file.Size}, err == nil && file.Mode.IsRegular()
}

// NewBaseLoader returns the loader for the results of Sandbox.FindBaseFile, or nil if the pool serves no images.
func (p *Pool) NewBaseLoader() residency.BaseLoader {
	if p.artifacts == nil || p.HasFailed() {
		return nil
	}
	return p.artifacts.NewPageLoader()
}
