package artifact

import (
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/model/systemfiles"
)

// writableDirectories exist in an instance, but have none of the files of the machine that deploys.
var writableDirectories = []string{"/app", "/tmp"}

func isWithinAny(target string, directories []string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return strings.HasPrefix(path.Clean(target)+"/", directory+"/") })
}

// hasLocalTarget reports whether the text of a symbolic link's target stays within the artifact.
func (e Entry) hasLocalTarget() bool {
	return !path.IsAbs(e.Target) && !filepath.IsAbs(e.Target) && !strings.HasPrefix(path.Join(path.Dir(e.Path), e.Target)+"/", "../")
}

func newExternalLinkError(link Entry) error {
	return fmt.Errorf("symbolic link %.200q points to %.200q, which is outside the upload and would be missing in an instance; "+
		"replace the link with a copy or exclude it (in a pnpm workspace, deploy the directory that `pnpm deploy` writes)", link.Path, link.Target)
}

// checkArchivedLink refuses a symbolic link whose target cannot exist in an instance.
func checkArchivedLink(link Entry) error {
	if link.hasLocalTarget() || systemfiles.IsSupplied(link.Target) || isWithinAny(link.Target, writableDirectories) {
		return nil
	}
	return newExternalLinkError(link)
}

// resolveLinkTarget returns a target with which link reaches the same file in an instance,
// or an error if there is none. rootDirectory is absolute and has no symbolic link in its path.
func resolveLinkTarget(rootDirectory string, link Entry) (string, error) {
	linkPath := filepath.Join(rootDirectory, filepath.FromSlash(link.Path))
	_, statError := os.Stat(linkPath)
	// A dangling link loses nothing. Its target may be a path that only an instance has.
	if isDangling := statError != nil; isDangling || slices.Contains(writableDirectories, path.Clean(link.Target)) {
		return link.Target, nil
	}
	destination, err := followOneLink(linkPath, filepath.FromSlash(link.Target))
	if err != nil {
		return "", err
	}
	pathInRoot, err := filepath.Rel(rootDirectory, destination)
	switch isUploaded := err == nil && filepath.IsLocal(pathInRoot); {
	case isUploaded && !link.hasLocalTarget():
		target, err := filepath.Rel(filepath.Dir(linkPath), destination)
		return filepath.ToSlash(target), err
	case isUploaded, systemfiles.IsSupplied(link.Target), link.hasLocalTarget() && systemfiles.IsSupplied(destination):
		return link.Target, nil
	case isLinkToOwnPackage(rootDirectory, link):
		return path.Clean(strings.Repeat("../", strings.Count(link.Path, "/"))), nil
	}
	return "", newExternalLinkError(link)
}

// checkExcludedTargets refuses a link to a file that only its own exclusion keeps out of the upload. A link into an
// excluded directory is accepted: workspaces link their omitted packages, and apps create such directories at run time.
func checkExcludedTargets(rootDirectory string, entries []Entry, excludedFiles map[string]bool) error {
	for _, link := range entries {
		if link.Type != TypeSymlink || len(excludedFiles) == 0 {
			continue
		}
		destination, err := followOneLink(filepath.Join(rootDirectory, filepath.FromSlash(link.Path)), filepath.FromSlash(link.Target))
		if err == nil && excludedFiles[destination] {
			return fmt.Errorf("symbolic link %.200q points to %.200q, which is excluded from the upload and would be missing in an instance; "+
				"exclude the link too, or include the file (see .cirrusignore)", link.Path, link.Target)
		}
	}
	return nil
}

// isLinkToOwnPackage recognizes the link that `pnpm deploy` leaves from its output to the package's source directory.
func isLinkToOwnPackage(rootDirectory string, link Entry) bool {
	var metadata struct{ Name string }
	content, err := os.ReadFile(filepath.Join(rootDirectory, "package.json"))
	return err == nil && json.Unmarshal(content, &metadata) == nil && link.Path == "node_modules/.pnpm/node_modules/"+metadata.Name
}

// followOneLink resolves target except for its last element, which is checked by itself if it is another link.
func followOneLink(linkPath, target string) (string, error) {
	if !filepath.IsAbs(target) {
		// filepath.Join would cancel a ".." against an element that is a symbolic link.
		target = filepath.Dir(linkPath) + string(filepath.Separator) + target
	}
	parent, name := filepath.Split(target)
	parent, err := filepath.EvalSymlinks(parent)
	return filepath.Join(parent, name), err
}
