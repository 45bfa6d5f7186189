package logs

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDecodingSkipsCorruptLinesAndReadsFirstRelease(t *testing.T) {
	entry := Entry{Time: time.Unix(0, 1234), Revision: 5, Source: BootSource, Text: "listening on 8080"}
	encoded := appendEntry(nil, entry)
	require.Equal(t, []Entry{entry, entry}, appendDecoded(nil, appendEntry([]byte("1234 5 boot listening on 8080\n"), entry)))
	for bit := range 8 * len(encoded) {
		corrupt := bytes.Clone(encoded)
		corrupt[bit/8] ^= 1 << (bit % 8)
		require.Empty(t, appendDecoded(nil, corrupt), "bit %d", bit)
	}
}
