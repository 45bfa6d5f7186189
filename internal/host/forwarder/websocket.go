package forwarder

// The frame header of RFC 6455, section 5.2.
const (
	closeFrameByte = 0x88 // FIN and the opcode of a close frame
	maskBit        = 0x80
	maskingKeySize = 4
	length16Code   = 126
	length64Code   = 127
)

type frameField uint8

const (
	fieldOpcode frameField = iota
	fieldLength
	fieldExtendedLength
	fieldPayload // includes a masking key
)

// webSocketScanner follows the frames that an app sends, to find the close frame that completes its stream.
type webSocketScanner struct {
	payloadBytes  uint64 // remaining in the current frame
	lengthBytes   uint8  // remaining in fieldExtendedLength
	nextField     frameField
	isMasked      bool
	isCloseFrame  bool
	hasCloseFrame bool
}

// isComplete reports whether a whole close frame has been scanned. s may be nil.
func (s *webSocketScanner) isComplete() bool { return s != nil && s.hasCloseFrame }

// scanFrames takes the next bytes of the stream. s may be nil.
func (s *webSocketScanner) scanFrames(data []byte) {
	for s != nil && len(data) > 0 && !s.hasCloseFrame {
		byteCount := uint64(1)
		if s.nextField == fieldPayload {
			byteCount = min(s.payloadBytes, uint64(len(data)))
			s.payloadBytes -= byteCount
		} else {
			s.scanHeaderByte(data[0])
		}
		data = data[byteCount:]
		if s.nextField == fieldPayload && s.payloadBytes == 0 {
			s.nextField, s.hasCloseFrame = fieldOpcode, s.isCloseFrame
		}
	}
}

func (s *webSocketScanner) scanHeaderByte(value byte) {
	switch s.nextField {
	case fieldOpcode:
		s.nextField, s.isCloseFrame = fieldLength, value == closeFrameByte
		return
	case fieldLength:
		s.nextField, s.isMasked = fieldExtendedLength, value&maskBit != 0
		switch code := value &^ maskBit; code {
		case length16Code:
			s.lengthBytes = 2
		case length64Code:
			s.lengthBytes = 8
		default:
			s.payloadBytes = uint64(code)
		}
	default:
		s.payloadBytes = s.payloadBytes<<8 | uint64(value)
		s.lengthBytes--
	}
	if s.lengthBytes == 0 {
		s.nextField = fieldPayload
		if s.isMasked {
			s.payloadBytes += maskingKeySize
		}
	}
}
