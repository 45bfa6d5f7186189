// Package progress stores how far each controller's Raft log has come. Every node keeps
// a copy outside the store, so a controller can detect that its own disk was rolled back.
package progress

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

// File is a node's copy of the LogProgress. Within one cluster ID its values only
// increase. It implements clusterv1connect.ProgressServiceHandler and is safe for concurrent use.
type File struct {
	path string
	role pki.Role

	// flushSlot is held while the file is written. Unlike a mutex, it lets callers leave when the disk is frozen.
	flushSlot *semaphore.Weighted
	flushed   *clusterv1.LogProgress

	mutex   sync.Mutex
	current *clusterv1.LogProgress
}

// Open loads the copy of a node of role. A missing or corrupt file gives a
// LogProgress without a cluster ID, which counts as no evidence.
func Open(dataDir string, role pki.Role) *File {
	file := &File{path: filepath.Join(dataDir, "log-progress-v1"), role: role, flushSlot: semaphore.NewWeighted(1), current: &clusterv1.LogProgress{}}
	content, err := checkedfile.Read(file.path)
	if err == nil {
		err = proto.Unmarshal(content, file.current)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the stored progress of the controllers", "error", err)
	}
	return file
}

// Reset replaces a controller's copy with an empty one whose cluster ID matches no other.
func Reset(ctx context.Context, dataDir string) error {
	file := Open(dataDir, pki.RoleController)
	file.current = &clusterv1.LogProgress{ClusterId: rand.Text()}
	return file.Flush(ctx)
}

// Register adds the ProgressService to the mux of the node's cluster listener.
func (f *File) Register(mux *http.ServeMux) {
	path, handler := clusterv1connect.NewProgressServiceHandler(f)
	mux.Handle(path, node.RequireRole(handler, pki.RoleController))
}

// Get returns a copy of the progress, which may not be durable yet.
func (f *File) Get() *clusterv1.LogProgress {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return proto.CloneOf(f.current)
}

// Merge adds other in memory. It reports false, and changes nothing, if other
// has a different cluster ID. An empty ID matches any.
func (f *File) Merge(other *clusterv1.LogProgress) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.mergeLocked(other)
}

// MergeOrReplace is Merge, except that the progress of a different cluster replaces the current one.
func (f *File) MergeOrReplace(other *clusterv1.LogProgress) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.mergeLocked(other) {
		f.current = proto.CloneOf(other)
	}
}

func (f *File) mergeLocked(other *clusterv1.LogProgress) bool {
	clusterID := cmp.Or(f.current.ClusterId, other.GetClusterId())
	if cmp.Or(other.GetClusterId(), clusterID) != clusterID {
		return false
	}
	f.current.ClusterId = clusterID
	f.current.DurableIndexes = mergeMaximums(f.current.DurableIndexes, other.GetDurableIndexes())
	f.current.StartCounts = mergeMaximums(f.current.StartCounts, other.GetStartCounts())
	if other.GetRecorders().GetStoreRevision() > f.current.Recorders.GetStoreRevision() {
		f.current.Recorders = other.Recorders
	}
	return true
}

func mergeMaximums(target, source map[uint64]uint64) map[uint64]uint64 {
	if target == nil {
		target = map[uint64]uint64{}
	}
	for memberID, value := range source {
		target[memberID] = max(target[memberID], value)
	}
	return target
}

// Flush returns nil once every earlier merge is durable. Concurrent calls share a write.
func (f *File) Flush(ctx context.Context) error {
	if err := f.flushSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.flushSlot.Release(1)
	current := f.Get()
	if proto.Equal(current, f.flushed) {
		return nil
	}
	content, err := proto.Marshal(current)
	if err == nil {
		err = checkedfile.Write(f.path, content)
	}
	if err == nil {
		f.flushed = current
	}
	return err
}

// RecordProgress implements clusterv1connect.ProgressServiceHandler. A controller
// takes its cluster ID only from its own store.
func (f *File) RecordProgress(ctx context.Context, request *connect.Request[clusterv1.LogProgress]) (*connect.Response[clusterv1.RecordProgressResponse], error) {
	if f.role != pki.RoleController {
		f.MergeOrReplace(request.Msg)
	} else if !f.Merge(request.Msg) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cluster_id %q is not that of this controller", request.Msg.ClusterId))
	}
	return connect.NewResponse(&clusterv1.RecordProgressResponse{}), f.Flush(ctx)
}

// GetProgress implements clusterv1connect.ProgressServiceHandler.
func (f *File) GetProgress(context.Context, *connect.Request[clusterv1.GetProgressRequest]) (*connect.Response[clusterv1.LogProgress], error) {
	return connect.NewResponse(f.Get()), nil
}
