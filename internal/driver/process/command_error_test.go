//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestCommandThatCannotStartNamesItsOwnCause(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "renewal", `
		mkdir -p .venv/bin; ln -s /usr/bin/python3 .venv/bin/python3
		printf '#!/home/user/shop/.venv/bin/python3\n' > .venv/bin/serve
		printf '#! /opt/ruby/bin/ruby -w\n' > other; printf '#!/bin/sh\r\n' > crlf; printf '\357\273\277#!/bin/sh\n' > bom; echo text > text
		echo 'int main() {}' | gcc -x c -Wl,--dynamic-linker=/lib/ld-other.so.1 -o linked -
		chmod +x .venv/bin/serve other crlf bom text`)
	const venvCause = `its first line names the interpreter "/home/user/shop/.venv/bin/python3", which instances lack; ` +
		`start it as "./.venv/bin/python3 .venv/bin/serve"`
	for command, expectedCause := range map[string]string{
		"./.venv/bin/serve":    venvCause,
		"/app/.venv/bin/serve": venvCause,
		"serve":                venvCause,
		"./other":              `its first line names the interpreter "/opt/ruby/bin/ruby", which instances lack; start the command with`,
		"./crlf":               "its first line ends with a carriage return",
		"./bom":                "it starts with a byte order mark",
		"./linked":             `it needs the dynamic loader "/lib/ld-other.so.1"`,
		"./text":               "it is neither a linux/amd64 executable nor a script",
		"other":                "it is not in PATH, and a file in the app's directory needs the prefix ./",
		"./missing":            "it, or an interpreter that it needs, does not exist",
	} {
		spec := driver.BuildSpec{ArtifactDirectory: directory, Command: []string{command}, Environment: []string{"PATH=/app/.venv/bin:/usr/bin"}}
		var failure *driver.BuildError
		require.ErrorAs(t, d.BuildSnapshot(t.Context(), completeSpec(t, spec)), &failure, command)
		require.ErrorContains(t, failure.Cause, `"`+command+`": `+expectedCause)
	}
}
