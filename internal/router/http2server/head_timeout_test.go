package http2server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// FuzzHeadScanner compares the scanner with the offsets at which a framer wrote heads.
func FuzzHeadScanner(f *testing.F) {
	for readSize := range uint8(24) {
		f.Add([]byte{0, 1, 2, 3, 4, 5, 21, 100, 254}, readSize)
	}
	f.Fuzz(func(t *testing.T, payloadSizes []byte, readSize uint8) {
		var input bytes.Buffer
		framer := http2.NewFramer(&input, nil)
		isInHead := map[int]bool{} // by the number of bytes read
		for _, size := range payloadSizes {
			start, payload := input.Len(), bytes.Repeat([]byte{byte(http2.FrameHeaders)}, int(size/2)*3)
			hasContinuation := size%2 == 1
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: payload, EndHeaders: !hasContinuation}))
			if hasContinuation {
				require.NoError(t, framer.WriteContinuation(1, false, payload))
				require.NoError(t, framer.WriteContinuation(1, true, payload))
			}
			for offset := start + frameTypeIndex + 1; offset < input.Len(); offset++ {
				isInHead[offset] = true
			}
			require.NoError(t, framer.WriteData(1, true, payload))
		}
		scanner, offset := headScanner{}, 0
		for chunk := range slices.Chunk(input.Bytes(), int(readSize)+1) {
			scanner.scanInput(chunk)
			offset += len(chunk)
			require.Equal(t, isInHead[offset], scanner.isInHead, "offset %d", offset)
		}
		require.EqualValues(t, len(payloadSizes), scanner.headCount)
		scanner.scanInput(payloadSizes) // Arbitrary bytes must not cause a panic.
	})
}
