package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestReclaimSpaceEndsNoSpaceAlarm(t *testing.T) {
	server, err := StartStandalone(t.Context(), t.TempDir(), "test")
	require.NoError(t, err)
	defer server.Close()
	_, err = server.etcd.Server.Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, Alarm: etcdserverpb.AlarmType_NOSPACE, MemberID: uint64(server.etcd.Server.MemberID()),
	})
	require.NoError(t, err)
	_, err = server.Client.Put(t.Context(), "key", "value")
	require.ErrorIs(t, err, rpctypes.ErrNoSpace)
	require.NoError(t, server.reclaimSpace(t.Context()))
	_, err = server.Client.Put(t.Context(), "key", "value")
	require.NoError(t, err)
}
