package controllers_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
)

func TestBackupOmitsAndNamesRevisionWithLostFiles(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleHost, "host-0")
	site.runCommand("project", "set", "team")
	site.deployTestApp("intact", "--project", "team")
	site.deployTestApp("lost")
	restoreCommand := site.createBackup()
	earlier := readFile(t, restoreCommand[1])
	paths, err := filepath.Glob(filepath.Join(site.controllers[0].dataDir, "blobs-v1/default/*"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte("corrupt"), 0o600))

	for range 2 {
		output, err := site.newCommand(append([]string{"backup"}, restoreCommand[1:]...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, `lacks the files of \S*lost\S* r1`, string(output))
		require.True(t, earlier == readFile(t, restoreCommand[1]+".before-loss"))
	}
	site.createFirstController("restored-0", restoreCommand...)
	site.joinNode(pki.RoleHost, "host-1")
	site.joinNode(pki.RoleRouter, "router-0").requireRevision("intact.team", "r1")
}
