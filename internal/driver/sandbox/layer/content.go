//go:build linux

package layer

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// extentsRecord is the PAX record of a file with holes, whose entry has only the data of
// those extents. The last extent ends at the file's size. archive/tar cannot write sparse entries.
const extentsRecord = "CIRRUS.extents"

// extent is a start offset and an end offset.
type extent [2]int64

// archiveFile writes header and the content of file.
func archiveFile(archive *tar.Writer, header *tar.Header, file *os.File) error {
	var extents []extent
	var dataSize int64
	for end := int64(0); end < header.Size; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			start, end, err = header.Size, header.Size, nil
		} else if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil {
			return err
		}
		extents, dataSize = append(extents, extent{start, end}), dataSize+end-start
	}
	if dataSize < header.Size {
		encoded, _ := json.Marshal(extents) // integers always encode
		header.Size, header.PAXRecords[extentsRecord] = dataSize, string(encoded)
	}
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	for _, data := range extents {
		if _, err := io.Copy(archive, io.NewSectionReader(file, data[0], data[1]-data[0])); err != nil {
			return err
		}
	}
	return nil
}

func extractContent(file *os.File, header *tar.Header, contents io.Reader) error {
	extents := []extent{{0, header.Size}}
	if encoded, isSparse := header.PAXRecords[extentsRecord]; isSparse {
		if err := json.Unmarshal([]byte(encoded), &extents); err != nil {
			return err
		}
	}
	var size int64
	for _, data := range extents {
		if _, err := io.CopyN(io.NewOffsetWriter(file, data[0]), contents, data[1]-data[0]); err != nil {
			return err
		}
		size = data[1]
	}
	return file.Truncate(size)
}
