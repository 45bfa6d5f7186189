//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// readMACAddress is a Python expression that issues SIOCGIFHWADDR.
const readMACAddress = `__import__("fcntl").ioctl(__import__("socket").socket(), 0x8927, b"lo" + bytes(38))[18:24].hex()`

func TestEachInstanceKeepsItsOwnMACAddress(t *testing.T) {
	t.Parallel()
	const code = "print(" + readMACAddress + ")"
	d := startDriver(t, Config{})
	usedAddresses := []string{"000000000000"}
	for _, mode := range []driver.StartMode{driver.StartBoot, driver.StartClone} {
		spec := buildInterpreter(t, d, mode)
		for range 3 {
			app := restoreSnapshot(t, d, spec)
			address := callApp(t, app, "/", code)
			require.Regexp(t, "^[0-9a-f]{12}$", address)
			require.NotContains(t, usedAddresses, address)
			usedAddresses = append(usedAddresses, address)
			for range 2 {
				resumed, err := suspendInterpreter(t, app).Resume(t.Context(), spec)
				require.NoError(t, err)
				require.Equal(t, address, callApp(t, resumed, "/", code))
				app = resumed
			}
		}
	}
}

func TestInstancesShareNoMACAddressOfABoot(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "python3", map[string]string{"server.py": "prefix = " + readMACAddress + interpreterServer})
	usedPrefixes := []string{"000000000000"}
	requireNewPrefix := func(app driver.Instance) {
		prefix := callApp(t, app, "/", "print(prefix)")
		require.NotContains(t, usedPrefixes, prefix)
		usedPrefixes = append(usedPrefixes, prefix)
	}
	spec := buildSnapshot(t, d, driver.BuildSpec{
		ArtifactDirectory: directory, Command: []string{"python3", "server.py"}, StartMode: driver.StartAuto,
		OfferInstance: func(app driver.Suspender, _ driver.RestoreSpec) { requireNewPrefix(app) },
	})
	for range 2 {
		requireNewPrefix(restoreSnapshot(t, d, spec))
	}
	require.Len(t, usedPrefixes, 4)
}
