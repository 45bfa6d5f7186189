package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

func TestReadaheadCoversUsedPagesThatComeFromTheFile(t *testing.T) {
	mapping := &image.Mapping{
		Range: image.Range{Start: 0x10000, End: 0x20000}, FileOffset: 0x1000,
		Segments: []image.Segment{{Range: image.Range{Start: 0x12000, End: 0x13000}}},
	}
	readSet := []image.Range{{Start: 0x8000, End: 0x14000}, {Start: 0x1f000, End: 0x30000}}
	expected := []image.Range{{Start: 0x1000, End: 0x3000}, {Start: 0x4000, End: 0x5000}, {Start: 0x10000, End: 0x11000}}
	require.Equal(t, expected, listUsedFileRanges([]*image.Mapping{mapping}, readSet))
}
