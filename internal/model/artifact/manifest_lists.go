package artifact

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// maxBlobCount allows a boundary after every file, and after every maxChunkSize bytes.
const maxBlobCount = MaxEntryCount + MaxTotalSize/maxChunkSize

type (
	entryList []Entry
	blobList  []Blob
)

// UnmarshalJSON implements json.Unmarshaler.
func (l *entryList) UnmarshalJSON(text []byte) (err error) {
	*l, err = decodeList(text, "entries", MaxEntryCount, Entry.validate)
	return err
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *blobList) UnmarshalJSON(text []byte) (err error) {
	*l, err = decodeList(text, "blobs", maxBlobCount, Blob.validate)
	return err
}

// decodeList stops at the first invalid or excess element. json.Unmarshal would first
// allocate all of them, at up to 64 bytes for three bytes of text.
func decodeList[T any](text []byte, name string, maxCount int, validate func(T) error) ([]T, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	token, err := decoder.Token()
	if err != nil || token == nil {
		return nil, err
	}
	if token != json.Delim('[') {
		return nil, fmt.Errorf("%s is not an array", name)
	}
	var elements []T
	for decoder.More() {
		if len(elements) == maxCount {
			return nil, fmt.Errorf("%s has more than the maximum of %d elements", name, maxCount)
		}
		var element T
		if err := decoder.Decode(&element); err != nil {
			return nil, err
		}
		if err := validate(element); err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}
