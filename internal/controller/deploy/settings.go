package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

const (
	maxConcurrency = 1_000_000
	maxDuration    = 365 * 24 * time.Hour
	maxBootTimeout = 10 * time.Minute
	maxPathLength  = 1024
	maxWarmupCount = 1000
	// maxShutdownTimeout keeps the promise that an idle service holds no memory after 60 s.
	maxShutdownTimeout = 55 * time.Second
)

// The values of Settings.AppConnections.
const (
	connectionsPerClient  = "per-client"
	connectionsPerRequest = "per-request"
)

var protocols = map[string]clusterv1.AppProtocol{
	"http1": clusterv1.AppProtocol_APP_PROTOCOL_HTTP1,
	"h2c":   clusterv1.AppProtocol_APP_PROTOCOL_H2C,
}

func newDefaultSettings() *cirrusv1.Settings {
	return &cirrusv1.Settings{
		IdleTimeout:         durationpb.New(30 * time.Second),
		MaxConcurrency:      new(int32(1000)),
		InstanceConcurrency: new(int32(100)),
		Deadline:            durationpb.New(24 * time.Hour),
		QueueTimeout:        durationpb.New(0),
		MemoryBytes:         new(int64(512 << 20)),
		CpuMillicores:       new(int32(2000)),
		Port:                new(int32(0)),
		ReadinessPath:       new(""),
		Warmup:              &cirrusv1.Warmup{},
		AfterRestorePath:    new(""),
		Protocol:            new("http1"),
		AppConnections:      new(connectionsPerClient),
		BootTimeout:         durationpb.New(30 * time.Second),
		ShutdownTimeout:     durationpb.New(10 * time.Second),
		StartMode:           new(startModeAuto),
		Suspend:             new("auto"),
		ShareSnapshot:       new(false),
	}
}

// overrideSettings replaces each field that overrides sets. proto.Merge would mix
// the seconds of one duration with the nanoseconds of another.
func overrideSettings(settings, overrides *cirrusv1.Settings) {
	for field, value := range proto.CloneOf(overrides).ProtoReflect().Range {
		settings.ProtoReflect().Set(field, value)
	}
	settings.Protocol = new(strings.ToLower(settings.GetProtocol()))
	settings.AppConnections = new(strings.ToLower(settings.GetAppConnections()))
	settings.Suspend = new(strings.ToLower(settings.GetSuspend()))
	settings.StartMode = new(strings.ToLower(settings.GetStartMode()))
	for _, request := range settings.Warmup.Requests {
		request.Count = cmp.Or(request.Count, 1)
	}
}

// byteSize formats like the CLI's --memory flag.
type byteSize int64

func (b byteSize) String() string {
	if b < 0 {
		return fmt.Sprintf("%dB", int64(b))
	}
	return strings.ReplaceAll(humanize.IBytes(uint64(b)), " ", "")
}

func validateSettings(settings *cirrusv1.Settings) error {
	var protocolError error
	if _, isKnown := protocols[settings.GetProtocol()]; !isKnown {
		protocolError = fmt.Errorf(`protocol %.40q is neither "http1" nor "h2c"`, settings.GetProtocol())
	}
	return errors.Join(
		checkDuration("idle_timeout", settings.IdleTimeout, 10*time.Millisecond, maxDuration),
		checkRange("max_concurrency", settings.GetMaxConcurrency(), 1, maxConcurrency),
		checkRange("instance_concurrency", settings.GetInstanceConcurrency(), 1, maxConcurrency),
		checkDuration("deadline", settings.Deadline, time.Millisecond, maxDuration),
		checkDuration("queue_timeout", settings.QueueTimeout, 0, time.Hour),
		checkRange("memory", byteSize(settings.GetMemoryBytes()), 8<<20, 1<<40),
		checkRange("cpu", float64(settings.GetCpuMillicores())/1000, 0.1, 64),
		checkRange("port", settings.GetPort(), 0, math.MaxUint16),
		checkDuration("boot_timeout", settings.BootTimeout, 100*time.Millisecond, maxBootTimeout),
		checkDuration("shutdown_timeout", settings.ShutdownTimeout, 10*time.Millisecond, maxShutdownTimeout),
		checkPath("readiness_path", cmp.Or(settings.GetReadinessPath(), "/")),
		checkPath("after_restore_path", cmp.Or(settings.GetAfterRestorePath(), "/")),
		checkWarmup(settings.Warmup.Requests),
		checkStartMode(settings.GetStartMode()),
		checkSuspendMode(settings.GetSuspend()),
		checkAppConnections(settings.GetAppConnections()),
		protocolError,
	)
}

func checkAppConnections(mode string) error {
	if mode != connectionsPerClient && mode != connectionsPerRequest {
		return fmt.Errorf("app_connections %.40q is neither %q nor %q", mode, connectionsPerClient, connectionsPerRequest)
	}
	return nil
}

func checkRange[T cmp.Ordered](parameter string, value, minimum, maximum T) error {
	if value < minimum {
		return fmt.Errorf("%s %v is below the minimum of %v", parameter, value, minimum)
	}
	if value > maximum {
		return fmt.Errorf("%s %v is above the maximum of %v", parameter, value, maximum)
	}
	return nil
}

func checkDuration(parameter string, value *durationpb.Duration, minimum, maximum time.Duration) error {
	if err := value.CheckValid(); err != nil {
		return fmt.Errorf("%s: %w", parameter, err)
	}
	return checkRange(parameter, value.AsDuration(), minimum, maximum)
}

// checkPath accepts only what can stand in an HTTP request line.
func checkPath(parameter, path string) error {
	if len(path) > maxPathLength {
		return fmt.Errorf("%s has %d bytes, above the maximum of %d", parameter, len(path), maxPathLength)
	}
	_, err := url.ParseRequestURI(path)
	if err != nil || !strings.HasPrefix(path, "/") || strings.ContainsFunc(path, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("%s %q must start with / and be percent-encoded", parameter, path)
	}
	return nil
}

func checkWarmup(requests []*cirrusv1.WarmupRequest) error {
	totalCount := 0
	for _, request := range requests {
		if err := errors.Join(checkPath("warmup path", request.Path), checkRange("warmup count", request.Count, 1, maxWarmupCount)); err != nil {
			return err
		}
		totalCount += int(request.Count)
	}
	return checkRange("warmup request total", totalCount, 0, maxWarmupCount)
}
