package telemetry

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/requestlog"
)

const benchmarkHead = "GET /api/items/42?page=3 HTTP/1.1\r\nHost: shop.example.com\r\nUser-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0\r\n" +
	"Accept: */*\r\nAccept-Encoding: gzip, br\r\nX-Forwarded-For: 203.0.113.7\r\nX-Forwarded-Host: shop.example.com\r\nX-Forwarded-Proto: https\r\n" +
	"Forwarded: for=203.0.113.7;host=\"shop.example.com\";proto=https\r\nVia: 2 cirrus\r\nCirrus-Request-Id: 7b8c58a8416928c32cba67f773fadf18\r\n\r\n"

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRequest reports the CPU time for each request of a host with a number of services that each have a rate of
// requests per second. One iteration is a minute of that, with its writes and syncs. Each service has secrets.
func BenchmarkRequest(b *testing.B) {
	for _, load := range []struct{ serviceCount, rate int }{{3, 10}, {100, 1}, {100, 10}, {2000, 1}, {1, 10_000}} {
		b.Run(fmt.Sprintf("services=%d/rate=%d", load.serviceCount, load.rate), func(b *testing.B) {
			store, head := Open(b.TempDir()), []byte(benchmarkHead)
			secrets := NewSecrets([]string{"q7Zk+Vt3/9xLmP2aRw8sYb==", "postgres://shop:8sYbq7Zk@db.example.com/shop"})
			sources := make([]Source, load.serviceCount)
			for index := range sources {
				sources[index] = Source{naming.FormatIdentity("service", uint64(index+1)), 1}
			}
			requestCount, startTime := 0, readCPUTime(b)
			for b.Loop() {
				for range checkpointInterval / flushInterval {
					for range load.serviceCount * load.rate * int(flushInterval/time.Second) {
						requestCount++
						source, latency := sources[requestCount%len(sources)], time.Duration(500+requestCount*997%30_011)*time.Microsecond
						store.CountResponse(source, 200, latency)
						store.LogRequest(source, "host-1-abcdef-1", secrets, &requestlog.Line{
							Head: requestlog.ParseHead(head), Status: 200, Outcome: requestlog.OutcomeComplete, Duration: latency,
						})
					}
					store.Flush()
				}
				store.writeCheckpoint()
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(requestCount), "cpu-ns/request")
		})
	}
}

// BenchmarkReadTotals is a host's part of a scrape of 1,000 active services, with their files in the page cache.
func BenchmarkReadTotals(b *testing.B) {
	store, services := Open(b.TempDir()), make([]naming.ServiceIdentity, 1000)
	for index := range services {
		services[index] = naming.FormatIdentity("service", uint64(index+1))
		store.CountResponse(Source{services[index], 1}, 200, time.Millisecond)
	}
	flushAndCheckpoint(store)
	for b.Loop() {
		for _, service := range services {
			if rows, err := store.ReadTotals(service); err != nil || len(rows) != 1 {
				b.Fatalf("service %s has %d rows: %v", service, len(rows), err)
			}
		}
	}
}
