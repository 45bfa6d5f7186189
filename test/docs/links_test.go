// Package docs_test checks the repository's Markdown files, and references to them in Go sources.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")
	// generatedDirectories can contain Markdown files that are not the repository's own.
	generatedDirectories = []string{".git", ".next", "dist", "node_modules"}

	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	referencePattern   = regexp.MustCompile(`\bdocs/[\w/-]+\.md(#[\w-]+)?`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestRelativeLinksResolve(t *testing.T) {
	pageCount := 0
	require.NoError(t, fs.WalkDir(repository, ".", func(pagePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && slices.Contains(generatedDirectories, entry.Name()) {
			return fs.SkipDir
		}
		if path.Ext(pagePath) == ".md" {
			pageCount++
			assert.Empty(t, findBrokenLinks(t, repository, pagePath), "broken links in %s", pagePath)
		}
		if path.Ext(pagePath) == ".go" {
			assert.Empty(t, findBrokenReferences(t, repository, pagePath), "broken references in %s", pagePath)
		}
		return nil
	}))
	assert.Positive(t, pageCount)
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"guide/page.md": {Data: []byte("# Title\n[a](#title) [b](../other.md#1-cirrustoml) [c](https://example.com) `[d](code.md)`\n" +
			"[e](other.md) [f](#absent) [g](../other.md#comment)\n")},
		"other.md": {Data: []byte("## 1. `cirrus.toml`\n```sh\n# comment\n```\n")},
	}
	assert.Equal(t, []string{"other.md", "#absent", "../other.md#comment"}, findBrokenLinks(t, files, "guide/page.md"))
}

func TestBrokenReferencesAreFound(t *testing.T) {
	const prefix = "docs/" // A complete path would be a broken reference of this file.
	files := fstest.MapFS{
		"main.go":          {Data: []byte("// See " + prefix + "page.md#title, " + prefix + "page.md#absent and " + prefix + "absent.md.")},
		prefix + "page.md": {Data: []byte("# Title\n")},
	}
	assert.Equal(t, []string{prefix + "page.md#absent", prefix + "absent.md"}, findBrokenReferences(t, files, "main.go"))
}

// findBrokenLinks returns the relative links of a page whose file or anchor does not exist.
func findBrokenLinks(t *testing.T, files fs.FS, pagePath string) []string {
	var brokenLinks []string
	text := codeSpanPattern.ReplaceAllString(readWithoutCodeBlocks(t, files, pagePath), "")
	for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
		link := match[1]
		if strings.Contains(link, "://") {
			continue
		}
		relativePath, anchor, _ := strings.Cut(link, "#")
		targetPath := pagePath
		if relativePath != "" {
			targetPath = path.Join(path.Dir(pagePath), relativePath)
		}
		if !hasTarget(t, files, targetPath, anchor) {
			brokenLinks = append(brokenLinks, link)
		}
	}
	return brokenLinks
}

// findBrokenReferences returns the paths of manual pages in a source file whose file or anchor does not exist.
func findBrokenReferences(t *testing.T, files fs.FS, sourcePath string) []string {
	source, err := fs.ReadFile(files, sourcePath)
	require.NoError(t, err)
	return slices.DeleteFunc(referencePattern.FindAllString(string(source), -1), func(reference string) bool {
		targetPath, anchor, _ := strings.Cut(reference, "#")
		return hasTarget(t, files, targetPath, anchor)
	})
}

// hasTarget reports whether targetPath exists and, unless anchor is empty, has that anchor.
func hasTarget(t *testing.T, files fs.FS, targetPath, anchor string) bool {
	_, err := fs.Stat(files, targetPath)
	return err == nil && (anchor == "" || slices.Contains(listAnchors(t, files, targetPath), anchor))
}

// listAnchors derives an anchor from each heading of a page, as GitHub does.
func listAnchors(t *testing.T, files fs.FS, pagePath string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(readWithoutCodeBlocks(t, files, pagePath), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func readWithoutCodeBlocks(t *testing.T, files fs.FS, pagePath string) string {
	content, err := fs.ReadFile(files, pagePath)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}
