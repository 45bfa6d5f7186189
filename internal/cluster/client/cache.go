package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// The whole cache file is rewritten at an interval that grows with its size, which bounds the cost to about 1% of a core.
const (
	minCacheWriteInterval      = 250 * time.Millisecond
	cacheWriteIntervalPerShard = 250 * time.Microsecond
)

// formatCacheHeader returns the first line of a cache file. A serialized FeedUpdate follows it.
func formatCacheHeader(body []byte) string {
	return fmt.Sprintf("cirrus-feed-cache 1 %08x", crc32.ChecksumIEEE(body))
}

// loadCache ignores an unusable file, because the controllers have every record.
func (f *Follower) loadCache() {
	message, err := readCache(f.config.CachePath)
	if err == nil && !f.client.list.BindCluster(message.Cluster.GetClusterId()) {
		err = errors.New("it belongs to another cluster")
	}
	if err == nil {
		f.cached = message
	} else if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("ignoring the feed cache", "path", f.config.CachePath, "error", err)
	}
}

func readCache(path string) (*clusterv1.FeedUpdate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	header, body, _ := bytes.Cut(data, []byte("\n"))
	if expected := formatCacheHeader(body); string(header) != expected {
		return nil, fmt.Errorf("header is %.40q, expected %q", header, expected)
	}
	message := &clusterv1.FeedUpdate{}
	return message, proto.Unmarshal(body, message)
}

func (f *Follower) writeCacheOnChange(ctx context.Context) {
	var lastError error
	for {
		if lastError == nil {
			select {
			case <-f.cacheDirty:
			case <-ctx.Done():
				if len(f.cacheDirty) == 0 {
					return
				}
			}
		}
		isFinal := ctx.Err() != nil
		err := f.writeCache()
		if err != nil && lastError == nil {
			slog.Error("cannot write the feed cache; retrying", "error", err)
		}
		if lastError = err; isFinal {
			return
		}
		select {
		case <-time.After(max(minCacheWriteInterval, cacheWriteIntervalPerShard*time.Duration(f.GetCluster().GetShardCount()))):
		case <-ctx.Done():
		}
	}
}

func (f *Follower) writeCache() error {
	f.mutex.RLock()
	message := f.records.export()
	f.mutex.RUnlock()
	body, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return atomicfile.Write(f.config.CachePath, append([]byte(formatCacheHeader(body)+"\n"), body...), 0o600)
}
