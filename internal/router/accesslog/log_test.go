package accesslog

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/http1"
)

func TestEntryIsOneJSONLineWithoutTheQuery(t *testing.T) {
	var request http1.Request
	_, err := request.Parse([]byte("GET /\",\"status\":1?token=secret HTTP/1.1\r\nHost: a\r\nTraceparent: 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01\r\n\r\n"))
	require.NoError(t, err)
	var output bytes.Buffer
	log := New(&output, prometheus.NewRegistry())
	entry := NewEntry(&request, &rewrite.Peer{})
	entry.Status = 200
	log.Record(entry)
	log.Close()

	var fields map[string]any
	require.NoError(t, json.Unmarshal(output.Bytes(), &fields))
	require.Subset(t, fields, map[string]any{"path": `/","status":1`, "status": 200.0, "trace_id": "0af7651916cd43dd8448eb211c80319c"})
	require.NotContains(t, output.String(), "secret")
}

func TestBlockedAndFailedOutputDropsAndCountsEntries(t *testing.T) {
	reader, writer := io.Pipe()
	metrics := prometheus.NewRegistry()
	log := New(writer, metrics)
	for range 2 * queueCapacity {
		log.Record(NewEntry(nil, &rewrite.Peer{}))
	}
	reader.Close()
	log.Close()
	families, err := metrics.Gather()
	require.NoError(t, err)
	require.EqualValues(t, 2*queueCapacity, families[0].Metric[0].GetCounter().GetValue())
}

func TestCloseReturnsWhileTheOutputIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		log, startTime := New(writer, prometheus.NewRegistry()), time.Now()
		log.Record(NewEntry(nil, &rewrite.Peer{}))
		log.Close()
		require.Equal(t, closeTimeout, time.Since(startTime))
		reader.Close()
		<-log.done
	})
}
