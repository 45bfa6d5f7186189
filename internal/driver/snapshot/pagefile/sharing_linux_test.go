package pagefile

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingBaseFailsTheLoadAfterStartOpen(t *testing.T) {
	t.Parallel()
	base := writeFile(t, testKey, func(writer *Writer) {
		writer.SetTier(Hot)
		_, _ = writer.Write(bytes.Repeat([]byte{1}, PageSize))
	})
	child := writeFile(t, testKey, func(writer *Writer) {
		writer.SetTier(Hot)
		require.NoError(t, writer.ShareFrom(base, &Sharing{}, 0, PageSize))
	})
	require.NoError(t, os.Remove(base.path))
	reader, err := StartOpen(child.path, child.key, child.ID())
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.LoadWorkingSet(4, func(int64, []byte) error { return nil }, func(Tier) {})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, reader.WaitForBases(), ErrCorrupt)
}

func TestChainOfTwoBasesKeepsEveryPage(t *testing.T) {
	t.Parallel()
	const pageCount, hotPageCount = 500, 50
	random, expected := rand.New(rand.NewPCG(1, 0)), make([]byte, pageCount*PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected[10*PageSize:])
	chain := []*Reader{writeFile(t, testKey, func(writer *Writer) { _, _ = writer.Write(expected) })}
	for generation := range byte(9) {
		sharing := Sharing{BaseLevel: 1}
		if generation%3 == 0 {
			sharing = Sharing{CopiesHotPages: true}
		}
		next := generateContent(random, PageSize) // moves all pages
		child := writeFile(t, Key{2, generation}, func(writer *Writer) {
			_, _ = writer.Write(next)
			for offset := 0; offset < len(expected); offset += PageSize {
				if offset == len(expected)-hotPageCount*PageSize {
					writer.SetTier(Hot)
				}
				page := expected[offset:][:PageSize]
				if random.IntN(50) == 0 {
					page = generateContent(random, PageSize)
					_, _ = writer.Write(page)
				} else {
					require.NoError(t, writer.ShareFrom(chain[len(chain)-1], &sharing, uint64(offset), PageSize))
				}
				next = append(next, page...)
			}
		})
		for _, replaced := range chain[sharing.BaseLevel+1:] {
			require.NoError(t, os.Remove(replaced.path))
		}
		chain, expected = append(chain[:sharing.BaseLevel+1], child), next
		if generation%3 == 1 {
			require.Zero(t, sharing.CopiedHotPageCount+sharing.CopiedColdPageCount)
		}
		require.Greater(t, sharing.RootPageCount, pageCount/2)

		reopened, err := Open(child.path, child.key)
		require.NoError(t, err)
		requireContent(t, reopened, expected)
		loaded := make([]byte, len(expected))
		_, err = reopened.LoadAll(4, func(offset int64, pages []byte) error {
			copy(loaded[offset:], pages)
			return nil
		})
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, loaded))
		require.NoError(t, reopened.Close())
	}
}
