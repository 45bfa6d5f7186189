//go:build linux

package egress

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func encodeRedisCommand(command string) string {
	arguments := strings.Fields(command)
	encoded := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		encoded = fmt.Appendf(encoded, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return string(encoded)
}

// encodeMongoDBMessage returns an OP_MSG whose document has the BSON elements.
func encodeMongoDBMessage(elements string) string {
	var message []byte
	for _, field := range []int{26 + len(elements), 1, 0, 2013, 0} {
		message = binary.LittleEndian.AppendUint32(message, uint32(field))
	}
	return string(binary.LittleEndian.AppendUint32(append(message, 0), uint32(5+len(elements)))) + elements + "\x00"
}

func TestLongPollIsNotAnOutstandingReply(t *testing.T) {
	const hello = "\x08hello\x00\x01"
	const awaitFields = "\x10maxAwaitTimeMS\x00\x10\x27\x00\x00\x03topologyVersion\x00\x05\x00\x00\x00\x00"
	for _, test := range []struct {
		writes    []string
		isAwaited bool
	}{
		{[]string{encodeMongoDBMessage(hello + awaitFields)}, false},
		{[]string{encodeMongoDBMessage(hello)}, true},
		{[]string{encodeRedisCommand("bzpopmin jobs 5")}, false},
		{[]string{encodeRedisCommand("BRPOP jobs 0")}, false},
		{[]string{encodeRedisCommand("XREAD BLOCK 0 STREAMS jobs $")}, false},
		{[]string{encodeRedisCommand("XREAD STREAMS jobs 0")}, true},
		{[]string{encodeRedisCommand("SET blpop 1")}, true},
		{[]string{encodeRedisCommand("BLPOP jobs 1") + encodeRedisCommand("SET key 1")}, true},
		{[]string{encodeRedisCommand("SET key 1"), encodeRedisCommand("BLPOP jobs 1")}, true},
	} {
		transfer := (&activityTracker{}).addTransfer(netip.AddrPort{})
		transfer.recordConnected(0)
		for _, data := range test.writes {
			_, err := io.WriteString(transfer.trackWrites(io.Discard, true), data)
			require.NoError(t, err)
		}
		require.Equal(t, test.isAwaited, transfer.isAwaitingReply, "%q", test.writes)
	}
}

func TestSlowSQLQueryIsNoPossiblePoll(t *testing.T) {
	for firstData, expected := range map[string]time.Duration{
		"\x00\x00\x00\x08\x04\xd2\x16\x2f":     0, // PostgreSQL's SSLRequest
		"\x00\x00\x00\x09\x00\x03\x00\x00\x00": 0, // its StartupMessage
		"\x05\x00\x00\x00\x0a8.0\x00":          0, // MySQL's greeting
		"GET / HTTP/1.1\r\n\r\n":               time.Minute,
	} {
		synctest.Test(t, func(t *testing.T) {
			transfer := (&activityTracker{}).addTransfer(netip.AddrPort{})
			transfer.recordData([]byte(firstData), true)
			time.Sleep(time.Minute)
			transfer.recordData([]byte("reply"), false)
			require.Equal(t, expected, transfer.tracker.longestPossiblePoll, "%q", firstData)
		})
	}
}
