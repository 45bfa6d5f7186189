// Package realapps builds apps on real frameworks, with their usual commands and
// no adaptation to Cirrus, and verifies their responses. The compatibility suite
// and the real mix deploy them.
//
// An app reads $SECRET, the file data.txt and, optionally, $DATABASE_URL. It prints
// "shutdown complete" after SIGTERM. Its /probe route returns a cryptographic random
// value, an ordinary one, and the wall and monotonic clocks in milliseconds.
package realapps

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// App is the source directory of the same name in this package.
type App struct {
	Name    string
	Command []string
	// Routes are the paths that Service.Verify can check.
	Routes []string
	// buildScript runs in a copy of the source directory, with the original as $0.
	buildScript string
}

const installScript = "npm ci --no-audit --no-fund --prefer-offline"

// MixApps are the apps of the real mix. Each serves AllRoutes.
var MixApps = []App{
	{"express", []string{"node", "server.js"}, AllRoutes, installScript},
	{"nextjs", []string{"npm", "start"}, AllRoutes, installScript + "; NEXT_TELEMETRY_DISABLED=1 npm run build"},
	{"fastapi", []string{"sh", "-c", "uvicorn app:app --host 0.0.0.0 --port $PORT"}, AllRoutes, ""},
	{"django", []string{"python3", "-m", "gunicorn", "--workers", "2", "app:application"}, AllRoutes,
		`. "$0/../../../scripts/environment"; [ ! -d "$CIRRUS_TOOLS/gunicorn" ] || cp -r "$CIRRUS_TOOLS/gunicorn/lib/python3.11/site-packages/gunicorn" .`},
	{"java", []string{"java", "-cp", ".:*", "Server"}, AllRoutes,
		`for name in HikariCP postgresql slf4j-api slf4j-nop; do cp /usr/share/java/$name.jar .; done; javac -cp '*' Server.java`},
	{"go", []string{"./server"}, AllRoutes, `CGO_ENABLED=0 go build -C "$0" -o "$PWD/server"`},
}

// OtherApps use runtimes that Cirrus does not clone.
var OtherApps = []App{
	{"bun", []string{"./bun", "server.js"}, []string{"/query"}, installScript + "; mv node_modules/@oven/*/bin/bun .; rm -r node_modules"},
	{"rust", []string{"./server"}, []string{"/file"}, "cargo build --offline --quiet; mv target/debug/server .; rm -r target"},
	{"php", []string{"sh", "start.sh"}, []string{"/query", "/file"}, ""},
}

// Build copies the app from the checkout at repositoryRoot to outputDirectory, and builds it there.
func (a App) Build(ctx context.Context, repositoryRoot, outputDirectory string) error {
	return runScript(ctx, `tar -c -C "$0" --exclude=node_modules --exclude=.next . | tar -x --no-same-owner; `+a.buildScript,
		filepath.Join(repositoryRoot, "bench", "realapps", a.Name), outputDirectory)
}

// runScript creates outputDirectory and runs script in it, with the absolute form of sourceDirectory as $0.
func runScript(ctx context.Context, script, sourceDirectory, outputDirectory string) error {
	sourceDirectory, err := filepath.Abs(sourceDirectory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "sh", "-ec", script, sourceDirectory)
	command.Dir = outputDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", sourceDirectory, err, output)
	}
	return nil
}
