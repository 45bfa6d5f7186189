package telemetry

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
)

const (
	recordHeaderLength = len("m1:01234567 ")
	// tailReadSize holds the last record of most files.
	tailReadSize = 4 << 10
)

func formatRecordHeader(payload []byte) string {
	return fmt.Sprintf("m1:%08x ", crc32.ChecksumIEEE(payload))
}

// appendRecord encodes record as the line "m1:CRC32 BASE64". With lines, a reader finds the record after a damaged one.
func appendRecord(data []byte, record proto.Message) ([]byte, error) {
	message, err := proto.Marshal(record)
	payload := base64.RawStdEncoding.AppendEncode(nil, message)
	return append(append(append(data, formatRecordHeader(payload)...), payload...), '\n'), err
}

// decodeRecord sets record, unless line is torn or corrupt.
func decodeRecord(line []byte, record proto.Message) (isIntact bool) {
	line = bytes.TrimSuffix(line, []byte("\n"))
	if len(line) < recordHeaderLength || string(line[:recordHeaderLength]) != formatRecordHeader(line[recordHeaderLength:]) {
		return false
	}
	message, err := base64.RawStdEncoding.AppendDecode(nil, line[recordHeaderLength:])
	return err == nil && proto.Unmarshal(message, record) == nil
}

// decodeFile returns the last intact record with the rows of all intact records.
// Rows are stored in the order of time, so the record after a damaged one bounds the time of the loss.
func decodeFile(data []byte, modifiedUnixSeconds int64) *telemetryv1.StoredRecord {
	var rows []*telemetryv1.Row
	var lastGap int64
	last, followsDamage := &telemetryv1.StoredRecord{}, false
	for line := range bytes.Lines(data) {
		record := &telemetryv1.StoredRecord{}
		if !decodeRecord(line, record) {
			followsDamage = true
			continue
		}
		if count := len(record.Rows); followsDamage && count > 0 {
			lastGap, followsDamage = max(lastGap, record.Rows[count-1].StartUnixSeconds), false
		}
		last, rows = record, append(rows, record.Rows...)
	}
	if followsDamage {
		lastGap = modifiedUnixSeconds
	}
	last.Rows, last.LastGapUnixSeconds = rows, max(last.LastGapUnixSeconds, lastGap)
	return last
}

// readLastRecord returns the last intact record of a file of size bytes, or an empty one.
// isTerminated is false if a crash has torn the last line.
func readLastRecord(file *os.File, size int64) (record *telemetryv1.StoredRecord, isTerminated bool, err error) {
	for length := min(tailReadSize, size); ; length = min(4*length, size) {
		tail := make([]byte, length)
		if _, err := file.ReadAt(tail, size-length); err != nil && !errors.Is(err, io.EOF) {
			return nil, false, err
		}
		isTerminated = size == 0 || tail[length-1] == '\n'
		for len(tail) > 0 {
			start := bytes.LastIndexByte(tail[:len(tail)-1], '\n') + 1
			if record = new(telemetryv1.StoredRecord); decodeRecord(tail[start:], record) {
				return record, isTerminated, nil
			}
			tail = tail[:start]
		}
		if length == size {
			return &telemetryv1.StoredRecord{}, isTerminated, nil
		}
	}
}
