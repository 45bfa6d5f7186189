// Package appconfig turns what a developer writes (deploy flags, cirrus.toml and
// .cirrusignore) into a deploy request. It checks syntax; the controller checks ranges.
package appconfig

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/durationpb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

type request = cirrusv1.DeployRequest

// Option is a deploy flag and, with underscores for hyphens, a key of cirrus.toml.
type Option struct {
	Flag string
	// Usage has the name of the value in back quotes, as package pflag expects.
	Usage        string
	IsRepeatable bool
	// ImplicitValue, if set, is the value of the flag without "=VALUE".
	ImplicitValue string
	// reset, if set, runs before the values of one source are applied.
	reset func(*request)
	set   func(*request, string) error
}

// Apply stores values in target. For an option that is not repeatable, the last value wins.
func (o Option) Apply(target *cirrusv1.DeployRequest, values []string) error {
	if target.Settings == nil {
		target.Settings = &cirrusv1.Settings{}
	}
	if o.reset != nil {
		o.reset(target)
	}
	for _, value := range values {
		if err := o.set(target, value); err != nil {
			return err
		}
	}
	return nil
}

// Options lists every option. The defaults in the usage texts apply to a service's first deploy.
var Options = []Option{
	{Flag: "idle-timeout", Usage: "idle `duration` before an instance is released (default 30s)",
		set: func(r *request, text string) error { return parseDuration(text, &r.Settings.IdleTimeout) }},
	{Flag: "max-concurrency", Usage: "hard cap on the `count` of open requests and streams, across revisions (default 1000)",
		set: func(r *request, text string) error { return ParseCount(text, &r.Settings.MaxConcurrency) }},
	{Flag: "instance-concurrency", Usage: "`count` of open requests and streams per instance (default 100)",
		set: func(r *request, text string) error { return ParseCount(text, &r.Settings.InstanceConcurrency) }},
	{Flag: "deadline", Usage: "longest `duration` of a request or stream (default 24h)",
		set: func(r *request, text string) error { return parseDuration(text, &r.Settings.Deadline) }},
	{Flag: "queue-timeout", Usage: "`duration` to wait for a slot at the cap before refusing (default 0s)",
		set: func(r *request, text string) error { return parseDuration(text, &r.Settings.QueueTimeout) }},
	{Flag: "boot-timeout", Usage: "longest `duration` from start to readiness (default 30s)",
		set: func(r *request, text string) error { return parseDuration(text, &r.Settings.BootTimeout) }},
	{Flag: "shutdown-timeout", Usage: "`duration` between SIGTERM and SIGKILL when an instance stops (default 10s)",
		set: func(r *request, text string) error { return parseDuration(text, &r.Settings.ShutdownTimeout) }},
	{Flag: "memory", Usage: "memory limit per instance, as a `size` (default 512MiB)",
		set: func(r *request, text string) error { return ParseSize(text, &r.Settings.MemoryBytes) }},
	{Flag: "cpu", Usage: "CPU limit per instance, in `cores` (default 2)",
		set: func(r *request, text string) error { return ParseCores(text, &r.Settings.CpuMillicores) }},
	{Flag: "port", Usage: "`port` on which the app listens, and the value of $PORT (default: the image's only EXPOSE, or else 8080)",
		set: func(r *request, text string) error { return ParseCount(text, &r.Settings.Port) }},
	{Flag: "protocol", Usage: "`protocol` that the app speaks: http1, or h2c for gRPC (default http1)",
		set: func(r *request, text string) error { r.Settings.Protocol = new(strings.ToLower(text)); return nil }},
	{Flag: "app-connections", Usage: "`mode` of the connections to the app: per-client keeps one for each client connection, per-request opens one for each request (default per-client)",
		set: func(r *request, text string) error {
			r.Settings.AppConnections = new(strings.ToLower(text))
			return nil
		}},
	{Flag: "start-mode", Usage: "`mode` in which instances start: auto to boot and later resume the idle instance, boot to boot at every wake, or clone to copy one boot (default auto)",
		set: func(r *request, text string) error { r.Settings.StartMode = new(strings.ToLower(text)); return nil }},
	{Flag: "suspend", Usage: "`mode` for saving an idle instance with its connections: always, never, or auto unless start-mode is set or the app misbehaves after a sleep (default auto)",
		set: func(r *request, text string) error { r.Settings.Suspend = new(strings.ToLower(text)); return nil }},
	{Flag: "share-snapshot", Usage: "`boolean`: share one snapshot, and the values generated during its boot, with equal services of the project", ImplicitValue: "true",
		set: func(r *request, text string) error { return parseBoolean(text, &r.Settings.ShareSnapshot) }},
	{Flag: "readiness-path", Usage: "`path` that must answer with a status below 400 before the app counts as ready",
		set: func(r *request, text string) error { r.Settings.ReadinessPath = &text; return nil }},
	{Flag: "after-restore-path", Usage: "`path` that receives a POST after each restore, before any request",
		set: func(r *request, text string) error { r.Settings.AfterRestorePath = &text; return nil }},
	{Flag: "warmup", Usage: "GET `request` sent before the snapshot, as \"PATH [COUNT]\"; repeatable; empty for none", IsRepeatable: true,
		reset: func(r *request) { r.Settings.Warmup = &cirrusv1.Warmup{} }, set: addWarmupRequest},
	{Flag: "env", Usage: "environment variable, as `KEY=VALUE`; repeatable", IsRepeatable: true, set: addVariable},
	{Flag: "secret", Usage: "secret environment variable, as `KEY=VALUE`, or KEY to copy it from this environment; repeatable", IsRepeatable: true, set: addSecret},
	{Flag: "unset-env", Usage: "`KEY` of a variable or secret to remove; repeatable", IsRepeatable: true,
		set: func(r *request, key string) error {
			removeVariable(r, key)
			r.UnsetEnv = append(r.UnsetEnv, key)
			return nil
		}},
}

func parseDuration(text string, target **durationpb.Duration) error {
	duration, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
	if err != nil {
		return fmt.Errorf("%q is not a duration such as 500ms, 30s or 2h", text)
	}
	*target = durationpb.New(duration)
	return nil
}

func parseBoolean(text string, target **bool) error {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return fmt.Errorf("%q is neither true nor false", text)
	}
	*target = &value
	return nil
}

// ParseCount stores the integer in text in an optional field.
func ParseCount(text string, target **int32) error {
	count, err := strconv.ParseInt(text, 10, 32)
	if err != nil {
		return fmt.Errorf("%q is not an integer up to %d", text, math.MaxInt32)
	}
	*target = new(int32(count))
	return nil
}

// ParseCores stores the number of cores in text, as millicores, in an optional field.
func ParseCores(text string, target **int32) error {
	cores, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(cores) || math.Abs(cores) > math.MaxInt32/1000 {
		return fmt.Errorf("%q is not a number of cores such as 0.5 or 4", text)
	}
	millicores := int32(math.Round(cores * 1000))
	if millicores == 0 && cores != 0 { // A quota of 0 is unlimited.
		return fmt.Errorf("%q is below the minimum of 0.001 cores", text)
	}
	*target = &millicores
	return nil
}

// ParseSize stores the byte count in text in an optional field.
func ParseSize(text string, target **int64) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") { // "1,5GB" would parse as 15 GB.
		return fmt.Errorf("%q is not a size such as 512MiB or 1.5GiB", text)
	}
	if size == 0 && strings.ContainsAny(text, "123456789") { // A quota of 0 is unlimited.
		return fmt.Errorf("%q is less than one byte", text)
	}
	*target = new(int64(size))
	return nil
}

func addWarmupRequest(r *request, text string) error {
	fields := strings.Fields(text)
	if len(fields) == 0 {
		return nil
	}
	count := new(int32(1))
	if len(fields) > 2 || (len(fields) == 2 && ParseCount(fields[1], &count) != nil) {
		return fmt.Errorf("%q is not of the form \"/PATH [COUNT]\"", text)
	}
	r.Settings.Warmup.Requests = append(r.Settings.Warmup.Requests, &cirrusv1.WarmupRequest{Path: fields[0], Count: *count})
	return nil
}

// removeVariable lets a flag override what cirrus.toml says about key.
func removeVariable(r *request, key string) {
	delete(r.Env, key)
	delete(r.Secrets, key)
}

func setVariable(r *request, variables *map[string]string, key, value string) error {
	if !utf8.ValidString(key + "=" + value) {
		return fmt.Errorf("variable %q is not valid UTF-8; encode a binary value, for example with base64", key)
	}
	removeVariable(r, key)
	if *variables == nil {
		*variables = map[string]string{}
	}
	(*variables)[key] = value
	return nil
}

func addVariable(r *request, text string) error {
	key, value, hasValue := strings.Cut(text, "=")
	if !hasValue || key == "" {
		return fmt.Errorf("%q is not of the form KEY=VALUE", text)
	}
	return setVariable(r, &r.Env, key, value)
}

// addSecret never quotes text in an error, since a mistyped argument may be the secret itself.
func addSecret(r *request, text string) error {
	key, value, hasValue := strings.Cut(text, "=")
	if !hasValue {
		value, hasValue = os.LookupEnv(key)
	}
	if !hasValue || key == "" {
		return errors.New("expected KEY=VALUE, or the KEY of a variable that is set in this environment")
	}
	return setVariable(r, &r.Secrets, key, value)
}
