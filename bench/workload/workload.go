// Package workload parses workload files and expands them into a seeded schedule of operations.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/model/naming"
)

const formatVersion = 1

// Workload is the content of a workload file. bench/README.md documents each field.
type Workload struct {
	Version     int    `json:"version"`
	Description string `json:"description"`
	Seed        uint64 `json:"seed"`
	// Warmup precedes Duration. Its operations are verified, but not timed.
	Warmup   Duration  `json:"warmup"`
	Duration Duration  `json:"duration"`
	Groups   []Group   `json:"groups"`
	Traffic  []Traffic `json:"traffic"`
}

// RealGroupName names the group whose services run the apps of package realapps.
const RealGroupName = "real"

// Group is a set of services. They run the test app, unless its name is RealGroupName.
type Group struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	// Images is the number of distinct snapshots that the services share.
	Images        int `json:"images"`
	HeapMegabytes int `json:"heap_mb"`
	// Settings maps deploy flags, without their leading hyphens, to values.
	Settings map[string]string `json:"settings"`
	// AlternatesStartModes gives the default start mode to each service with an even index that would be cloned.
	AlternatesStartModes bool `json:"alternates_start_modes"`
	// Broker applies only in the fault suite, which runs that server.
	Broker BrokerUse `json:"broker"`
	// UsesOCIImage applies only there too. Each deploy then puts a layer of its own on a base with the test app.
	UsesOCIImage bool `json:"uses_oci_image"`
}

// GetStartMode returns the start mode of the service at index. Unless Settings has one, the test app is cloned,
// so that a few snapshots serve any number of services. A real app, or one that connects during its boot, gets the default.
func (g *Group) GetStartMode(index int) string {
	if mode, exists := g.Settings["start-mode"]; exists {
		return mode
	}
	if g.RunsRealApps() || g.Broker != "" && g.Broker != BrokerLazy || g.AlternatesStartModes && index%2 == 0 {
		return "auto"
	}
	return "clone"
}

// BrokerUse is what each instance does with its one outbound connection. The zero value means that it has none.
type BrokerUse string

// The uses. All but BrokerLazy connect during the boot.
const (
	BrokerSession BrokerUse = "session"
	// BrokerLazy connects at the first request.
	BrokerLazy BrokerUse = "lazy"
	// BrokerQueue receives jobs at random times.
	BrokerQueue BrokerUse = "queue"
	// BrokerLock holds the service's exclusive lock, and waits for it before it listens.
	BrokerLock BrokerUse = "lock"
)

// FormatService returns the name of the service at index.
func (g Group) FormatService(index int) string { return g.Name + "-" + strconv.Itoa(index) }

// RunsRealApps reports whether the group's name is RealGroupName.
func (g Group) RunsRealApps() bool { return g.Name == RealGroupName }

// Kind is what an operation does.
type Kind string

// The kinds.
const (
	KindRequest   Kind = "request"
	KindEvents    Kind = "events"
	KindWebSocket Kind = "websocket"
	KindDeploy    Kind = "deploy"
)

// Protocol is what a client speaks. The zero value is HTTP/1.1.
type Protocol string

// The protocols.
const (
	ProtocolHTTP1 Protocol = ""
	ProtocolHTTP2 Protocol = "http2"
	// ProtocolGRPC needs a group with the setting protocol=h2c. Each call has its own connection.
	ProtocolGRPC Protocol = "grpc"
)

// Endpoint is where a client connects. The zero value is a router's plain-HTTP listener.
type Endpoint string

// The endpoints.
const (
	EndpointPlain Endpoint = ""
	EndpointTLS   Endpoint = "tls"
	// EndpointProxy is a trusted HTTP proxy that pools its connections to a router. Each operation has its own connection to the proxy.
	EndpointProxy Endpoint = "proxy"
)

// Traffic is one source of operations.
type Traffic struct {
	Name       string     `json:"name"`
	Kind       Kind       `json:"kind"`
	Group      string     `json:"group"`
	Arrival    Arrival    `json:"arrival"`
	Popularity Popularity `json:"popularity"`
	Protocol   Protocol   `json:"protocol"`
	Endpoint   Endpoint   `json:"endpoint"`
	// AbortsUploads makes an abort occur at a byte of the request, even inside a TLS record or a frame, instead of at a time.
	AbortsUploads bool `json:"aborts_uploads"`
	// MaxConnections, if positive, bounds the operations in progress. Others wait,
	// and that counts as latency. Without it, a brief stall at a high rate starts
	// so many connections that no target recovers.
	MaxConnections int `json:"max_connections"`
	// Timeout, if positive, is how long after an operation's start its client disconnects.
	Timeout Duration `json:"timeout"`
	// NewConnectionFraction of the requests do not use a pooled connection. Streams never do.
	NewConnectionFraction float64      `json:"new_connection_fraction"`
	SlowReaderFraction    float64      `json:"slow_reader_fraction"`
	AbortFraction         float64      `json:"abort_fraction"`
	RequestBytes          Distribution `json:"request_bytes"`
	ResponseBytes         Distribution `json:"response_bytes"`
	AppDelayMillis        Distribution `json:"app_delay_ms"`
	MessageCount          Distribution `json:"messages"`
	MessageIntervalMillis Distribution `json:"message_interval_ms"`
}

// Duration is a time.Duration that JSON writes as text, such as "1.5s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err == nil && d.Duration < 0 {
		err = fmt.Errorf("duration %q is negative", text)
	}
	return err
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	workload := &Workload{}
	if err = decodeStrictly(data, workload); err == nil {
		err = workload.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return workload, nil
}

func decodeStrictly(data []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}

// GetEnd returns the offset at which the schedule ends.
func (w *Workload) GetEnd() time.Duration { return w.Warmup.Duration + w.Duration.Duration }

// ScaleBy multiplies the numbers of services and images, and the rates and counts of arrivals, by factor.
func (w *Workload) ScaleBy(factor float64) {
	scaleCount := func(count int) int { return int(math.Ceil(factor * float64(count))) }
	for index := range w.Groups {
		group := &w.Groups[index]
		group.Count, group.Images = scaleCount(group.Count), scaleCount(group.Images)
	}
	for index := range w.Traffic {
		arrival := &w.Traffic[index].Arrival
		arrival.Rate, arrival.Count = factor*arrival.Rate, scaleCount(arrival.Count)
	}
}

// ReplaceTimeouts sets the Timeout of each Traffic that has one.
func (w *Workload) ReplaceTimeouts(timeout time.Duration) {
	for index := range w.Traffic {
		if w.Traffic[index].Timeout.Duration > 0 {
			w.Traffic[index].Timeout.Duration = timeout
		}
	}
}

func (w *Workload) findGroup(name string) *Group {
	if index := slices.IndexFunc(w.Groups, func(group Group) bool { return group.Name == name }); index >= 0 {
		return &w.Groups[index]
	}
	return nil
}

func (w *Workload) validate() error {
	if w.Version != formatVersion {
		return fmt.Errorf("version is %d, expected %d", w.Version, formatVersion)
	}
	if w.Duration.Duration == 0 {
		return errors.New("duration is missing")
	}
	for _, group := range w.Groups {
		if err := naming.ValidateName("group name", group.Name); err != nil {
			return err
		}
		if err := checkChoice("broker", group.Broker, "", BrokerSession, BrokerLazy, BrokerQueue, BrokerLock); err != nil {
			return fmt.Errorf("group %q: %w", group.Name, err)
		}
		if group.Images < 1 || group.Images > group.Count {
			return fmt.Errorf("group %q: images %d must be between 1 and count %d", group.Name, group.Images, group.Count)
		}
	}
	for _, traffic := range w.Traffic {
		err := errors.Join(traffic.Arrival.validate(), traffic.Popularity.validate(), checkChoice("kind", traffic.Kind, KindRequest, KindEvents, KindWebSocket, KindDeploy))
		err = errors.Join(err, checkChoice("protocol", traffic.Protocol, ProtocolHTTP1, ProtocolHTTP2, ProtocolGRPC), checkChoice("endpoint", traffic.Endpoint, EndpointPlain, EndpointTLS, EndpointProxy))
		if traffic.Kind == KindWebSocket && traffic.Protocol != ProtocolHTTP1 {
			err = fmt.Errorf("kind %q cannot use protocol %q", traffic.Kind, traffic.Protocol)
		}
		if traffic.Group == RealGroupName && traffic.Kind != KindRequest {
			err = fmt.Errorf("kind %q cannot use group %q", traffic.Kind, traffic.Group)
		}
		if w.findGroup(traffic.Group) == nil {
			err = fmt.Errorf("group %q is not defined", traffic.Group)
		}
		if err != nil {
			return fmt.Errorf("traffic %q: %w", traffic.Name, err)
		}
	}
	return nil
}

func checkChoice[T ~string](parameter string, value T, choices ...T) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s %q must be one of %q", parameter, value, choices)
	}
	return nil
}
