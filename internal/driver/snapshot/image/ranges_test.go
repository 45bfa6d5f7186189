package image

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func toBitmap(ranges ...Range) (bitmap uint64) {
	for _, r := range ranges {
		bitmap |= (1<<r.Size() - 1) << r.Start
	}
	return bitmap
}

func TestRangeOperationsMatchBitmaps(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) Range {
		start := rapid.Uint64Range(0, 62).Draw(t, "start")
		return Range{start, rapid.Uint64Range(start+1, 63).Draw(t, "end")}
	})
	rapid.Check(t, func(t *rapid.T) {
		whole, parts := generator.Draw(t, "whole"), rapid.SliceOf(generator).Draw(t, "parts")
		merged := MergeRanges(0, parts)
		require.Equal(t, toBitmap(parts...), toBitmap(merged...))
		require.Equal(t, toBitmap(whole)&^toBitmap(parts...), toBitmap(whole.Subtract(merged)...))
	})
}
