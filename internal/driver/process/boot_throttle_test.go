//go:build linux

package process

import (
	"context"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

// listBootCounts returns the bootCount of each budget of the pool's artifactfs.Filesystem.
// It uses reflection, because the only other effect of that count is on speed.
func listBootCounts(pool *sandbox.Pool) (counts []int64) {
	filesystem := reflect.ValueOf(pool).Elem().FieldByName("artifacts").Elem()
	for _, budget := range filesystem.FieldByName("budgets").FieldByName("byDirectory").Seq2() {
		counts = append(counts, budget.FieldByName("bootCount").Int())
	}
	return counts
}

func TestLookupThrottleIsDisabledOnlyDuringABoot(t *testing.T) {
	t.Parallel()
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	d := startDriver(t, Config{})
	pool, err := d.getPool()
	require.NoError(t, err)
	var countsDuringBoot []int64
	plan, spec := &bootPlan{Command: []string{"sleep", "infinity"}}, driver.RestoreSpec{ArtifactDirectory: t.TempDir()}
	_, err = d.bootInstance(t.Context(), plan, spec, func(context.Context, *instance) error {
		countsDuringBoot = listBootCounts(pool)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []int64{1}, countsDuringBoot)
	require.Equal(t, []int64{0}, listBootCounts(pool))
}
