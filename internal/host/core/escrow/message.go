package escrow

import (
	"encoding/json"
	"fmt"
)

const messageFormatVersion = 1

// Envelope addresses a Message to a host.
type Envelope struct {
	To      string
	Message Message
}

// Ballot identifies one tenure of a shard's home. The home's incarnation is part
// of it, so a restarted home takes over from itself without a new epoch.
type Ballot struct {
	Epoch       int64 `json:"epoch"`
	Incarnation int64 `json:"incarnation"`
}

func (b Ballot) isAfter(other Ballot) bool {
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
	// Spreads holds, in an inventory, the spreads that an earlier home announced, by service key.
	Spreads map[string][]string `json:"spreads,omitempty"`
	// IsBusy means that the holder is short of CPU.
	IsBusy bool `json:"busy,omitempty"`
}

// Grant changes a holder's share of one service's cap. A holder applies each
// Sequence at most once and answers every copy. A recall is a Grant with Reserve zero.
type Grant struct {
	Service string `json:"service"`
	grantState
}

// grantState and reportState omit the key, since a home retains them for each dormant service.
type grantState struct {
	Sequence   uint64 `json:"sequence"`
	CapVersion uint64 `json:"cap_version,omitempty"`
	// Slots raises the holder's grant to this value.
	Slots int `json:"slots,omitempty"`
	// Reserve and Spread set the fields of gate.Grant.
	Reserve int      `json:"reserve,omitempty"`
	Spread  []string `json:"spread,omitempty"`
	// IsSaturated is the verdict on the previous probe, and IsProbe requests the next.
	IsSaturated bool `json:"saturated,omitempty"`
	IsProbe     bool `json:"probe,omitempty"`
	// IsWarmUp asks the holder to start an instance before routers are told about it.
	IsWarmUp bool `json:"warm_up,omitempty"`
}

// Report is a holder's state for one service. Until it applies a later Grant,
// the holder never has more than max(Slots, OpenCount) requests open.
type Report struct {
	Service string `json:"service"`
	reportState
}

type reportState struct {
	// GrantSequence echoes the last Grant applied.
	GrantSequence uint64 `json:"grant_sequence,omitempty"`
	CapVersion    uint64 `json:"cap_version,omitempty"`
	Slots         int    `json:"slots,omitempty"`
	// The next four fields are those of gate.Usage.
	OpenCount            int    `json:"open,omitempty"`
	QueueLength          int    `json:"queued,omitempty"`
	NeedsSaturationProof bool   `json:"needs_verdict,omitempty"`
	ArrivalCount         uint64 `json:"arrivals,omitempty"`
	// MinimumDemand is the result of the last probe.
	MinimumDemand int `json:"minimum_demand,omitempty"`
	// HasOverflowed means that the holder redirected a request since its previous report.
	HasOverflowed bool `json:"overflowed,omitempty"`
	// IsWarm means that the holder has a ready instance.
	IsWarm bool `json:"warm,omitempty"`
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
