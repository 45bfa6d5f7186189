//go:build linux

package egress

import (
	"bytes"
	"encoding/binary"
	"regexp"
)

// maxLongPollBytes keeps the search off bulk transfers.
const maxLongPollBytes = 512

// redisBlockingCommand matches the start of a RESP command that waits for another client's write.
var redisBlockingCommand = regexp.MustCompile(`(?is)^\*\d+\r\n\$\d+\r\n(b[lr]pop|brpoplpush|blmove|b[lz]mpop|bzpopm(in|ax)|xread(group)?\r\n.*\nblock)\r\n`)

// isLongPoll reports whether data, one write of an app, is a single request that its server answers
// only at the next event. Such a request is outstanding for as long as the app runs, so it is no part of the boot.
func isLongPoll(data []byte) bool {
	return len(data) <= maxLongPollBytes && (isMongoDBAwaitableHello(data) || isRedisBlockingCommand(data))
}

// isMongoDBAwaitableHello recognizes the OP_MSG with which every driver monitors each server.
func isMongoDBAwaitableHello(data []byte) bool {
	const opcodeOffset, messageOpcode = 12, 2013
	return len(data) > opcodeOffset+4 && int(binary.LittleEndian.Uint32(data)) == len(data) &&
		binary.LittleEndian.Uint32(data[opcodeOffset:]) == messageOpcode &&
		bytes.Contains(data, []byte("maxAwaitTimeMS\x00")) && bytes.Contains(data, []byte("\x03topologyVersion\x00"))
}

func isRedisBlockingCommand(data []byte) bool {
	isSingleCommand := bytes.HasPrefix(data, []byte("*")) && !bytes.Contains(data, []byte("\r\n*"))
	return isSingleCommand && redisBlockingCommand.Match(data)
}

// isSQLHandshake reports whether the first data of a connection is that of PostgreSQL or MySQL, which have no long poll.
func isSQLHandshake(data []byte) bool {
	const lengthBytes = 4 // in MySQL, with the sequence number 0
	const postgresVersion, postgresRequestCode, mysqlVersion = 3, 1234, 10
	if len(data) < 2*lengthBytes {
		return false
	}
	code := binary.BigEndian.Uint16(data[lengthBytes:])
	isPostgres := int(binary.BigEndian.Uint32(data)) == len(data) && (code == postgresVersion || code == postgresRequestCode)
	return isPostgres || int(binary.LittleEndian.Uint32(data)) == len(data)-lengthBytes && data[lengthBytes] == mysqlVersion
}
