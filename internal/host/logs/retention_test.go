package logs

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
)

func TestProjectLimitDeletesItsOldestCountedLogs(t *testing.T) {
	store, err := Open(t.TempDir())
	require.NoError(t, err)
	other := naming.FormatIdentity(naming.JoinKey("other", "web"), 1)
	services := []naming.ServiceIdentity{other, "1_listed", "2_web", "3_web", "4_web"}
	for index, service := range services {
		path := store.formatPath(service, currentSuffix)
		require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("x", 100)), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(int64(index+1), 0)))
	}
	require.NoError(t, store.LimitProjects(200, func(service naming.ServiceIdentity) bool { return service != "1_listed" }))
	for _, service := range services {
		_, err := os.Stat(store.formatPath(service, currentSuffix))
		require.Equal(t, service == "2_web", os.IsNotExist(err), service)
	}
}
