package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/model/logtail"
)

// maxLogTailLength is the API's maximum of GetLogsRequest.tail.
const maxLogTailLength = 10_000

// logCursor is the position of a follower in the logs of a service. Each host has its own clock.
type logCursor struct {
	// startTime is that of the oldest entry in the first tail, or zero. Earlier entries of the hosts that answered were not requested.
	startTime time.Time
	// lastTimes has, by host, the time of the last received entry.
	lastTimes map[string]time.Time
	// missedTailTimes has the time of the first tail for each host that did not answer it.
	missedTailTimes map[string]time.Time
	// tailLength is --tail, and unusedTailLength the part of it that has not been printed.
	tailLength, unusedTailLength int
}

// followLogs prints entries until ctx ends. After an interruption, it requests the longest tail and skips what it has printed.
func followLogs(ctx context.Context, call *invocation, request *cirrusv1.GetLogsRequest) error {
	var batches *connect.ServerStreamForClient[cirrusv1.GetLogsResponse]
	receiveTail := func() (err error) {
		if batches, err = call.FollowLogs(ctx, request); err != nil {
			return err
		}
		if !batches.Receive() {
			err = batches.Err()
		} else if err = checkFilterSupport(request, batches.Msg()); err == nil {
			return nil
		}
		_ = batches.Close()
		return err
	}
	cursor := logCursor{lastTimes: map[string]time.Time{}, missedTailTimes: map[string]time.Time{}, tailLength: int(request.Tail)}
	isRepeated := func(*cirrusv1.LogEntry) bool { return false }
	err := receiveTail()
	if err == nil {
		// The client's clock may be wrong, so tailTime is the controller's. The zero time skips nothing.
		tailTime, _ := http.ParseTime(batches.ResponseHeader().Get("Date"))
		entries := batches.Msg().GetEntries()
		if len(entries) > 0 {
			cursor.startTime = entries[0].GetTime().AsTime()
		}
		if request.Tail == 0 { // The API reads 0 as its default.
			isRepeated = cursor.skipTail(batches.Msg(), tailTime)
		} else {
			cursor.unusedTailLength = max(0, cursor.tailLength-logtail.CountLines(entries, (*cirrusv1.LogEntry).GetIsNotice))
			for _, host := range batches.Msg().GetUnreachableHosts() {
				cursor.missedTailTimes[host] = tailTime
			}
		}
	}
	for err == nil {
		for hasBatch := true; hasBatch; hasBatch = err == nil && batches.Receive() {
			batch := batches.Msg()
			batch.Entries = slices.DeleteFunc(batch.Entries, isRepeated)
			cursor.recordEntries(batch)
			cursor.trimMissedTail(batch)
			err = call.printLogs(batch)
		}
		err = cmp.Or(err, batches.Err())
		_ = batches.Close()
		if !client.IsInterrupted(err) || ctx.Err() != nil {
			break
		}
		call.printWarning(fmt.Sprintf("the connection to the controller ended; resuming within the last %d lines: %v", maxLogTailLength, err))
		request.Tail, isRepeated = maxLogTailLength, cursor.newRepetitionFilter()
		if err = call.Retry(ctx, receiveTail); err == nil && cursor.hasReached(batches.Msg().GetDiscardedBefore().AsTime()) {
			batches.Msg().DiscardedBefore = nil
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (c *logCursor) recordEntries(batch *cirrusv1.GetLogsResponse) {
	for _, entry := range batch.GetEntries() {
		c.lastTimes[entry.GetHost()] = entry.GetTime().AsTime()
	}
}

// hasReached reports whether an entry from entryTime or later has been received.
func (c *logCursor) hasReached(entryTime time.Time) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.lastTimes)), func(lastTime time.Time) bool { return !lastTime.Before(entryTime) })
}

// trimMissedTail limits the entries that precede missedTailTimes, since a resumed stream has the longest tail.
// As in the controller, a host adds up to tailLength that follow startTime, and older ones only within
// unusedTailLength. It trims only a host's first batch, since that host's clock can step back.
func (c *logCursor) trimMissedTail(batch *cirrusv1.GetLogsResponse) {
	var entries []*cirrusv1.LogEntry
	addedCounts := map[string]int{}
	for _, entry := range slices.Backward(batch.Entries) {
		if host, entryTime := entry.GetHost(), entry.GetTime().AsTime(); entryTime.Before(c.missedTailTimes[host]) {
			isRecent := !c.startTime.IsZero() && !entryTime.Before(c.startTime)
			if addedCounts[host] == c.tailLength || (!isRecent && c.unusedTailLength == 0) {
				continue
			}
			if !entry.GetIsNotice() {
				addedCounts[host]++
				c.unusedTailLength = max(0, c.unusedTailLength-1)
			}
		}
		entries = append(entries, entry)
	}
	for _, entry := range batch.Entries {
		delete(c.missedTailTimes, entry.GetHost())
	}
	slices.Reverse(entries)
	batch.Entries = entries
}

// skipTail removes the entries of tail, and returns a predicate for the earlier entries that its
// unreachable hosts send when they return.
func (c *logCursor) skipTail(tail *cirrusv1.GetLogsResponse, tailTime time.Time) func(*cirrusv1.LogEntry) bool {
	c.recordEntries(tail)
	tail.Entries, tail.DiscardedBefore = nil, nil
	for _, host := range tail.UnreachableHosts {
		c.lastTimes[host] = tailTime
	}
	isRepeated := c.newRepetitionFilter()
	return func(entry *cirrusv1.LogEntry) bool {
		return slices.Contains(tail.UnreachableHosts, entry.GetHost()) && isRepeated(entry)
	}
}

// newRepetitionFilter returns a predicate for the entries of a new stream that do not follow the cursor.
// It holds for no entry after a host's first new one, since that host's clock can step back.
func (c *logCursor) newRepetitionFilter() func(*cirrusv1.LogEntry) bool {
	hasResumed := map[string]bool{}
	return func(entry *cirrusv1.LogEntry) bool {
		host, entryTime := entry.GetHost(), entry.GetTime().AsTime()
		lastTime, isKnown := c.lastTimes[host]
		_, hasMissedTail := c.missedTailTimes[host]
		hasResumed[host] = hasResumed[host] || (isKnown && entryTime.After(lastTime)) || (!isKnown && (hasMissedTail || !entryTime.Before(c.startTime)))
		return !hasResumed[host]
	}
}
