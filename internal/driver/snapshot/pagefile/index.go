package pagefile

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

// extent is a run of logical pages that are also consecutive in their tier.
type extent struct {
	firstPage, pageCount uint32
	tier                 Tier
	// firstSlot counts the preceding pages of the tier. For inBase it is a logical page of the base file.
	firstSlot uint32
}

const extentSize = 16

// indexHeader is the fixed-size start of an encoded index.
type indexHeader struct {
	Size       uint64 // of the logical file
	BaseID     ID
	BaseKey    Key
	SlotCounts [tierCount]uint32

	ExtentCount, BasePathSize, MetadataSize uint32
}

type index struct {
	indexHeader
	extents []extent // sorted by firstPage; pages between them are zero
	// chunkSizes includes the tag. A chunk that LZ4 does not shrink is stored uncompressed.
	chunkSizes [tierCount][]uint32
	basePath   string
	metadata   []byte
}

func (x *index) addPage(page uint32, tier Tier, slot uint32) {
	if count := len(x.extents); count > 0 {
		if last := &x.extents[count-1]; last.tier == tier && last.firstPage+last.pageCount == page && last.firstSlot+last.pageCount == slot {
			last.pageCount++
			return
		}
	}
	x.extents = append(x.extents, extent{page, 1, tier, slot})
}

// findPage reports false for a page of zeros.
func (x *index) findPage(page uint32) (tier Tier, slot uint32, isStored bool) {
	next := sort.Search(len(x.extents), func(i int) bool { return x.extents[i].firstPage > page })
	if next == 0 {
		return 0, 0, false
	}
	found := x.extents[next-1]
	return found.tier, found.firstSlot + page - found.firstPage, page-found.firstPage < found.pageCount
}

func (x *index) countChunks(tier Tier) uint32 {
	return (x.SlotCounts[tier] + tier.getChunkPageCount() - 1) / tier.getChunkPageCount()
}

func appendWords(encoded []byte, words ...uint32) []byte {
	for _, word := range words {
		encoded = binary.LittleEndian.AppendUint32(encoded, word)
	}
	return encoded
}

// encode uses no reflection for the tables, which are decoded on the wake path.
func (x *index) encode() ([]byte, error) {
	x.ExtentCount, x.BasePathSize, x.MetadataSize = uint32(len(x.extents)), uint32(len(x.basePath)), uint32(len(x.metadata))
	encoded, err := binary.Append(nil, binary.LittleEndian, &x.indexHeader)
	for _, run := range x.extents {
		encoded = appendWords(encoded, run.firstPage, run.pageCount, uint32(run.tier), run.firstSlot)
	}
	for _, sizes := range x.chunkSizes {
		encoded = appendWords(encoded, sizes...)
	}
	return slices.Concat(encoded, []byte(x.basePath), x.metadata), err
}

// decode takes an authenticated result of encode.
func (x *index) decode(encoded []byte) error {
	headerSize, err := binary.Decode(encoded, binary.LittleEndian, &x.indexHeader)
	if err != nil {
		return err
	}
	encoded = encoded[headerSize:]
	expectedSize := int(x.ExtentCount)*extentSize + int(x.BasePathSize) + int(x.MetadataSize)
	for tier := range tierCount {
		expectedSize += 4 * int(x.countChunks(tier))
	}
	if len(encoded) != expectedSize {
		return errors.New("the size of the index differs from that of its tables")
	}
	readWord := func() uint32 {
		word := binary.LittleEndian.Uint32(encoded)
		encoded = encoded[4:]
		return word
	}
	x.extents = make([]extent, x.ExtentCount)
	for i := range x.extents {
		x.extents[i] = extent{readWord(), readWord(), Tier(readWord()), readWord()}
	}
	for tier := range tierCount {
		x.chunkSizes[tier] = make([]uint32, x.countChunks(tier))
		for i := range x.chunkSizes[tier] {
			x.chunkSizes[tier][i] = readWord()
		}
	}
	x.basePath, x.metadata = string(encoded[:x.BasePathSize]), slices.Clone(encoded[x.BasePathSize:])
	return nil
}
