package appconfig

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// IgnoreFileName is the file, in .gitignore syntax, that lists what a deploy does not upload.
const IgnoreFileName = ".cirrusignore"

// The default exclusions.
var (
	// The configuration files are omitted so that a changed setting keeps the snapshot.
	getMetadataPatterns = newLazyPatterns(".git .hg .svn .jj /" + IgnoreFileName + " /" + FileName)
	// *.pem and *.key are absent, because packages ship trust stores and public keys under such names.
	getCredentialPatterns = newLazyPatterns(`
		*.env !*.env/ .env .env.* .env-* .env~ !.env.example !.env.sample !.env.template .envrc .dev.vars
		.ssh id_rsa id_dsa id_ecdsa id_ed25519 .gnupg
		.aws .azure .kube **/.docker/config.json **/.config/gcloud **/.config/gh **/.config/cirrus
		.netrc .npmrc .pypirc .git-credentials .pgpass .my.cnf .vault-token
		.terraform *.tfstate *.tfstate.backup .*_history`)
)

func newLazyPatterns(fields string) func() []*ignorePattern {
	return sync.OnceValue(func() []*ignorePattern {
		patterns, _ := parseIgnorePatterns("", strings.Fields(fields)) // The callers pass valid constants.
		return patterns
	})
}

// Filter selects the paths of one upload. The zero value has only the default exclusions.
// It is not safe for concurrent use.
type Filter struct {
	// ExcludedCredentials lists the paths that only the default patterns for credentials have excluded.
	ExcludedCredentials []string

	patterns []*ignorePattern
}

// LoadIgnoreFile returns the filter for the app in directory.
func LoadIgnoreFile(directory string) (*Filter, error) {
	path := filepath.Join(directory, IgnoreFileName)
	text, err := readOptionalText(path)
	if err != nil {
		return nil, err
	}
	if slices.Contains(text, 0) || !utf8.Valid(text) {
		return nil, fmt.Errorf("%s is not UTF-8 text; save it as UTF-8", path)
	}
	patterns, err := parseIgnorePatterns(path, strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n"))
	return &Filter{patterns: patterns}, err
}

// parseIgnorePatterns refuses a malformed pattern. In git it matches nothing, which would upload the file.
func parseIgnorePatterns(source string, lines []string) (patterns []*ignorePattern, err error) {
	for index, line := range lines {
		pattern, err := parseIgnorePattern(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: pattern %.200q: %w", source, index+1, line, err)
		}
		if pattern != nil {
			patterns = append(patterns, pattern)
		}
	}
	return patterns, nil
}

// ShouldExclude is an artifact.ExcludeFunc. Only a negated pattern that spells out
// the name overrides a default exclusion, so "!*/" and "!src/**" upload no credentials.
func (f *Filter) ShouldExclude(path string, isDirectory bool) bool {
	widenedPath := widenBytes(path)
	findLastMatch := func(patterns []*ignorePattern, needsLiteralName bool) *ignorePattern {
		for _, pattern := range slices.Backward(patterns) {
			if (pattern.hasLiteralName || !needsLiteralName) && pattern.matchPath(widenedPath, isDirectory) {
				return pattern
			}
		}
		return nil
	}
	isExcludedBy := func(patterns []*ignorePattern) bool {
		match := findLastMatch(patterns, false)
		return match != nil && !match.isNegated
	}
	if isExcludedBy(f.patterns) {
		return true
	}
	isCredential := isExcludedBy(getCredentialPatterns())
	if !isCredential && !isExcludedBy(getMetadataPatterns()) {
		return false
	}
	if match := findLastMatch(f.patterns, true); match != nil && match.isNegated {
		return false
	}
	if isCredential {
		f.ExcludedCredentials = append(f.ExcludedCredentials, path)
	}
	return true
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
