package instances

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/fakedriver"
)

type weightDriver struct {
	fakedriver.Driver
	weight     float64
	writeError error
}

func (d *weightDriver) SetCPUWeight(factor float64) error {
	if d.writeError == nil {
		d.weight = factor
	}
	return d.writeError
}

func TestFailedResetOfTheCPUWeightIsRetried(t *testing.T) {
	fake := &weightDriver{}
	shell := &Shell{config: Config{Driver: fake}}
	weight := shell.updateCPUWeight(1, true)
	require.InDelta(t, saturatedCPUWeight, fake.weight, 0)
	for _, fake.writeError = range []error{syscall.EMFILE, nil} {
		weight = shell.updateCPUWeight(weight, false)
	}
	require.InDelta(t, 1, fake.weight, 0)
}

func TestRequestCostCoversOnlyTheLatestInterval(t *testing.T) {
	var sampler costSampler
	for index, sample := range []struct {
		cpuTime      time.Duration
		requestCount int64
		isCostly     bool
	}{{cpuTimeResolution, 1, false}, {10 * time.Second, 100_000, false}, {11 * time.Second, 101_000, true}, {12 * time.Second, 111_000, false}} {
		isCostly := sampler.sampleIsCostly(func() time.Duration { return sample.cpuTime }, sample.requestCount, time.Duration(index)*time.Second)
		require.Equal(t, sample.isCostly, isCostly, "sample %d", index)
	}
}
