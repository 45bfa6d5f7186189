package peers

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/util/background"
)

// A download has no total timeout, because a snapshot can have any size. The
// first timeout is short because a wake may be waiting and another replica may answer.
const (
	firstChunkTimeout = 2 * time.Second
	nextChunkTimeout  = 10 * time.Second
)

var errStalled = errors.New("the host stopped sending")

// DownloadSnapshot passes the export of a snapshot by peer to consume.
func (n *Network) DownloadSnapshot(ctx context.Context, peer *hostv1.Peer, request *hostv1.FetchSnapshotRequest, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reader := &streamReader{stallTimer: time.AfterFunc(firstChunkTimeout, func() { cancel(errStalled) })}
	defer reader.stallTimer.Stop()
	var err error
	if reader.stream, err = n.newClient(peer).FetchSnapshot(ctx, connect.NewRequest(request)); err == nil {
		defer reader.stream.Close()
		err = consume(reader)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// RebuildSnapshot returns once peer has the snapshot, or with the failure of the app.
func (n *Network) RebuildSnapshot(ctx context.Context, peer *hostv1.Peer, request *hostv1.RebuildSnapshotRequest) (*hostv1.BuildFailure, error) {
	response, err := n.newClient(peer).RebuildSnapshot(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg.Failure, nil
}

type streamReader struct {
	stream     *connect.ServerStreamForClient[hostv1.FetchSnapshotResponse]
	stallTimer *time.Timer
	unread     []byte
}

func (r *streamReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		background.Yield()
		if !r.stream.Receive() {
			if err := r.stream.Err(); err != nil {
				return 0, err
			}
			return 0, io.EOF
		}
		r.stallTimer.Reset(nextChunkTimeout)
		r.unread = r.stream.Msg().Data
	}
	size := copy(buffer, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}
