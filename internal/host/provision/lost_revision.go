package provision

import (
	"errors"
	"io"

	"connectrpc.com/connect"

	hostv1 "cirrus.example/cirrus/api/host/v1"
)

var errRevisionLost = errors.New("no controller has the revision's files, and no replica its snapshot")

// isRevisionLost reports whether the controllers, through acquireError, and every other replica deny having the
// files of request. While any replica may still serve the revision, its home must not move to this host.
func (p *Provisioner) isRevisionLost(request Request, acquireError error) bool {
	if connect.CodeOf(acquireError) != connect.CodeNotFound || p.hasArtifact(request) {
		return false
	}
	_, shard := p.config.Catalog.FindService(request.ServiceKey)
	for _, name := range shard.GetReplicas() {
		if name != p.config.HostName && !p.isSnapshotDenied(name, request.SnapshotKey) {
			return false
		}
	}
	return true
}

func (p *Provisioner) isSnapshotDenied(hostName, snapshotKey string) bool {
	record, peers := p.config.FindNode(hostName), p.selectActivePeers([]string{hostName})
	// An earlier release also answers CodeNotFound for a snapshot of another compatibility class.
	if len(peers) == 0 || record.GetLacksSnapshots() || record.GetVersion() != p.config.FindNode(p.config.HostName).GetVersion() {
		return false
	}
	request := &hostv1.FetchSnapshotRequest{SnapshotKey: snapshotKey, CompatibilityClass: p.config.Driver.CompatibilityClass()}
	err := p.config.Peers.DownloadSnapshot(p.ctx, peers[0], request, func(input io.Reader) error {
		_, err := input.Read(make([]byte, 1))
		return err
	})
	return connect.CodeOf(err) == connect.CodeNotFound
}
