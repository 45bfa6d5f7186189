package appconfig

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sampleFile = `name = "shop"
command = ["node", "server.js"]

idle_timeout = "5s"
max_concurrency = 20
memory = "1GiB"
cpu = 0.5
warmup = ["/", "/render 5"]

[env]
MODE = "a=b"
WORKERS = 2
`

func writeFile(t *testing.T, name, content string) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	return directory
}

func saveAsWindows(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }

func TestFileSetsTheRequest(t *testing.T) {
	for _, content := range []string{sampleFile, saveAsWindows(sampleFile)} {
		file, err := LoadFile(writeFile(t, FileName, content))
		require.NoError(t, err)
		request, settings := file.Request, file.Request.GetSettings()
		require.Equal(t, "shop", request.GetService())
		require.Equal(t, []string{"node", "server.js"}, request.GetCommand())
		require.Equal(t, map[string]string{"MODE": "a=b", "WORKERS": "2"}, request.GetEnv())
		require.Equal(t, 5*time.Second, settings.GetIdleTimeout().AsDuration())
		require.EqualValues(t, 20, settings.GetMaxConcurrency())
		require.EqualValues(t, 1<<30, settings.GetMemoryBytes())
		require.EqualValues(t, 500, settings.GetCpuMillicores())
		require.Nil(t, settings.InstanceConcurrency, "an absent key must keep the previous revision's value")
		warmup := settings.GetWarmup().GetRequests()[1]
		require.Equal(t, []any{"/render", int32(5)}, []any{warmup.GetPath(), warmup.GetCount()})
		require.Contains(t, file.Locate("idle_timeout 5s is too short"), "cirrus.toml:4: ")
	}
}

func TestFileErrorsNameTheLine(t *testing.T) {
	for content, expected := range map[string]string{
		"\nidle_timeuot = \"5s\"":          "cirrus.toml:2: idle_timeuot: unknown key",
		"name = \"a\"\n\n[settings]\nx=1":  "cirrus.toml:3: settings: unknown key",
		"\n\nidle_timeout = 30":            `cirrus.toml:3: idle_timeout: "30" is not a duration`,
		"memory = \"1,5GB\"":               `cirrus.toml:1: memory: "1,5GB" is not a size`,
		"deadline = [\"1s\"]":              "cirrus.toml:1: deadline: expected a quoted string",
		"command = \"node server.js\"":     "cirrus.toml:1: command: expected an array",
		"name = \"Shop\"":                  `cirrus.toml:1: name: service name "Shop"`,
		"name = \"a\"\nmemory = 1GiB":      "cirrus.toml:2: ",
		"[env]\nVERSION = 1.10":            "cirrus.toml:1: env: VERSION: expected a quoted string",
		"[env]\nA = 1\ndeadline = \"10s\"": "cirrus.toml:1: env: the setting deadline is inside this table",
		strings.Repeat("#", maxFileSize+1): "above the maximum",
	} {
		_, err := LoadFile(writeFile(t, FileName, content))
		require.ErrorContains(t, err, expected)
	}
}

func TestSecretErrorDoesNotRepeatTheArgument(t *testing.T) {
	err := addSecret(&request{}, "value-typed-without-a-key")
	require.Error(t, err)
	require.NotContains(t, err.Error(), "value-typed")
}

func TestIgnoreFile(t *testing.T) {
	filter, err := LoadIgnoreFile(writeFile(t, IgnoreFileName, saveAsWindows("*.log\n\n# comment\n!keep.log\ncache/\n/top\n")))
	require.NoError(t, err)
	for path, expected := range map[string]bool{
		"a.log": true, "sub/a.log": true, "keep.log": false, "top": true, "sub/top": false,
		"cache": false, ".git": true, FileName: true, "sub/" + FileName: false, "server.js": false,
	} {
		require.Equal(t, expected, filter.ShouldExclude(path, false), path)
	}
	require.True(t, filter.ShouldExclude("sub/cache", true))
}

func FuzzParse(f *testing.F) {
	f.Add(sampleFile)
	f.Fuzz(func(t *testing.T, content string) {
		file := &File{Request: &request{}, path: FileName}
		if err := file.parse([]byte(content)); err != nil {
			require.True(t, strings.HasPrefix(err.Error(), FileName), err)
			require.False(t, strings.HasPrefix(err.Error(), FileName+":0:"), err)
		}
	})
}
