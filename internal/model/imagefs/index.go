package imagefs

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/model/artifact"
)

// Index is a tree in a form that needs no parsing, so that a wake can use it as soon as it is read. It is the
// number of records, the records in breadth-first order, and a table of the names, targets and blobs that
// they refer to. A directory's children are consecutive and sorted. An Index must come from BuildTrees.
type Index []byte

// span is a range of an Index's table, or of its records.
type span struct{ Start, Length uint32 }

type record struct {
	Name span // first, so that a search decodes nothing else
	// Data is a directory's children, or a symbolic link's target.
	Data                             span
	Mode, UserID, GroupID, LinkCount uint32
	// Layer, Repetition and EntryIndex identify a file that is neither a directory nor a whiteout.
	Layer                  span
	Repetition, EntryIndex uint32
	// FirstBlob is the position in the table of a regular file's first blobRecord, which the others follow.
	FirstBlob, BlobOffset uint32
	Size, ModTime         int64
}

type blobRecord struct {
	Digest [32]byte
	Size   uint32
}

const headerSize = 4

var (
	byteOrder      = binary.LittleEndian
	recordSize     = binary.Size(record{})
	blobRecordSize = binary.Size(blobRecord{})
)

// indexWriter is one call of encodeIndex. binary.Append cannot fail for the types of fixed size above.
type indexWriter struct {
	table  []byte
	layers map[*layerContent]layerPosition
}

type layerPosition struct {
	name      span
	firstBlob uint32
}

func encodeIndex(root *inode, linkCounts map[*inode]uint32) Index {
	type queuedFile struct {
		name string
		*inode
	}
	writer := &indexWriter{layers: map[*layerContent]layerPosition{}}
	index, queue := make([]byte, headerSize), []queuedFile{{".", root}}
	for position := 0; position < len(queue); position++ {
		file := queue[position]
		encoded := record{
			Name: writer.addText(file.name), Mode: uint32(file.mode), UserID: file.userID, GroupID: file.groupID,
			LinkCount: max(1, linkCounts[file.inode]), ModTime: file.modTime,
		}
		switch file.mode.Type() {
		case fs.ModeDir:
			encoded.Data = span{uint32(len(queue)), uint32(len(file.children))}
			for _, name := range slices.Sorted(maps.Keys(file.children)) {
				queue = append(queue, queuedFile{name, file.children[name].inode})
			}
		case fs.ModeSymlink:
			encoded.Data, encoded.Size = writer.addText(file.target), int64(len(file.target))
		case 0:
			encoded.Size, encoded.BlobOffset = file.size, file.blobOffset
			encoded.FirstBlob = writer.addLayer(file.layer).firstBlob + file.blobIndex*uint32(blobRecordSize)
		}
		if file.layer != nil && !file.mode.IsDir() {
			encoded.Layer, encoded.Repetition, encoded.EntryIndex = writer.addLayer(file.layer).name, file.layer.repetition, file.entryIndex
		}
		index, _ = binary.Append(index, byteOrder, &encoded)
	}
	byteOrder.PutUint32(index, uint32(len(queue)))
	return append(index, writer.table...)
}

func (w *indexWriter) addText(text string) span {
	w.table = append(w.table, text...)
	return span{uint32(len(w.table) - len(text)), uint32(len(text))}
}

func (w *indexWriter) addLayer(layer *layerContent) layerPosition {
	position, isAdded := w.layers[layer]
	if !isAdded {
		position.name = w.addText(layer.name)
		position.firstBlob = uint32(len(w.table))
		for _, blob := range layer.blobs {
			digest, _ := artifact.ParseDigest(blob.Digest) // The layer is validated.
			w.table, _ = binary.Append(w.table, byteOrder, &blobRecord{digest, uint32(blob.Size)})
		}
		w.layers[layer] = position
	}
	return position
}

func (i Index) getRecordBytes(position uint32) []byte { return i[headerSize+int(position)*recordSize:] }

func (i Index) getTable() []byte { return i.getRecordBytes(byteOrder.Uint32(i)) }

func (i Index) getText(text span) []byte { return i.getTable()[text.Start:][:text.Length] }

func (i Index) getRecord(position uint32) (decoded record) {
	_, _ = binary.Decode(i.getRecordBytes(position), byteOrder, &decoded)
	return decoded
}

func (i Index) findRecord(name string) (record, error) {
	found := i.getRecord(0)
	if name == "." {
		return found, nil
	}
	for element := range strings.SplitSeq(name, "/") {
		children := found.getChildren()
		offset, isFound := sort.Find(int(children.Length), func(offset int) int {
			encoded := i.getRecordBytes(children.Start + uint32(offset))
			return bytes.Compare([]byte(element), i.getText(span{byteOrder.Uint32(encoded), byteOrder.Uint32(encoded[4:])}))
		})
		if !isFound {
			return record{}, fs.ErrNotExist
		}
		found = i.getRecord(children.Start + uint32(offset))
	}
	return found, nil
}

func (r record) getChildren() span {
	if !fs.FileMode(r.Mode).IsDir() {
		return span{}
	}
	return r.Data
}

// describeFile omits Content.Extents.
func (i Index) describeFile(found record) File {
	file := File{
		Name: string(i.getText(found.Name)), Mode: fs.FileMode(found.Mode), UserID: found.UserID, GroupID: found.GroupID,
		LinkCount: found.LinkCount, Size: found.Size, ModTime: time.Unix(0, found.ModTime),
	}
	if file.Mode.Type() == fs.ModeSymlink {
		file.Target = string(i.getText(found.Data))
	}
	if !file.Mode.IsDir() && !file.IsWhiteout() {
		file.Content.Layer = string(i.getText(found.Layer))
		file.Content.ID = fmt.Sprintf("%s/%d/%d/%d/%d:%d",
			file.Content.Layer, found.Repetition, found.EntryIndex, found.LinkCount, found.UserID, found.GroupID)
	}
	return file
}

// Lstat is as in Reader.
func (i Index) Lstat(name string) (File, error) {
	found, err := i.findRecord(name)
	if err != nil {
		return File{}, err
	}
	file := i.describeFile(found)
	if file.Mode.IsRegular() {
		file.Content.Extents = listExtents(func(index uint32) artifact.Blob {
			var blob blobRecord
			_, _ = binary.Decode(i.getTable()[found.FirstBlob+index*uint32(blobRecordSize):], byteOrder, &blob)
			return artifact.Blob{Digest: hex.EncodeToString(blob.Digest[:]), Size: int64(blob.Size)}
		}, found.BlobOffset, found.Size)
	}
	return file, nil
}

// ReadDir is as in Reader.
func (i Index) ReadDir(name string) ([]File, error) {
	found, err := i.findRecord(name)
	children := found.getChildren()
	files := make([]File, children.Length)
	for offset := range children.Length {
		files[offset] = i.describeFile(i.getRecord(children.Start + offset))
	}
	return files, err
}
