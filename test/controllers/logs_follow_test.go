package controllers_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestFollowedLogsKeepTheTailAndNameAStoppedHost(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host := site.joinNode(pki.RoleHost, "host-0")
	deployWithOutput := func(script string) {
		site.runCommand("deploy", "web", harness.BuildTestApp(t), harness.CloneFlag, "--", "/bin/sh", "-c", script+"; exec ./testapp")
	}
	deployWithOutput("seq 5")
	host.stopProcess(syscall.SIGINT)
	stopTime := time.Now()
	harness.WaitUntil(t, "the Date header follows the last line", func() bool { return time.Now().Unix() > stopTime.Unix() })

	expectedCounts := map[string]int{"0": 0, "3": 3}
	waitForOutput := func(tail, text string, count int) (output string) {
		harness.WaitUntil(t, "--tail "+tail+" prints "+text, func() bool {
			content, _ := os.ReadFile(filepath.Join(site.directory, tail+".log"))
			output = string(content)
			return strings.Count(output, text) >= count
		})
		return output
	}
	const warning = "did not answer: host-0"
	for tail := range expectedCounts {
		startLogged(t, site.newCommand("logs", "web", "--follow", "--tail", tail), filepath.Join(site.directory, tail+".log"))
		waitForOutput(tail, warning, 1)
	}
	host.startProcess()
	host.waitUntilReady()
	deployWithOutput("echo later-line")
	for tail, expected := range expectedCounts {
		output := waitForOutput(tail, "later-line", 1)
		require.Equal(t, expected, countLinesUntil(output, stopTime), "--tail %s: %s", tail, output)
	}
	host.stopProcess(syscall.SIGINT)
	waitForOutput("0", warning, 2)
}

func TestResumedLogsKeepATailThatNoHostAnswered(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host, outputPath := site.joinNode(pki.RoleHost, "host-0"), filepath.Join(site.directory, "follower.log")
	deployWithOutput := func(script string) {
		site.runCommand("deploy", "web", harness.BuildTestApp(t), harness.CloneFlag, "--", "/bin/sh", "-c", script+"; exec ./testapp")
	}
	waitForOutput := func(text string) {
		harness.WaitUntil(t, "the follower prints "+text, func() bool { return strings.Contains(readFile(t, outputPath), text) })
	}
	deployWithOutput("seq -f earlier-line-%g 20")
	host.stopProcess(syscall.SIGINT)
	stopTime := time.Now()
	harness.WaitUntil(t, "the Date header follows the last line", func() bool { return time.Now().Unix() > stopTime.Unix() })
	follower := site.newCommand("logs", "web", "--follow", "--tail", "10")
	startLogged(t, follower, outputPath)
	waitForOutput("did not answer: host-0")

	site.controllers[0].stopProcess(syscall.SIGTERM)
	startMachines(site.controllers[0], host)
	host.waitUntilReady()
	deployWithOutput("seq -f later-line-%g 20")
	waitForOutput("later-line-20")
	output := readFile(t, outputPath)
	require.Contains(t, output, "later-line-1\n")
	require.Equal(t, 10, countLinesUntil(output, stopTime), output)
}

// countLinesUntil returns the number of lines in output whose timestamp is not after limit.
func countLinesUntil(output string, limit time.Time) (count int) {
	for line := range strings.Lines(output) {
		lineTime, err := time.ParseInLocation(time.DateTime, line[:min(len(line), len(time.DateTime))], time.Local)
		if err == nil && !lineTime.After(limit) {
			count++
		}
	}
	return count
}
