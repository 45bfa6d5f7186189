package logtail

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoticesDisplaceNoLine(t *testing.T) {
	entries, isNotice := []byte("!a!b!!"), func(entry byte) bool { return entry == '!' }
	require.Equal(t, 2, CountLines(entries, isNotice))
	for lineCount, expected := range []string{"", "b!!", "a!b!!", "!a!b!!"} {
		require.Equal(t, expected, string(Select(entries, lineCount, isNotice)))
	}
}
