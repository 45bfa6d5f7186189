package provision

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"cirrus.example/cirrus/internal/driver"
)

const joinRetryInterval = 5 * time.Second

// Run deletes garbage, scrubs, and calls confirmReplica for each shard that this host is
// joining once it has the shard's files, until ctx ends. Start it only after the
// catalog has been loaded, since everything is garbage to an empty catalog.
func (p *Provisioner) Run(ctx context.Context, confirmReplica func(shardIndexes ...uint32)) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { p.runCollector(ctx) })
	loops.Go(func() { p.runScrubber(ctx) })
	loops.Go(func() { p.runActiveScrubber(ctx) })
	for {
		var retry <-chan time.Time
		lacksDiskSpace := false
		// The previous result says nothing about a long pass, whose copies may only be slow.
		expiry := time.AfterFunc(joinRetryInterval, func() { p.lacksDiskSpace.Store(false) })
		for index, serviceKeys := range p.config.Catalog.ListJoiningShards() {
			if err := p.prepareShard(serviceKeys); err == nil {
				confirmReplica(index)
			} else {
				retry = time.After(joinRetryInterval)
				lacksDiskSpace = lacksDiskSpace || IsDiskFull(err) || connect.CodeOf(err) == connect.CodeNotFound
			}
		}
		expiry.Stop()
		p.lacksDiskSpace.Store(lacksDiskSpace)
		select {
		case <-ctx.Done():
			return
		case <-p.catalogChanged:
		case <-retry:
		}
	}
}

// LacksDiskSpace reports whether a copy failed, in the last pass over the joining shards, for a reason that
// only an operator can remove: a full disk, or a blob that no controller has intact.
// It is false once the next pass has run for joinRetryInterval.
func (p *Provisioner) LacksDiskSpace() bool { return p.lacksDiskSpace.Load() }

// prepareShard ignores an app that no longer boots and a lost revision. No other host could
// supply its snapshot either, so waiting would only block the shard's move.
func (p *Provisioner) prepareShard(serviceKeys []string) error {
	for _, serviceKey := range serviceKeys {
		_, err := p.prefetchService(serviceKey)
		if _, isAppFailure := errors.AsType[*driver.BuildError](err); err != nil && !isAppFailure && !errors.Is(err, errRevisionLost) {
			return err
		}
	}
	return nil
}
