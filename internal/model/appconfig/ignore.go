package appconfig

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/format/gitignore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"cirrus.example/cirrus/internal/model/artifact"
)

// IgnoreFileName is the file, in .gitignore syntax, that lists what a deploy does not upload.
const IgnoreFileName = ".cirrusignore"

// defaultIgnorePatterns come first, so the ignore file can negate them. The
// configuration files are omitted so that a changed setting keeps the snapshot.
const defaultIgnorePatterns = ".git\n/" + IgnoreFileName + "\n/" + FileName + "\n"

// LoadIgnoreFile returns the filter for the app in directory.
func LoadIgnoreFile(directory string) (artifact.ExcludeFunc, error) {
	text, err := readOptionalText(filepath.Join(directory, IgnoreFileName))
	if err != nil {
		return nil, err
	}
	var patterns []gitignore.Pattern
	for line := range strings.FieldsFuncSeq(defaultIgnorePatterns+string(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
		if strings.TrimSpace(line) != "" && !strings.HasPrefix(line, "#") {
			patterns = append(patterns, gitignore.ParsePattern(line, nil))
		}
	}
	matcher := gitignore.NewMatcher(patterns)
	return func(path string, isDirectory bool) bool { return matcher.Match(strings.Split(path, "/"), isDirectory) }, nil
}

// readOptionalText returns the file as UTF-8, or nothing if it does not exist.
func readOptionalText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return text, err
}
