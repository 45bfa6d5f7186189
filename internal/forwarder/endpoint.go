package forwarder

// Protocol is what an app speaks on its port: the service setting `protocol`.
type Protocol uint8

// The protocols.
const (
	ProtocolHTTP1 Protocol = iota // "http1", the default
	ProtocolH2C                   // "h2c": HTTP/2 with prior knowledge, as gRPC servers need
)

// Instance is the part of driver.Instance that the forwarder uses.
type Instance interface {
	Connect() (fd int, err error)
	Restored() <-chan struct{}
	Exited() <-chan struct{}
}

// Endpoint holds the connections to one instance.
type Endpoint struct {
	instance Instance
	protocol Protocol
}

// NewEndpoint returns the Endpoint that every lease on instance must share. It does no I/O.
func NewEndpoint(instance Instance, protocol Protocol) *Endpoint {
	return &Endpoint{instance: instance, protocol: protocol}
}

// Close closes the idle connections. Call it when the instance stops or exits.
// It does not block, and may be called from any goroutine, repeatedly.
func (e *Endpoint) Close() {}
