//go:build linux

package process

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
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

func TestClonesShareNoMACAddressOfTheirBoot(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	buildApp := func(prefix string) driver.RestoreSpec {
		source := "import os\nprefix = " + prefix + interpreterServer
		directory := writeArtifact(t, "python3", map[string]string{"server.py": source})
		return buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"python3", "server.py"}})
	}
	comparePrefixes := func(spec driver.RestoreSpec) error {
		first, second := restoreSnapshot(t, d, spec), restoreSnapshot(t, d, spec)
		if callApp(t, first, "/", "print(prefix)") == callApp(t, second, "/", "print(prefix)") {
			return errors.New("two instances have the same prefix")
		}
		return nil
	}
	require.NoError(t, comparePrefixes(buildApp("int("+readMACAddress+", 16) or os.urandom(6)")))
	knownbug.Expect(t, "clones share an identifier that they derive from the MAC address", comparePrefixes(buildApp(readMACAddress)))
}
