package appconfig

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
)

func createFiles(t *testing.T, directory string, paths ...string) {
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), nil, 0o600))
	}
}

func listUploadedFiles(t *testing.T, directory string) (paths []string, filter *Filter) {
	filter, err := LoadIgnoreFile(directory)
	require.NoError(t, err)
	source, err := artifact.Scan(t.Context(), directory, filter.ShouldExclude)
	require.NoError(t, err)
	for _, entry := range source.Manifest.Entries {
		if entry.Type != artifact.TypeDirectory {
			paths = append(paths, entry.Path)
		}
	}
	return paths, filter
}

func TestDefaultExclusions(t *testing.T) {
	const files = ".env .env.example .git/hook.js .ssh/config.js a.pem b.pem src/.env.local src/main.js"
	for text, expected := range map[string]struct{ uploaded, reported string }{
		"":                   {".env.example a.pem b.pem src/main.js", ".env .ssh src/.env.local"},
		"*\n!*/\n!*.js":      {"src/main.js", ".ssh"},
		"[!a].pem\n.env*":    {"a.pem src/main.js", ".ssh"},
		"!*\n!.*\n!src/**":   {".env.example a.pem b.pem src/main.js", ".env .ssh src/.env.local"},
		"!/.env\n!.ssh/\n!*": {".env .env.example .ssh/config.js a.pem b.pem src/main.js", "src/.env.local"},
	} {
		directory := writeFile(t, IgnoreFileName, text)
		createFiles(t, directory, strings.Fields(files)...)
		uploaded, filter := listUploadedFiles(t, directory)
		require.Equal(t, strings.Fields(expected.uploaded), uploaded, text)
		require.Equal(t, strings.Fields(expected.reported), filter.ExcludedCredentials, text)
	}
}

func TestMalformedIgnorePatternNamesTheLine(t *testing.T) {
	for _, pattern := range []string{"key[.pem", `secrets\`, "[[:letter:]]"} {
		_, err := LoadIgnoreFile(writeFile(t, IgnoreFileName, "# comment\r\n"+pattern))
		require.ErrorContains(t, err, fmt.Sprintf(".cirrusignore:2: pattern %q", pattern))
	}
}

func drawElement(random *rand.Rand, elements ...string) string {
	return elements[random.IntN(len(elements))]
}

// drawPattern never puts "**" directly after a literal prefix, which git strips
// before it matches, so that it may differ from gitignore(5).
func drawPattern(random *rand.Rand) string {
	var elements []string
	for range 1 + random.IntN(5)/3 + random.IntN(5)/4 {
		element := drawElement(random, "a", "b", "ab", "*", "**", "***", "**b", "?**", "*.js", "a*")
		if random.IntN(2) == 0 {
			element = drawElement(random, "", "", "a", "*") + drawElement(random,
				"?", "??", "é", "[é]*", "[ab]", "[!a]", "[^a]", "[a-c]", "[c-a]", "[]a]", "[!]]", "[a-]", "[--0]", `[\]]`, `[A-\]]`, "[a-b-c]", "[[]",
				"[[:upper:]]", "[![:alpha:]]", "[[:punct:]b]", "[[:digit:]-a]", `\*`, `\!`, `\#`, `\[`, `\ `, `\\`, " ", "#", "!", "{a,b}", "A", ".",
			) + drawElement(random, "", "", "b", "*", ".js")
		}
		elements = append(elements, element)
	}
	return drawElement(random, "", "", "!") + drawElement(random, "", "", "", "/") + strings.Join(elements, "/") + drawElement(random, "", "", "", "/", " ", "\r")
}

func createRandomTree(t *testing.T, random *rand.Rand, directory string, depth int) (fileCount int) {
	names := []string{"a", "b", "ab", "c", "A", "a.js", "b.js", "é", "]", "[", "-", "*", "!", "#", "a ", " b", `a\`, "a\nb", "{a,b}"}
	for index, name := range names {
		switch isCommon := index < 3; {
		case isCommon && depth < 3 && random.IntN(3) == 0:
			fileCount += createRandomTree(t, random, filepath.Join(directory, name), depth+1)
		case isCommon || random.IntN(4) == 0:
			createFiles(t, directory, name)
			fileCount++
		}
	}
	return fileCount
}

func FuzzIgnoreFileAgreesWithGit(f *testing.F) {
	const caseCount = 500
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, repository := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		texts, fileCount := map[string]string{}, 0
		for index := range caseCount {
			name := fmt.Sprint("case", index)
			for range 1 + random.IntN(6) {
				texts[name] += drawPattern(random) + "\n"
			}
			fileCount += createRandomTree(t, random, filepath.Join(repository, name), 0)
			require.NoError(t, os.WriteFile(filepath.Join(repository, name, IgnoreFileName), []byte(texts[name]), 0o600))
		}
		runGit := func(arguments ...string) string {
			command := exec.Command("git", arguments...)
			command.Dir, command.Env = repository, []string{"GIT_CONFIG_NOSYSTEM=1"}
			output, err := command.Output()
			require.NoError(t, err)
			return string(output)
		}
		runGit("init")
		expected, includedCount := map[string][]string{}, 0
		for line := range strings.SplitSeq(runGit("ls-files", "-z", "--others", "--exclude-per-directory="+IgnoreFileName), "\x00") {
			if name, path, isFound := strings.Cut(line, "/"); isFound && path != IgnoreFileName {
				expected[name] = append(expected[name], path)
				includedCount++
			}
		}
		require.InDelta(t, 0.5, float64(includedCount)/float64(fileCount), 0.4, "the patterns must exercise both outcomes")
		for name, text := range texts {
			uploaded, _ := listUploadedFiles(t, filepath.Join(repository, name))
			require.ElementsMatch(t, expected[name], uploaded, "patterns %q", text)
		}
	})
}
