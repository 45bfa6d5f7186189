//go:build linux

package process

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// connectionLimitProperty makes a Node server refuse connections above a count that includes idle ones.
	connectionLimitProperty = "maxConnections"
	maxScannedScriptBytes   = 32 << 20
)

var (
	nodeExecutablePath = regexp.MustCompile(`/node(js)?$`)
	nodeScriptPath     = regexp.MustCompile(`\.[cm]?[jt]sx?$`)
	uvicornCommand     = regexp.MustCompile(`^[^\x00]*python[0-9.]*t?\x00(-[A-Za-z]+\x00)*(-m\x00|[^\x00]*/)uvicorn\x00`)
)

// detectEventLoop reports whether each process with a socket runs uvicorn's command without a limit, or Node
// without connectionLimitProperty in its command line. Node also needs mayLimitConnections. It misses a renamed executable.
// In other servers, an idle connection may occupy a worker.
func (i *instance) detectEventLoop() (isEligible, hasNode bool) {
	visitProcesses(i.sandbox, func(process appProcess) bool {
		if !process.hasSocket() {
			return true
		}
		executablePath, _ := os.Readlink(procfs.FormatPath(process.pid, "exe")) // Both fail if the process has ended.
		command, _ := procfs.ReadText(process.pid, "cmdline")
		if nodeExecutablePath.MatchString(executablePath) {
			hasNode, isEligible = true, !strings.Contains(command, connectionLimitProperty)
		} else {
			isEligible = process.isUnlimitedUvicorn(command)
		}
		return isEligible
	})
	return isEligible, hasNode
}

func (p appProcess) isUnlimitedUvicorn(command string) bool {
	if !uvicornCommand.MatchString(command) || strings.Contains(command, "--limit-concurrency") {
		return false
	}
	environment, err := procfs.ReadText(p.pid, "environ")
	return err == nil && !strings.Contains(environment, "UVICORN_LIMIT_CONCURRENCY=")
}

// mayLimitConnections reports whether a script in artifact contains connectionLimitProperty or cannot be scanned.
func mayLimitConnections(ctx context.Context, artifact fs.FS) (isFound bool) {
	err := fs.WalkDir(artifact, ".", func(path string, entry fs.DirEntry, err error) error {
		if err = errors.Join(err, ctx.Err()); err != nil || !entry.Type().IsRegular() || !nodeScriptPath.MatchString(path) || strings.HasSuffix(path, ".d.ts") {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if info.Size() <= maxScannedScriptBytes {
			if content, err := fs.ReadFile(artifact, path); err != nil || !bytes.Contains(content, []byte(connectionLimitProperty)) {
				return err
			}
		}
		isFound = true
		return fs.SkipAll
	})
	return isFound || err != nil
}

// HasEventLoop implements driver.Inspector.
func (i *instance) HasEventLoop() bool { return i.snapshot.manifest.HasEventLoop }
