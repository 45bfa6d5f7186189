package session

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

// A frame is an 8-bit type, a 24-bit payload length, a 32-bit stream ID and the
// payload. Integers are big-endian in the header and varints in payloads.
const (
	frameHeaderSize   = 8
	maxPayloadSize    = 128 << 10
	maxHeadPrefixSize = 2 * binary.MaxVarintLen64
	// MaxHeadSize is the largest Text of a RequestHead or ResponseHead.
	MaxHeadSize = maxPayloadSize - maxHeadPrefixSize
)

type frameType uint8

const (
	framePing frameType = iota + 1
	framePong
	frameDrain
	frameAcquire
	frameLeased
	frameRejected
	frameHead
	frameData
	frameEnd
	frameReset
	frameWindow
	frameLoad
	frameEarlyEnd
	frameCause
	frameHold
	frameConfirm
	// frameClientClosed has stream ID zero, so a host that does not know it ignores it.
	frameClientClosed
)

// ErrProtocol is wrapped by the error of a session whose peer sent an invalid frame.
var ErrProtocol = errors.New("session protocol violation")

type frame struct {
	payload  []byte
	streamID uint32
	kind     frameType
}

func (f frame) newViolation() error {
	return fmt.Errorf("%w: frame of type %d with %d payload bytes on stream %d is malformed or unexpected",
		ErrProtocol, f.kind, len(f.payload), f.streamID)
}

// parseFrame returns the frame at the start of data and its size, which is zero while it is incomplete.
func parseFrame(data []byte) (parsed frame, size int, err error) {
	if len(data) < frameHeaderSize {
		return frame{}, 0, nil
	}
	payloadSize := int(binary.BigEndian.Uint32(data) & 0xffffff)
	if payloadSize > maxPayloadSize {
		return frame{}, 0, fmt.Errorf("%w: payload size %d is above the maximum of %d", ErrProtocol, payloadSize, maxPayloadSize)
	}
	if size = frameHeaderSize + payloadSize; len(data) < size {
		return frame{}, 0, nil
	}
	return frame{data[frameHeaderSize:size:size], binary.BigEndian.Uint32(data[4:]), frameType(data[0])}, size, nil
}

func putFrameHeader(output []byte, kind frameType, streamID uint32, payloadSize int) {
	binary.BigEndian.PutUint64(output, uint64(kind)<<56|uint64(payloadSize)<<32|uint64(streamID))
}

// payloadReader decodes fields. After a truncated one it returns zero values and sets isMalformed.
type payloadReader struct {
	rest        []byte
	isMalformed bool
}

func (r *payloadReader) readUint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r = payloadReader{isMalformed: true}
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

func (r *payloadReader) readBytes(length uint64) (field []byte) {
	if length > uint64(len(r.rest)) {
		*r = payloadReader{isMalformed: true}
		return nil
	}
	field, r.rest = r.rest[:length], r.rest[length:]
	return field
}

// readString returns previous if it has the same value, which saves an allocation.
func (r *payloadReader) readString(previous string) string {
	if field := r.readBytes(r.readUint()); string(field) != previous {
		return string(field)
	}
	return previous
}

// readStrings reads to the end of the payload.
func (r *payloadReader) readStrings() (values []string) {
	for len(r.rest) > 0 {
		values = append(values, r.readString(""))
	}
	return values
}

func appendStrings(output []byte, values ...string) []byte {
	for _, value := range values {
		output = append(binary.AppendUvarint(output, uint64(len(value))), value...)
	}
	return output
}

func appendFlags(output []byte, flags ...bool) []byte {
	var bits byte
	for index, isSet := range flags {
		if isSet {
			bits |= 1 << index
		}
	}
	return append(output, bits)
}

func (r *payloadReader) readFlags(flags ...*bool) {
	bits := r.readUint()
	for index, flag := range flags {
		*flag = bits&(1<<index) != 0
	}
}

func (a *Acquire) encode(output []byte) []byte {
	output = appendFlags(output, a.IsPreview, a.RejectsSuperseded, a.MayDeferLeased, a.MayRejectFull)
	output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(a.ArrivalCount)), uint64(a.QueuedTime))
	output = binary.AppendUvarint(output, uint64(a.Age))
	output = binary.AppendUvarint(output, uint64(a.Revision))
	return binary.AppendUvarint(appendStrings(output, a.Service, a.Domain), a.ClientConnectionID)
}

func (a *Acquire) decode(payload []byte) (ok bool) {
	reader := payloadReader{rest: payload}
	reader.readFlags(&a.IsPreview, &a.RejectsSuperseded, &a.MayDeferLeased, &a.MayRejectFull)
	a.ArrivalCount = uint32(reader.readUint())
	a.QueuedTime = time.Duration(reader.readUint())
	a.Age = time.Duration(reader.readUint())
	a.Revision = naming.Revision(reader.readUint())
	a.Service = reader.readString(a.Service)
	a.Domain = reader.readString(a.Domain)
	a.ClientConnectionID = 0
	if len(reader.rest) > 0 { // The field is optional.
		a.ClientConnectionID = reader.readUint()
	}
	return !reader.isMalformed
}

func (l *Leased) encode(output []byte) []byte {
	output = binary.AppendUvarint(appendFlags(output, l.IsSuperseded, l.IsRestoring, l.IsQueued, l.IsOverloaded, l.UsesReplicas), uint64(l.Revision))
	output = binary.AppendUvarint(output, uint64(l.WakeDuration))
	output = binary.AppendUvarint(output, uint64(l.WaitTimeout))
	return appendStrings(output, l.Instance)
}

func (l *Leased) decode(payload []byte) (ok bool) {
	reader := payloadReader{rest: payload}
	reader.readFlags(&l.IsSuperseded, &l.IsRestoring, &l.IsQueued, &l.IsOverloaded, &l.UsesReplicas)
	l.Revision = naming.Revision(reader.readUint())
	l.WakeDuration = time.Duration(reader.readUint())
	l.WaitTimeout = time.Duration(reader.readUint())
	l.Instance = reader.readString(l.Instance)
	return !reader.isMalformed
}

func (r *Rejection) encode(output []byte) []byte {
	output = appendFlags(output, r.IsOverloaded, r.UsesReplicas, r.HasQueueTimeoutExpired)
	output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(r.Code)), uint64(r.Retry))
	return appendStrings(output, r.Holders...)
}

func (r *Rejection) decode(payload []byte) (ok bool) {
	reader := payloadReader{rest: payload}
	reader.readFlags(&r.IsOverloaded, &r.UsesReplicas, &r.HasQueueTimeoutExpired)
	r.Code = failure.Code(reader.readUint())
	r.Retry = Retry(reader.readUint())
	r.Holders = reader.readStrings()
	return !reader.isMalformed
}

// encodePrefix appends the fields that precede Text.
func (h *RequestHead) encodePrefix(output []byte) []byte {
	return append(appendFlags(output, h.IsHeadMethod), byte(h.Framing))
}

func (h *RequestHead) decode(payload []byte) (ok bool) {
	reader := payloadReader{rest: payload}
	reader.readFlags(&h.IsHeadMethod)
	h.Framing = BodyFraming(reader.readUint())
	h.Text = reader.rest
	return len(h.Text) > 0 && h.Framing <= BodyUpgrade
}

// encodePrefix appends the fields that precede Text.
func (h *ResponseHead) encodePrefix(output []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(output, uint64(h.Status)), uint64(h.BodyLength+1))
}

func (h *ResponseHead) decode(payload []byte) (ok bool) {
	reader := payloadReader{rest: payload}
	h.Status = int(reader.readUint())
	h.BodyLength = int64(reader.readUint()) - 1
	h.Text = reader.rest
	return h.IsValid()
}

// IsValid reports whether the peer accepts h. An invalid head ends the session.
func (h *ResponseHead) IsValid() bool {
	return len(h.Text) > 0 && len(h.Text) <= MaxHeadSize &&
		100 <= h.Status && h.Status <= 999 && h.BodyLength >= UnknownLength
}
