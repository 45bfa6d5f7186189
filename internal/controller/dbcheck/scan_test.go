package dbcheck

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanAcceptsEachStorageVersionOfNewMember(t *testing.T) {
	for version, isValid := range map[string]bool{"": true, "3.6.0": true, "3.7.0": true, "7.7.0": false} {
		err := newScan(checksum{}).addRow("meta", []byte("storageVersion"), []byte(version))
		require.Equal(t, isValid, err == nil, "version %q: %v", version, err)
	}
}
