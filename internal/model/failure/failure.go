// Package failure defines the platform's error codes and maps each one to its
// HTTP status, delivery state and message.
package failure

import "net/http"

// Code identifies why the platform, and not the app, answered a request.
// The numeric values travel in session frames, so they never change.
type Code uint8

// The codes. None is the zero value and means success.
const (
	None Code = iota
	ServiceNotFound
	ConcurrencyLimit
	QueueFull
	WakeTimeout
	RestoreFailed
	NoCapacity
	Unavailable
	InstanceFailed
	HostLost
	DeadlineExceeded
)

// Values of the Cirrus-Delivery header.
const (
	DeliveryNone    = "none"
	DeliveryUnknown = "unknown"
)

// Description is what a client is told about a Code.
type Description struct {
	Name     string // value of Cirrus-Error
	Status   int
	Delivery string // value of Cirrus-Delivery
	Message  string
}

var descriptions = [...]Description{
	ServiceNotFound:  {"service_not_found", http.StatusNotFound, DeliveryNone, "no service is deployed at this host name"},
	ConcurrencyLimit: {"concurrency_limit", http.StatusTooManyRequests, DeliveryNone, "the service is at its max_concurrency"},
	QueueFull:        {"queue_full", http.StatusServiceUnavailable, DeliveryNone, "the buffer of requests waiting for an instance is full"},
	WakeTimeout:      {"wake_timeout", http.StatusServiceUnavailable, DeliveryNone, "no instance became ready within the wake timeout"},
	RestoreFailed:    {"restore_failed", http.StatusServiceUnavailable, DeliveryNone, "the service could not be restored from its snapshot"},
	NoCapacity:       {"no_capacity", http.StatusServiceUnavailable, DeliveryNone, "the service's hosts are overloaded or full, or its project is at its share of their connections or socket memory"},
	Unavailable:      {"unavailable", http.StatusServiceUnavailable, DeliveryNone, "no host can admit requests for this service"},
	InstanceFailed:   {"instance_failed", http.StatusBadGateway, DeliveryUnknown, "the instance failed before it responded"},
	HostLost:         {"host_lost", http.StatusBadGateway, DeliveryUnknown, "the connection to the host was lost before a response"},
	DeadlineExceeded: {"deadline_exceeded", http.StatusGatewayTimeout, DeliveryUnknown, "the request exceeded the service's deadline"},
}

// Describe returns the description of c. A code that this version does not
// define is described as HostLost, which makes no claim about delivery.
func (c Code) Describe() Description {
	if c == None || int(c) >= len(descriptions) {
		return descriptions[HostLost]
	}
	return descriptions[c]
}

// String returns the stable name of c.
func (c Code) String() string {
	if c == None {
		return "none"
	}
	return c.Describe().Name
}
