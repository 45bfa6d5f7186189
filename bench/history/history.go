// Package history stores what each client operation sent and received, as one JSON object per line.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/workload"
)

const formatVersion = 1

// Outcome is how an operation ended.
type Outcome string

// The outcomes.
const (
	// Complete: the response or stream ended cleanly with exactly the expected bytes, or the deploy was acknowledged.
	Complete Outcome = "complete"
	// Aborted: the client disconnected, as scheduled or because the run ended. Every byte until then was correct.
	Aborted Outcome = "aborted"
	// PlatformError: the response had a Cirrus-Error header.
	PlatformError Outcome = "platform_error"
	// ConnectFailed: no router accepted the connection, so nothing was sent.
	ConnectFailed Outcome = "connect_failed"
	// Broken: the client saw a transport error, or the deploy was not acknowledged.
	Broken Outcome = "broken"
	// DeadlineExceeded: the client disconnected at the timeout of its traffic entry. Every byte until then was correct.
	DeadlineExceeded Outcome = "deadline_exceeded"
	// TimedOut: the client stopped waiting at the generator's timeout, which no working platform reaches.
	TimedOut Outcome = "timed_out"
	// Wrong: the response had an unexpected status or wrong bytes, or ended cleanly but early.
	Wrong Outcome = "wrong"
)

// Record is one operation. Times are Unix nanoseconds; zero means that the event did not occur.
type Record struct {
	// ID is the id parameter that the test app logs.
	ID      string        `json:"id"`
	Traffic string        `json:"traffic"`
	Kind    workload.Kind `json:"kind"`
	Service string        `json:"service"`
	// Router is the plain-HTTP address of the router to whose Endpoint the client connected.
	Router   string            `json:"router,omitempty"`
	Endpoint workload.Endpoint `json:"endpoint,omitempty"`
	Protocol workload.Protocol `json:"protocol,omitempty"`
	// Connection is the ID of the operation that opened the connection, and ConnectTime is when it began to.
	Connection  string `json:"connection,omitempty"`
	ConnectTime int64  `json:"connect_time,omitempty"`
	IsWarmup    bool   `json:"is_warmup,omitempty"`

	ScheduledTime int64         `json:"scheduled_time"`
	StartTime     int64         `json:"start_time"`
	FirstByteTime int64         `json:"first_byte_time,omitempty"`
	EndTime       int64         `json:"end_time"`
	AppDelay      time.Duration `json:"app_delay,omitempty"`
	// OpenUntilTime is a time before which the app cannot have sent a stream's last received message.
	OpenUntilTime int64 `json:"open_until_time,omitempty"`

	Outcome      Outcome `json:"outcome"`
	Error        string  `json:"error,omitempty"`
	Status       int     `json:"status,omitempty"`
	MessageCount int     `json:"message_count,omitempty"`
	// GRPCCode is the name of a failed call's status code, such as "Unavailable".
	GRPCCode string `json:"grpc_code,omitempty"`

	// These come from response headers. For a deploy, Revision is the acknowledged
	// revision and AppVersion is what its instances send as App-Version.
	Revision   string `json:"revision,omitempty"`
	AppVersion string `json:"app_version,omitempty"`
	Instance   string `json:"instance,omitempty"`
	BootID     string `json:"boot_id,omitempty"`
	IsWake     bool   `json:"is_wake,omitempty"`
	ErrorCode  string `json:"error_code,omitempty"`
	Delivery   string `json:"delivery,omitempty"`
	RetryAfter string `json:"retry_after,omitempty"`
}

// HasFailed reports whether the operation ended in a way that the client did not choose.
func (r *Record) HasFailed() bool { return r.Outcome != Complete && r.Outcome != Aborted }

type fileHeader struct {
	Version int `json:"version"`
}

// WriteFile stores records at path, compressed with Zstandard.
func WriteFile(path string, records []*Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(fileHeader{formatVersion})
	for index := 0; index < len(records) && err == nil; index++ {
		err = encoder.Encode(records[index])
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

// ReadFiles calls readFile for the paths in parallel and concatenates the results.
func ReadFiles[T any](paths []string, readFile func(path string) ([]T, error)) ([]T, error) {
	parts := make([][]T, len(paths))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		readers.Go(func() (err error) {
			parts[index], err = readFile(path)
			return err
		})
	}
	err := readers.Wait()
	return slices.Concat(parts...), err
}

// ReadFile is the inverse of WriteFile.
func ReadFile(path string) ([]*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	decoder := json.NewDecoder(decompressor)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil || header.Version != formatVersion {
		return nil, fmt.Errorf("%s is not a history file of version %d", path, formatVersion)
	}
	var records []*Record
	for {
		record := &Record{}
		if err := decoder.Decode(record); errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: record %d: %w", path, len(records)+1, err)
		}
		records = append(records, record)
	}
}
