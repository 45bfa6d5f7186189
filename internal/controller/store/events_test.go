package store_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestEventsAreAtomicOrderedAndBounded(t *testing.T) {
	s, ctx, now := storetest.Open(t), t.Context(), time.Now()
	readMessages := func(since time.Time, count int) (messages []string) {
		events, err := s.NodeEvents.ReadLatest(ctx, since, count, func(event *cirrusv1.Event) bool { return event.Message != "2" })
		require.NoError(t, err)
		for _, event := range events {
			messages = append(messages, event.Message)
		}
		return messages
	}
	txn := s.Begin()
	// The last time is that of a controller whose clock is ahead.
	for index, age := range []time.Duration{9000 * time.Hour, 3 * time.Hour, time.Hour, time.Second, -time.Hour} {
		s.NodeEvents.Append(txn, &cirrusv1.Event{Time: timestamppb.New(now.Add(-age)), Message: strconv.Itoa(index)})
	}
	s.ServiceEvents.Append(txn, &cirrusv1.Event{Message: "service"})
	_, err := txn.Commit(ctx)
	require.NoError(t, err)

	txn = s.Begin()
	s.Nodes.Expect(txn, "missing", 1)
	s.NodeEvents.Append(txn, &cirrusv1.Event{Message: "conflict"})
	_, err = txn.Commit(ctx)
	require.ErrorIs(t, err, store.ErrConflict)

	require.Equal(t, []string{"0", "1", "3", "4"}, readMessages(time.Time{}, 100))
	require.Equal(t, []string{"1", "3", "4"}, readMessages(time.Time{}, 3))
	require.Equal(t, []string{"3", "4"}, readMessages(now.Add(-2*time.Hour), 100))
	require.Empty(t, readMessages(now.AddDate(1000, 0, 0), 100))
	revision := s.GetRevision()
	require.NoError(t, s.NodeEvents.Trim(ctx, 5))
	require.Equal(t, revision, s.GetRevision())
	require.NoError(t, s.NodeEvents.Trim(ctx, 2))
	require.Equal(t, []string{"3", "4"}, readMessages(time.Time{}, 100))
}
