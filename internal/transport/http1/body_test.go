package http1

import (
	"bytes"
	"io"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type decodedBody struct {
	payload, trailers, rest string
	isDone                  bool
}

func decodeInPieces(decoder BodyDecoder, input []byte, pieceSize int) (decodedBody, error) {
	var output []byte
	for len(input) > 0 && !decoder.IsDone() {
		payload, consumed, err := decoder.Decode(input[:min(pieceSize, len(input))])
		if err != nil {
			return decodedBody{}, err
		}
		output, input = append(output, payload...), input[consumed:]
	}
	return decodedBody{string(output), string(decoder.Trailers()), string(input), decoder.IsDone()}, nil
}

const chunkedBody = "5;a=b\r\nhello\r\n0A ;c\r\n0123456789\r\n0\r\nGrpc-Status: 0\r\nContent-Length: 1\r\nCirrus-Error: x\r\n\r\nNEXT"

func TestBodyDecoderStopsAtTheEndOfTheBody(t *testing.T) {
	for pieceSize := 1; pieceSize <= len(chunkedBody); pieceSize++ {
		body, err := decodeInPieces(BodyDecoder{state: stateChunkSize}, []byte(chunkedBody), pieceSize)
		require.NoError(t, err)
		require.Equal(t, decodedBody{"hello0123456789", "Grpc-Status: 0\r\n", "NEXT", true}, body)

		body, err = decodeInPieces(newLengthDecoder(5), []byte("helloNEXT"), pieceSize)
		require.NoError(t, err)
		require.Equal(t, decodedBody{"hello", "", "NEXT", true}, body)
	}
}

func TestBodyDecoderRejectsInvalidChunks(t *testing.T) {
	for _, input := range []string{
		"\r\n", " 1\r\n", "1 \r\n", "1 1\r\n", "-1\r\n", "0x1\r\n", "1\na", "1\r\r", "1;a\nb\r\n", "1\r\nab", "1\r\na\n",
		"10000000000000001\r\n", strings.Repeat("0", maxChunkLineSize+1), "0\r\n\n", "0\r\n\ra", "0\r\nA\r\n\r\n",
		"0\r\nA: b\n\r\n", "0\r\nA: " + strings.Repeat("a", MaxTrailerSize),
	} {
		_, err := decodeInPieces(BodyDecoder{state: stateChunkSize}, []byte(input), len(input))
		require.Error(t, err, "%.40q", input)
	}
}

// FuzzChunkedBody checks that the result is independent of the piece size and agrees with net/http.
func FuzzChunkedBody(f *testing.F) {
	f.Add([]byte(chunkedBody), uint8(0))
	f.Add(AppendLastChunk([]byte("7\r\npayload\r\n"), nil), uint8(3))
	f.Fuzz(func(t *testing.T, input []byte, pieceSize uint8) {
		whole, wholeErr := decodeInPieces(BodyDecoder{state: stateChunkSize}, input, len(input))
		pieces, piecesErr := decodeInPieces(BodyDecoder{state: stateChunkSize}, input, int(pieceSize)+1)
		require.Equal(t, wholeErr, piecesErr)
		require.Equal(t, whole, pieces)
		if expected, err := io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(input))); err == nil && whole.isDone {
			require.Equal(t, string(expected), whole.payload)
		}
	})
}
