// Package membership decides whether a host may admit requests and whether its
// instances are known to be dead. It performs no I/O and reads no clock:
// messages and times go in, replies and store writes come out. No type is safe
// for concurrent use.
//
// A node runs a Lease. Every controller answers it with DecideRenewal, and
// every router answers it with a Witness. The leading controller runs a
// Detector. Safety does not depend on there being only one Detector, because
// each of its writes is a compare-and-swap.
//
// Every time.Time is a reading of the caller's own monotonic clock. Messages
// carry only durations. They may be lost, delayed, duplicated or reordered.
package membership

import (
	"fmt"
	"time"
)

// Timing holds the timeouts of the protocol. All nodes of a cluster must use the same values.
type Timing struct {
	// RenewInterval is the time between two renewals of a Lease.
	RenewInterval time.Duration
	// AdmissionLease is how long a host may admit after it sent a successful renewal.
	AdmissionLease time.Duration
	// SurvivalTimeout is how long instances may run after the host sent a
	// renewal that a controller granted or a witness majority answered.
	SurvivalTimeout time.Duration
	// SuspectTimeout is the silence after which a node becomes Suspect.
	SuspectTimeout time.Duration
	// InspectInterval is the time between two queries of the Detector to a router.
	InspectInterval time.Duration
	// SessionTimeout bounds how long a running host keeps the leases of a
	// session whose router has closed it, crashed or lost power.
	SessionTimeout time.Duration
	// WitnessReplaceTimeout is how long a Suspect router stays in the witness set.
	WitnessReplaceTimeout time.Duration
}

// DefaultTiming returns the timeouts of a production cluster.
func DefaultTiming() Timing {
	return Timing{
		RenewInterval:         time.Second,
		AdmissionLease:        5 * time.Second,
		SurvivalTimeout:       30 * time.Second,
		SuspectTimeout:        2500 * time.Millisecond,
		InspectInterval:       200 * time.Millisecond,
		SessionTimeout:        10 * time.Second,
		WitnessReplaceTimeout: 5 * time.Second,
	}
}

// Validate checks the timeouts against each other.
func (t Timing) Validate() error {
	for _, rule := range []struct {
		parameter      string
		value, minimum time.Duration
		reason         string
	}{
		{"inspect_interval", t.InspectInterval, time.Millisecond, "the timer resolution"},
		{"renew_interval", t.RenewInterval, 2 * t.InspectInterval, "2 x inspect_interval"},
		{"admission_lease", t.AdmissionLease, 3 * t.RenewInterval, "3 x renew_interval"},
		{"suspect_timeout", t.SuspectTimeout, 5 * t.RenewInterval / 2, "2.5 x renew_interval"},
		{"survival_timeout", t.SurvivalTimeout, 2 * t.AdmissionLease, "2 x admission_lease"},
		{"session_timeout", t.SessionTimeout, t.RenewInterval, "renew_interval"},
		{"witness_replace_timeout", t.WitnessReplaceTimeout, t.RenewInterval, "renew_interval"},
	} {
		if rule.value < rule.minimum {
			return fmt.Errorf("%s %s is below the minimum of %s (%s)", rule.parameter, rule.value, rule.minimum, rule.reason)
		}
	}
	return nil
}

// FenceDelay is how long admission must be withheld before a host is Fenced.
func (t Timing) FenceDelay() time.Duration {
	return addDrift(t.AdmissionLease) + t.AdmissionLease/50
}

// DeathDelay is how long a host must be silent before it is Dead. The margin
// covers the time that the kernel takes to end the instances.
func (t Timing) DeathDelay() time.Duration {
	return addDrift(t.SurvivalTimeout) + t.SurvivalTimeout/30
}

// lostRequestLifetime bounds how long a request can stay open in an instance
// after its router lost the session: the host closes it within SessionTimeout,
// or stops running before that and loses its instances.
func (t Timing) lostRequestLifetime() time.Duration {
	return addDrift(t.SessionTimeout) + t.DeathDelay()
}

// addDrift returns an upper bound, on the local clock, for a duration on
// another node's clock. Clock rates may differ by 10%; the bound allows 12.5%.
func addDrift(duration time.Duration) time.Duration { return duration + duration/8 }

// subtractDrift returns the corresponding lower bound.
func subtractDrift(duration time.Duration) time.Duration { return duration - duration/9 }

func maxTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
