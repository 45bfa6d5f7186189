package payload

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyAcceptsOnlyTheExactBody(t *testing.T) {
	const size = 3 * patternLength
	body, err := io.ReadAll(NewBody("id", size))
	require.NoError(t, err)
	require.NoError(t, Verify(bytes.NewReader(body), "id", size))
	require.ErrorIs(t, Verify(bytes.NewReader(body), "other", size), ErrMismatch)
	for _, corrupt := range [][]byte{body[:size-1], slices.Concat(body, body[:1]), slices.Concat(body[:size-1], []byte{0})} {
		require.ErrorIs(t, Verify(bytes.NewReader(corrupt), "id", size), ErrMismatch)
	}
}
