package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

// EventTable is a log of events in the order of their times.
type EventTable struct {
	records *DiskTable[*controllerv1.EventRecord]
}

type pendingEvent struct {
	table EventTable
	event *cirrusv1.Event
}

type callerTokenKey struct{}

// WithCallerToken returns a context with which Transaction.Commit attributes its events to token.
func WithCallerToken(ctx context.Context, token *cirrusv1.Token) context.Context {
	return context.WithValue(ctx, callerTokenKey{}, token)
}

// Append makes event a part of txn, so it is stored exactly if the change that it describes is.
// Commit sets its token, and its time unless it has one.
func (t EventTable) Append(txn *Transaction, event *cirrusv1.Event) {
	txn.events = append(txn.events, pendingEvent{t, event})
}

func (t *Transaction) putEvents(ctx context.Context) {
	token, _ := ctx.Value(callerTokenKey{}).(*cirrusv1.Token)
	now := time.Now()
	for index, pending := range t.events {
		event := pending.event
		event.TokenId, event.TokenDescription = token.GetId(), token.GetDescription()
		if event.Time == nil {
			event.Time = timestamppb.New(now.Add(time.Duration(index))) // This keeps the order of Append.
		}
		pending.table.records.Put(t, formatEventTime(event.Time.AsTime())+"-"+rand.Text()[:6], &controllerv1.EventRecord{Event: event})
	}
	t.events = nil
}

func formatEventTime(eventTime time.Time) string { return fmt.Sprintf("%019d", eventTime.UnixNano()) }

// ReadLatest returns the last count events from since on for which isMatch is true, oldest first.
//
// etcd reads a whole range to sort it in descending order, so this reads
// ascending ranges backwards from now, each four times as long as the last.
func (t EventTable) ReadLatest(ctx context.Context, since time.Time, count int, isMatch func(*cirrusv1.Event) bool) ([]*cirrusv1.Event, error) {
	var matches []*cirrusv1.Event
	prefix, now := t.records.prefix, time.Now()
	if since.Unix() < 0 {
		since = time.Unix(0, 0)
	} else if since.After(time.Unix(0, math.MaxInt64)) {
		return nil, nil
	}
	for period, endKey, isLast := time.Minute, clientv3.GetPrefixRangeEnd(prefix), false; !isLast && len(matches) < count; period *= 4 {
		startTime := now.Add(-period)
		if isLast = !startTime.After(since); isLast {
			startTime = since
		}
		startKey := prefix + formatEventTime(startTime)
		response, err := t.records.store.client.Get(ctx, startKey, clientv3.WithRange(endKey), clientv3.WithSerializable())
		if err != nil {
			return nil, convertError(err)
		}
		var earlier []*cirrusv1.Event
		for _, pair := range response.Kvs {
			record, err := t.records.decodeRecord(pair)
			if err != nil {
				return nil, err
			}
			if isMatch(record.Event) {
				earlier = append(earlier, record.Event)
			}
		}
		matches, endKey = append(earlier, matches...), startKey
	}
	return matches[max(0, len(matches)-count):], nil
}

// Trim deletes the oldest events above maxCount. It writes nothing if there are none.
func (t EventTable) Trim(ctx context.Context, maxCount int64) error {
	client, prefix := t.records.store.client, t.records.prefix
	response, err := client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithSerializable())
	if err != nil || response.Count <= maxCount {
		return convertError(err)
	}
	response, err = client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithSerializable(),
		clientv3.WithRev(response.Header.Revision), clientv3.WithLimit(response.Count-maxCount))
	if err != nil {
		return convertError(err)
	}
	var keys []string
	for _, pair := range response.Kvs {
		keys = append(keys, string(pair.Key[len(prefix):]))
	}
	return t.records.DeleteKeys(ctx, keys)
}
