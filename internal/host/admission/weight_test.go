package admission

import (
	"syscall"
	"testing"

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
