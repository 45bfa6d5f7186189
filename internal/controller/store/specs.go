package store

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

// revisionsPerBlock is part of the stored format. It bounds a block to about 2 MiB,
// since a spec has at most 128 KiB apart from the names that it removes.
const revisionsPerBlock = 16

var getSpecCodec = sync.OnceValues(func() (*zstd.Encoder, *zstd.Decoder) {
	// Both fail only for invalid options. The value's header has a checksum.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	decoder, _ := zstd.NewReader(nil)
	return encoder, decoder
})

// SpecTable holds the specs by FormatSpecKey. Consecutive revisions of a service are nearly equal, so it
// compresses them together in blocks. That also shrinks etcd's key index, which is in memory and is rebuilt at each start.
type SpecTable struct {
	blocks *DiskTable[*controllerv1.SpecBlock]
	// unpacked has the specs that the first release wrote, until PackSpecs or a write moves them. No spec is in both tables.
	unpacked *DiskTable[*controllerv1.RevisionSpec]
}

type specsByRevision = map[uint64]*controllerv1.RevisionSpec

// specWrite is the write of one spec in a block, or its deletion if spec is nil.
type specWrite struct {
	key      string
	revision uint64
	spec     *controllerv1.RevisionSpec
}

func parseSpecKey(key string) (blockKey string, revision uint64, err error) {
	offset := strings.LastIndexByte(key, '/') + 1
	if revision, err = strconv.ParseUint(key[offset:], 10, 64); err != nil {
		return "", 0, fmt.Errorf("spec key %q does not end in a revision number", key)
	}
	return key[:offset] + strconv.FormatUint(revision/revisionsPerBlock, 10), revision, nil
}

// Read returns a spec that is at least as new as the mirror, or nil if there is none.
func (t *SpecTable) Read(ctx context.Context, key string) (*controllerv1.RevisionSpec, error) {
	// In this order, a spec that moves between the two reads is found by one of them.
	if spec, err := t.unpacked.Read(ctx, key); spec != nil || err != nil {
		return spec, err
	}
	blockKey, revision, err := parseSpecKey(key)
	if err != nil {
		return nil, err
	}
	specs, _, err := t.readBlock(ctx, blockKey)
	return specs[revision], err
}

// Put adds a write to txn, which retains spec until its commit. The commit fails with ErrConflict if the block changes meanwhile.
func (t *SpecTable) Put(txn *Transaction, key string, spec *controllerv1.RevisionSpec) {
	blockKey, revision, err := parseSpecKey(key)
	if err != nil {
		txn.err = err
	}
	txn.specWrites[blockKey] = append(txn.specWrites[blockKey], specWrite{key, revision, spec})
}

// Delete adds a deletion to txn.
func (t *SpecTable) Delete(txn *Transaction, key string) { t.Put(txn, key, nil) }

func (t *SpecTable) readBlock(ctx context.Context, blockKey string) (specs specsByRevision, storeRevision int64, err error) {
	block, err := t.blocks.Read(ctx, blockKey)
	if block == nil {
		return specsByRevision{}, 0, err
	}
	_, decoder := getSpecCodec()
	set := &controllerv1.SpecSet{}
	encoded, err := decoder.DecodeAll(block.ZstdSpecs, nil)
	if err == nil {
		err = proto.Unmarshal(encoded, set)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("decode spec block %q: %w", blockKey, err)
	}
	return set.SpecsByRevision, block.StoreRevision, nil
}

// updateBlock adds to txn a compare-and-swap that applies writes to one block.
func (t *SpecTable) updateBlock(ctx context.Context, txn *Transaction, blockKey string, writes []specWrite) error {
	// As in Read, the block is read last. Its condition then covers a concurrent move.
	isUnpacked := map[string]bool{}
	for _, write := range writes {
		spec, err := t.unpacked.Read(ctx, write.key)
		if err != nil {
			return err
		}
		if spec != nil {
			isUnpacked[write.key] = true
			t.unpacked.Delete(txn, write.key)
		}
	}
	specs, storeRevision, err := t.readBlock(ctx, blockKey)
	if err != nil {
		return err
	}
	for _, write := range writes {
		if write.spec == nil {
			delete(specs, write.revision)
			continue
		}
		// Revision 0 has a service's current secrets, which a change of traffic may be the first to write.
		txn.addsSpec = txn.addsSpec || write.revision != 0 && specs[write.revision] == nil && !isUnpacked[write.key]
		specs[write.revision] = write.spec
	}
	t.blocks.Expect(txn, blockKey, storeRevision)
	if len(specs) == 0 {
		t.blocks.Delete(txn, blockKey)
		return nil
	}
	// Sorted maps give the compressor long matches.
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(&controllerv1.SpecSet{SpecsByRevision: specs})
	encoder, _ := getSpecCodec()
	t.blocks.Put(txn, blockKey, &controllerv1.SpecBlock{ZstdSpecs: encoder.EncodeAll(encoded, nil)})
	return err
}
