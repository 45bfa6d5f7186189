package escrow

import (
	"encoding/json"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

const messageFormatVersion = 2

// Envelope addresses a Message to a host.
type Envelope struct {
	To      string
	Message Message
	// ChecksReachability asks the caller for a KindUnreachable from To, if To accepts no TCP connection.
	ChecksReachability bool
}

// Ballot identifies one tenure of a shard's home. The home's incarnation is part
// of it, so a restarted home takes over from itself without a new epoch.
type Ballot struct {
	Epoch       int64 `json:"epoch"`
	Incarnation int64 `json:"incarnation"`
}

// IsAfter reports whether b is a later tenure than other.
func (b Ballot) IsAfter(other Ballot) bool {
	return b.Epoch > other.Epoch || b.Epoch == other.Epoch && b.Incarnation > other.Incarnation
}

// Kind is the type of a Message.
type Kind uint8

// The kinds. They travel between hosts, so their values never change.
const (
	// KindCollect asks a holder to promise the ballot and to send KindInventory.
	KindCollect Kind = iota + 1
	// KindGrant carries Grants to a holder.
	KindGrant
	// KindInventory carries Reports for all services of which the holder has a slot or a request.
	KindInventory
	// KindReport carries Reports for some services.
	KindReport
	// KindUnreachable answers Envelope.ChecksReachability. It does not travel, and has no other field.
	KindUnreachable
	// KindStart tells a host that the sender runs StartingService, or has run it. It and the following kinds belong to package suspension.
	KindStart
	// KindStartAcknowledgement returns the StartingService and StartSequence of a KindStart whose StartSequence is not zero.
	KindStartAcknowledgement
	// KindQueuedStop asks a start of StartingService to wait up to StartDelay for an exit on the sender. Zero reports that exit.
	KindQueuedStop
	// KindShutdown tells a home that the sender's last instance of StartingService shuts down or, without IsRunning, has exited.
	KindShutdown
	// KindStartQuery asks for a KindStartAnswer with the same StartingService and StartSequence. Only a release without run marks sends it.
	KindStartQuery
	// KindStartAnswer has IsRunning if the sender runs StartingService, or its final KindStart has not been acknowledged.
	KindStartAnswer
	// KindMarkQuery asks for a KindMarkAnswer with the same StartingService, which may be empty, and StartSequence.
	KindMarkQuery
	// KindMarkAnswer has the sender's RunMark of StartingService, and the Ballot that it has promised for that service.
	KindMarkAnswer
	// KindFinalMarks has the FinalMarks of a process that starts nothing more.
	KindFinalMarks
	// KindFinalMarksAcknowledgement has the ProcessID of a KindFinalMarks as its StartSequence.
	KindFinalMarksAcknowledgement
)

// Message is exchanged between the home of a shard and one holder. All values
// are absolute, so loss, duplication and reordering cost only time.
type Message struct {
	Kind              Kind   `json:"kind"`
	Shard             uint32 `json:"shard"`
	Ballot            Ballot `json:"ballot"`
	HolderIncarnation int64  `json:"holder_incarnation"`
	// ShardVersion is the shard record that the holder must load before it accepts
	// slots. Deploys before that version may not have waited for the holder.
	ShardVersion int64   `json:"shard_version,omitempty"`
	Grants       []Grant `json:"grants,omitempty"`
	// ReportSequence orders the messages of a holder.
	ReportSequence uint64   `json:"report_sequence,omitempty"`
	Reports        []Report `json:"reports,omitempty"`

	StartingService string        `json:"starting_service,omitempty"`
	StartSequence   uint64        `json:"start_sequence,omitempty"`
	StartDelay      time.Duration `json:"start_delay,omitempty"`
	IsRunning       bool          `json:"running,omitempty"`
	// ProcessID and RunClock are the sender's. They are zero if its release has no run marks.
	ProcessID  uint64            `json:"process_id,omitempty"`
	RunClock   uint64            `json:"run_clock,omitempty"`
	RunMark    uint64            `json:"run_mark,omitempty"`
	FinalMarks map[string]uint64 `json:"final_marks,omitempty"`
}

// Grant changes a holder's share of one service's cap. A holder applies each
// Sequence at most once and answers every copy.
type Grant struct {
	Service string `json:"service"`
	grantState
}

// grantState and reportState omit the key, since a home retains them for each dormant service.
type grantState struct {
	Sequence   uint64 `json:"sequence"`
	CapVersion uint64 `json:"cap_version,omitempty"`
	Slots      int    `json:"slots,omitempty"`
	// IsSaturated is the result of the previous sample, and RequestsSample requests the next.
	IsSaturated    bool `json:"saturated,omitempty"`
	RequestsSample bool `json:"requests_sample,omitempty"`
	gate.Signals
}

// Report is a holder's state for one service. Until it applies a later Grant,
// the holder never has more than max(Slots, OpenCount) requests open.
type Report struct {
	Service string `json:"service"`
	reportState
	// HasDeclined means that the holder had no room for the service since its previous report.
	HasDeclined bool `json:"declined,omitempty"`
	// Load is zero unless the holder has accepted to be in the spread.
	Load Load `json:"load,omitzero"`
}

// Load is one reading of a service's counters on a host.
type Load struct {
	// Time is on the host's own clock, so only its differences have a meaning.
	Time     time.Duration `json:"time"`
	CPUCount int           `json:"cpus"`
	// IsWarm means that the host has a ready instance.
	IsWarm        bool `json:"warm,omitempty"`
	InstanceCount int  `json:"instances,omitempty"`
	gate.Counters
}

// computeUtilization returns the fraction of the host that the service has used since the earlier reading previous.
func (l Load) computeUtilization(previous Load) float64 {
	return min(1, float64(l.BusyTime-previous.BusyTime)/float64(l.Time-previous.Time)/float64(max(1, l.CPUCount)))
}

type reportState struct {
	// GrantSequence echoes the last Grant applied.
	GrantSequence uint64 `json:"grant_sequence,omitempty"`
	CapVersion    uint64 `json:"cap_version,omitempty"`
	Slots         int    `json:"slots,omitempty"`
	// The next three fields are those of gate.Usage.
	OpenCount            int  `json:"open,omitempty"`
	QueueLength          int  `json:"queued,omitempty"`
	NeedsSaturationProof bool `json:"needs_proof,omitempty"`
	// LacksRecord means that the holder accepts no further slots until its next record.
	LacksRecord bool `json:"lacks_record,omitempty"`
	// DemandSample is the result of the last sample.
	gate.DemandSample
}

type messageBatch struct {
	Version  int       `json:"version"`
	Messages []Message `json:"messages"`
}

// MarshalMessages encodes messages for one destination.
func MarshalMessages(messages []Message) ([]byte, error) {
	return json.Marshal(messageBatch{Version: messageFormatVersion, Messages: messages})
}

// UnmarshalMessages is the inverse of MarshalMessages.
func UnmarshalMessages(data []byte) ([]Message, error) {
	var batch messageBatch
	if err := json.Unmarshal(data, &batch); err != nil {
		return nil, fmt.Errorf("decode escrow messages: %w", err)
	}
	if batch.Version != messageFormatVersion {
		return nil, fmt.Errorf("escrow message format version is %d, expected %d", batch.Version, messageFormatVersion)
	}
	return batch.Messages, nil
}
