package controllers_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// saveLogin runs cirrus login in a new home directory, and returns a function that runs further commands there.
func saveLogin(t *testing.T, token string, loginArguments ...string) (tryCommand func(arguments ...string) error, home string) {
	home = t.TempDir()
	tryCommand = func(arguments ...string) error {
		command := exec.Command(harness.BuildProgram(t, "cmd/cirrus"), arguments...)
		command.Env, command.Stdin = []string{"HOME=" + home}, strings.NewReader(token)
		_, err := harness.CaptureOutput(command)
		return err
	}
	require.NoError(t, tryCommand(append([]string{"login"}, loginArguments...)...))
	return tryCommand, home
}

func TestSavedLoginLearnsOtherControllers(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	first, authorityPath := site.controllers[0], filepath.Join(site.directory, "authorities.crt")
	require.NoError(t, os.WriteFile(authorityPath, []byte(site.apiCertificates+readFile(t, pki.AuthorityCertificatePath(first.dataDir))), 0o600))
	tryCommand, home := saveLogin(t, site.adminToken, site.listAPIURLs()[0], "--ca-file", authorityPath)

	site.controllerArguments = []string{"--api-listen=:0", "--api-certificate=", "--api-key="}
	for _, name := range []string{"controller-1", "controller-2"} {
		joined := site.joinNode(pki.RoleController, name)
		harness.WaitUntil(t, "the login has the URL of "+name, func() bool {
			return tryCommand("projects") == nil && strings.Contains(readFile(t, filepath.Join(home, ".config/cirrus/login.json")), joined.ip+":")
		})
	}
	first.stopProcess(syscall.SIGKILL)
	require.NoError(t, tryCommand("projects"))
}

func TestLocalAPIURLSurvivesFailureOfController(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 3, Routers: 1, Hosts: 1, Arguments: []string{"--restart=false"}})
	file := cluster.ReadClusterFile()
	tryCommand, _ := saveLogin(t, file.Token, file.APIURL)
	cluster.SignalNode("controller-0", syscall.SIGKILL)
	harness.WaitUntil(t, "api_url answers", func() bool { return tryCommand("projects") == nil })

	require.ErrorContains(t, tryCommand("node", "remove", "host-0"), `no host other than "host-0" is in service`)
	require.Contains(t, cluster.RunCommand(t, "node", "drain", "host-0", "--json"), "no service can answer")
}
