package wire

import (
	"fmt"
	"math/rand"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
)

// requireRoundTrip fills every field with random values, so a field that a
// conversion omits fails it. It compares text, in which nil and empty are equal.
func requireRoundTrip[Value, Message any](t *testing.T, encode func(Value) Message, decode func(Message) Value) {
	t.Helper()
	isPreserved := func(value Value) bool {
		return fmt.Sprintf("%d", any(value)) == fmt.Sprintf("%d", any(decode(encode(value))))
	}
	require.NoError(t, quick.Check(isPreserved, &quick.Config{MaxCount: 20, Rand: rand.New(rand.NewSource(1))}))
}

func TestConversionsPreserveEveryField(t *testing.T) {
	requireRoundTrip(t, EncodeRecord, DecodeRecord)
	requireRoundTrip(t, EncodeWitnessRecord, DecodeWitnessRecord)
	requireRoundTrip(t, EncodeInspectRequest, DecodeInspectRequest)
	requireRoundTrip(t, EncodeInspectReply, DecodeInspectReply)
}

func TestRenewRequestTakesNameAndRoleFromTheCertificate(t *testing.T) {
	require.NoError(t, quick.Check(func(request membership.RenewRequest) bool {
		decoded := DecodeRenewRequest(EncodeRenewRequest(request), pki.Peer{Role: pki.RoleHost, Name: "host-0", JoinTime: request.JoinTime}, request.SourceIP)
		request.Name, request.Role = "host-0", membership.RoleHost
		return decoded == request
	}, &quick.Config{Rand: rand.New(rand.NewSource(1))}))
}
