package appconfig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProjectInsideTableIsRefused(t *testing.T) {
	_, err := LoadFile(writeFile(t, FileName, "[env]\nMODE = \"production\"\n\nproject = \"staging\"\n"))
	require.ErrorContains(t, err, "the setting project is inside this table")
}

func TestLimitThatRoundsToZeroIsRefused(t *testing.T) {
	for text, isValid := range map[string]bool{"0": true, "0.001": true, "0.0001": false, "-0.0001": false} {
		require.Equal(t, isValid, ParseCores(text, new(*int32)) == nil, text)
	}
	for text, isValid := range map[string]bool{"0": true, "0.0GiB": true, "0.5KiB": true, "0.5": false, "0.0001KiB": false} {
		require.Equal(t, isValid, ParseSize(text, new(*int64)) == nil, text)
	}
}
