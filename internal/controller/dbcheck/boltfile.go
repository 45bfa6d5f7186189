package dbcheck

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
)

// This file reads version 2 of bbolt's file format. bbolt cannot read a corrupt file itself: it
// follows unchecked offsets through a memory mapping, and Tx.Check panics on a goroutine of its own.

const (
	boltMagic        = 0xED0CDAED
	pageHeaderSize   = 16
	elementSize      = 16
	bucketHeaderSize = 16
	metaSize         = 64
	branchPageFlag   = 1
	leafPageFlag     = 2
	bucketLeafFlag   = 1
)

var native = binary.NativeEndian

// boltMeta is the content of pages 0 and 1.
type boltMeta struct {
	Magic, Version, PageSize, Flags                                      uint32
	RootPage, Sequence, FreelistPage, PageCount, TransactionID, Checksum uint64
}

// rowVisitor receives the rows of a bucket. It must not retain key or value.
type rowVisitor = func(key, value []byte) error

type boltFile struct {
	file      *os.File
	meta      boltMeta
	isVisited []bool // by page
}

// readBoltFile checks the structure of the file at path, and visits the rows of each bucket in key order.
func readBoltFile(path string, visit func(bucket string, key, value []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	b := &boltFile{file: file}
	if err := b.readMeta(); err != nil {
		return err
	}
	root := treeReader{boltFile: b, expectedFlags: bucketLeafFlag, visit: func(name, header []byte) error {
		bucket := string(name)
		if len(header) < bucketHeaderSize {
			return fmt.Errorf("the header of bucket %.40q has %d bytes", bucket, len(header))
		}
		tree := treeReader{boltFile: b, visit: func(key, value []byte) error { return visit(bucket, key, value) }}
		if rootPage := native.Uint64(header); rootPage != 0 {
			return tree.readSubtree(rootPage, nil)
		}
		return tree.readElements(header[bucketHeaderSize:], nil) // A small bucket is stored inline.
	}}
	return root.readSubtree(b.meta.RootPage, nil)
}

// readMeta selects the newer of the valid meta pages, as bbolt does.
func (b *boltFile) readMeta() error {
	for index := range 2 {
		var meta boltMeta
		encoded, hash := make([]byte, metaSize), fnv.New64a()
		_, err := b.file.ReadAt(encoded, int64(index*os.Getpagesize()+pageHeaderSize))
		if err == nil {
			_, err = binary.Decode(encoded, native, &meta)
		}
		if err != nil {
			return fmt.Errorf("read page %d: %w", index, err)
		}
		hash.Write(encoded[:metaSize-8])
		if meta.Magic == boltMagic && meta.Checksum == hash.Sum64() && meta.TransactionID >= b.meta.TransactionID {
			b.meta = meta
		}
	}
	if b.meta.Magic == 0 {
		return errors.New("no meta page is valid")
	}
	info, err := b.file.Stat()
	if err != nil {
		return err
	}
	if expected := int64(b.meta.PageCount) * int64(b.meta.PageSize); info.Size() < expected {
		return fmt.Errorf("the file is truncated: it has %d bytes, expected %d", info.Size(), expected)
	}
	b.isVisited = make([]bool, b.meta.PageCount)
	return nil
}

// readPage returns a page together with its overflow pages.
func (b *boltFile) readPage(id uint64) ([]byte, error) {
	pageSize := uint64(b.meta.PageSize)
	page := make([]byte, pageSize)
	if _, err := b.file.ReadAt(page, int64(id*pageSize)); err != nil {
		return nil, fmt.Errorf("read page %d: %w", id, err)
	}
	if native.Uint64(page) != id {
		return nil, fmt.Errorf("page %d has the ID %d", id, native.Uint64(page))
	}
	count := 1 + uint64(native.Uint32(page[12:]))
	for index := id; index < id+count; index++ {
		if index >= b.meta.PageCount || b.isVisited[index] {
			return nil, fmt.Errorf("page %d is out of range or has two references", index)
		}
		b.isVisited[index] = true
	}
	page = append(page, make([]byte, (count-1)*pageSize)...)
	_, err := b.file.ReadAt(page[pageSize:], int64((id+1)*pageSize))
	return page, err
}

// treeReader traverses the B+ tree of one bucket.
type treeReader struct {
	*boltFile
	visit         rowVisitor
	expectedFlags uint32 // of each leaf element
	lastKey       []byte
}

// readSubtree takes the key that the parent has for the page, which is nil for the root.
func (t *treeReader) readSubtree(id uint64, firstKey []byte) error {
	page, err := t.readPage(id)
	if err != nil {
		return err
	}
	return t.readElements(page, firstKey)
}

func (t *treeReader) readElements(page, firstKey []byte) error {
	if len(page) < pageHeaderSize {
		return fmt.Errorf("a page has %d bytes", len(page))
	}
	flags, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	mayBeEmpty := flags == leafPageFlag && firstKey == nil
	if (flags != branchPageFlag && flags != leafPageFlag) || (count == 0 && !mayBeEmpty) || pageHeaderSize+count*elementSize > len(page) {
		return fmt.Errorf("page %d has flags %#x and %d elements", native.Uint64(page), flags, count)
	}
	for index := range count {
		if err := t.readElement(page[pageHeaderSize+index*elementSize:], flags, firstKey); err != nil {
			return err
		}
		firstKey = nil
	}
	return nil
}

// readElement takes the rest of the page from the element on. A branch element is offset,
// key size and page ID. A leaf element is flags, offset, key size and value size.
func (t *treeReader) readElement(element []byte, pageFlags uint16, expectedKey []byte) error {
	readField := func(index int) int { return int(native.Uint32(element[4*index:])) }
	offset, keySize, valueSize := readField(0), readField(1), 0
	if pageFlags == leafPageFlag {
		offset, keySize, valueSize = readField(1), readField(2), readField(3)
	}
	if offset+keySize+valueSize > len(element) {
		return fmt.Errorf("an element with offset %d and size %d exceeds its page", offset, keySize+valueSize)
	}
	key, value := element[offset:][:keySize], element[offset+keySize:][:valueSize]
	switch {
	case expectedKey != nil && !bytes.Equal(key, expectedKey):
		return fmt.Errorf("a page starts with key %.40x, but its parent has %.40x", key, expectedKey)
	case pageFlags == branchPageFlag:
		return t.readSubtree(native.Uint64(element[8:]), key)
	case native.Uint32(element) != t.expectedFlags:
		return fmt.Errorf("key %.40x has flags %#x", key, native.Uint32(element))
	case bytes.Compare(key, t.lastKey) <= 0:
		return fmt.Errorf("key %.40x follows key %.40x", key, t.lastKey)
	}
	t.lastKey = key
	return t.visit(key, value)
}
