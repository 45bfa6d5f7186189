package controllers_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
)

func listBlobs(t *testing.T, site *installation, projectPattern string) []string {
	paths, err := filepath.Glob(filepath.Join(site.controllers[0].dataDir, "blobs-v1", projectPattern, "[0-9a-f]*"))
	require.NoError(t, err)
	return paths
}

func TestBackupOmitsAndNamesRevisionWithLostFiles(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleHost, "host-0")
	site.runCommand("project", "set", "team")
	site.deployTestApp("intact", "--project", "team")
	site.deployTestApp("lost")
	restoreCommand := site.createBackup()
	earlier := readFile(t, restoreCommand[1])
	firstPaths := listBlobs(t, site, "*")
	require.NoError(t, os.WriteFile(listBlobs(t, site, "default")[0], []byte("corrupt"), 0o600))

	for range 2 {
		output, err := site.newCommand(append([]string{"backup"}, restoreCommand[1:]...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, `lacks the files of \S*lost\S* r1`, string(output))
		require.True(t, earlier == readFile(t, restoreCommand[1]+".before-loss"))
	}
	require.NoFileExists(t, restoreCommand[1]+".before-loss-2")

	site.runCommand("project", "set", "later")
	site.deployTestApp("lost", "--project", "later")
	site.createBackup()
	earlier = readFile(t, restoreCommand[1])
	for _, path := range listBlobs(t, site, "*") {
		if !slices.Contains(firstPaths, path) {
			require.NoError(t, os.WriteFile(path, []byte("corrupt"), 0o600))
		}
	}
	site.createBackup()
	require.True(t, earlier == readFile(t, restoreCommand[1]+".before-loss-2"), "the backup before a second loss is kept too")

	site.createFirstController("restored-0", restoreCommand...)
	site.joinNode(pki.RoleHost, "host-1")
	site.joinNode(pki.RoleRouter, "router-0").requireRevision("intact.team", "r1")
}

func TestBackupDoesNotTakeAWrongBucketFlagForALoss(t *testing.T) {
	t.Parallel()
	site := installBucketSite(t)
	require.NoError(t, site.deployDirectory("web", site.writeApp("content")))
	site.waitForCacheExpiry()
	first := site.controllers[0]
	runBackup := func() (string, error) {
		output, err := site.newCommand("backup", filepath.Join(site.directory, "backup"), "--key-file", filepath.Join(site.directory, "key")).CombinedOutput()
		return string(output), err
	}
	restartFirst := func(arguments ...string) {
		killMachines(first)
		first.extraArguments = arguments
		first.startProcess()
	}
	restartFirst("--artifact-bucket=")
	first.waitForProblem("has no --artifact-bucket")
	wrongFlag := "--artifact-bucket=" + site.server.EndpointURL().JoinPath(bucketName, "wrong").String()
	restartFirst(wrongFlag)
	first.waitUntilReady()
	output, err := runBackup()
	require.Error(t, err)
	require.Contains(t, output, "check its name and prefix")

	site.joinNode(pki.RoleController, "controller-1")
	site.controllers = site.controllers[:1]
	output, err = runBackup()
	require.NoError(t, err, output)
	require.NotContains(t, output, "lacks the files")
}

func TestBackupSavesTheRecordsAfterTheBucketHasLostEveryObject(t *testing.T) {
	t.Parallel()
	site := installBucketSite(t)
	require.NoError(t, site.deployDirectory("web", site.writeApp("content")))
	restoreCommand := site.createBackup()
	earlier := readFile(t, restoreCommand[1])
	site.waitForCacheExpiry()
	for _, key := range site.listBlobKeys() {
		require.NoError(t, site.server.RemoveObject(t.Context(), bucketName, key, minio.RemoveObjectOptions{}))
	}

	output, err := site.newCommand(append([]string{"backup"}, restoreCommand[1:]...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `lacks the files of \S*web\S* r1`, string(output))
	require.True(t, earlier == readFile(t, restoreCommand[1]+".before-loss"))
}
