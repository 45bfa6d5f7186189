// Package suspension decides which instances of a host are suspended, resumed and stopped.
//
// Only a service's home suspends, and only its last instance. It keeps these invariants:
//
//   - An image runs at most once, since only a suspended instance has one.
//   - An instance resumes for a request only with a [proof] that no other host has run its service since it started.
//     No other instance of the service has existed on this host since it was saved.
//   - Every instance gets the action Stop, unless it cannot be resumed.
//   - No start depends on another host's answer. Silence costs a bounded delay and the resume.
//
// The package has no I/O, goroutine, lock or clock. The caller serializes all calls. After each
// call or batch of calls it calls TakeOutput and executes the actions.
package suspension

import (
	"errors"
	"maps"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/naming"
)

// ErrUnknownRevision is the result of Records.CheckRevision for a revision without a record.
var ErrUnknownRevision = errors.New("the revision has no record")

var (
	errDraining   = errors.New("the host is shutting down")
	errDrained    = errors.New("the host is drained")
	errFenced     = errors.New("the host has lost its admission lease")
	errBooting    = errors.New("a deploy or a rebuild boots the app")
	errNotHome    = errors.New("the host is not the service's home")
	errOtherStart = errors.New("another instance of the service starts or runs")
)

// Records is a read-only view of the host's stored records. It may be ahead of State.ApplyUpdate.
type Records interface {
	// FindShard returns the shard of the service key, or nil if the host has left it.
	FindShard(key string) *escrow.Shard
	// CheckRevision returns why the revision's settings or traffic allow no suspended instance, or nil.
	CheckRevision(key string, revision naming.Revision) error
}

// Config holds the parameters of a State.
type Config struct {
	Name string
	// ProcessID is that of the host's node record.
	ProcessID uint64
	Records   Records
	// MaxParallelStops bounds the suspended instances that are being resumed for their SIGTERM.
	MaxParallelStops int
}

// Update lists the records that have changed.
type Update struct {
	Nodes       []*clusterv1.NodeRecord
	Shards      []escrow.Shard
	ServiceKeys []string
	// HasDroppedShards means that the host has left a shard.
	HasDroppedShards bool
}

// ID identifies a start or an instance. An instance has the ID of the start that booted it.
type ID uint64

// ActionKind is the type of an Action.
type ActionKind uint8

// The kinds. Each comment names the call that reports the result.
const (
	// DelayStart announces that Start waits for up to Delay.
	DelayStart ActionKind = iota + 1
	// Boot ends Start with a new instance: MarkIdle, MarkExiting, OfferBuild, FinishBuild or RemoveInstance.
	Boot
	// Resume resumes Instance for Start: FinishResume. After a failure, Start gets further actions.
	Resume
	// Adopt ends Start with Instance, whose process still runs.
	Adopt
	// Save suspends Instance: FinishSave, AbortSave or FailSave.
	Save
	// Deliver resumes Instance until it has handled a peer's event: FinishResume.
	Deliver
	// Abort asks the Save or Deliver of Instance to end early.
	Abort
	// ResumeForStop resumes Instance without requests: FinishResume.
	ResumeForStop
	// Disconnect shuts down the kept connections of Instance, which releases its locks.
	Disconnect
	// Stop sends SIGTERM to Instance: RemoveInstance.
	Stop
	// Discard deletes the image of Instance, which cannot be resumed, and closes its connections: RemoveInstance.
	Discard
)

// Action is a step that the caller must execute. The actions of one instance must be executed in order, except Abort.
type Action struct {
	Kind            ActionKind
	Start, Instance ID
	Delay           time.Duration
	// Cause is set in ResumeForStop and Discard, and in the Stop of an instance that was selected for suspension.
	Cause error
}

// Output holds what the caller must execute.
type Output struct {
	Actions []Action
	// Messages may be lost, duplicated or reordered.
	Messages []escrow.Envelope
	// NextTick is when Tick must be called next, or timerheap.Never. It replaces the previous value.
	NextTick time.Duration
}

// State is the suspension state of one host process.
type State struct {
	config Config
	timers timerheap.Heap
	output Output
	lastID ID

	services  map[string]*service // has no row for which isEmpty is true
	starts    map[ID]*start
	instances map[ID]*instance
	marks     runMarks
	peers     peerTable
	stops     stopQueue

	admissionDeadline time.Duration
	admissionTimer    timerheap.Timer
	isDraining        bool
}

// New returns a State that suspends nothing until it has an admission deadline.
func New(config Config) *State {
	s := &State{config: config, services: map[string]*service{}, starts: map[ID]*start{}, instances: map[ID]*instance{}}
	s.marks = runMarks{state: s, marks: map[string]uint64{}}
	s.peers = peerTable{state: s, byName: map[string]*peer{}}
	s.stops.state = s
	s.admissionTimer.Fire, s.peers.probeTimer.Fire = s.advanceServices, s.peers.sendProbes
	s.marks.reportTimer.Fire, s.stops.timer.Fire = s.marks.sendFinalMarks, s.stops.dispatchStops
	return s
}

// Tick runs the timers that are due.
func (s *State) Tick(now time.Duration) { s.timers.FireDue(now) }

// TakeOutput returns the actions since its previous call.
func (s *State) TakeOutput(now time.Duration) Output {
	s.stops.dispatchStops(now)
	output := s.output
	s.output, output.NextTick = Output{}, s.timers.GetNextDeadline()
	return output
}

// ApplyUpdate must precede the escrow's Apply of the same records, so that a
// host is in every proof before it gets its first slot.
func (s *State) ApplyUpdate(update Update, now time.Duration) {
	s.peers.applyRecords(update, now)
	for _, row := range s.listServices(s.listAffectedKeys(update)) {
		row.applyRecords(update.Shards, now)
		row.advance(now)
	}
	s.peers.deleteUsedFinalMarks()
}

// listAffectedKeys sorts the keys, which keeps runs reproducible.
func (s *State) listAffectedKeys(update Update) []string {
	if len(update.Nodes)+len(update.Shards) == 0 && !update.HasDroppedShards {
		return update.ServiceKeys
	}
	keys, changedShards := slices.Clone(update.ServiceKeys), map[uint32]bool{}
	for _, shard := range update.Shards {
		changedShards[shard.Index] = true
	}
	for key, row := range s.services {
		if len(update.Nodes) > 0 || update.HasDroppedShards || row.shard == nil || changedShards[row.shard.Index] {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// SetAdmissionDeadline takes the end of the host's lease, after which another host can become the
// home. isNewIncarnation means that this may have happened already.
func (s *State) SetAdmissionDeadline(deadline time.Duration, isNewIncarnation bool, now time.Duration) {
	if isNewIncarnation {
		s.admissionDeadline = 0
	}
	if s.isFenced(now) { // After a pause of this process, the renewal can precede admissionTimer.
		s.advanceServices(now)
	}
	s.admissionDeadline = deadline
	s.timers.Cancel(&s.admissionTimer)
	s.timers.ScheduleBy(&s.admissionTimer, max(deadline, now))
}

// StartDrain stops every suspended instance, and suspends no other.
func (s *State) StartDrain(now time.Duration) {
	s.isDraining = true
	s.advanceServices(now)
}

// IsDrained reports whether no instance is suspended or being stopped.
func (s *State) IsDrained() bool {
	for _, instance := range s.instances {
		if instance.state != running {
			return false
		}
	}
	return true
}

// IsOwnKind reports whether messages of kind are for Receive.
func IsOwnKind(kind escrow.Kind) bool { return kind >= escrow.KindStart }

// Receive handles a message from the authenticated host sender.
// For a KindMarkQuery, the caller sets message.Ballot to the escrow's promise for the service.
func (s *State) Receive(sender string, message escrow.Message, now time.Duration) {
	from := s.peers.getOrCreatePeer(sender)
	from.recordMessage(message)
	switch message.Kind {
	case escrow.KindMarkQuery:
		s.marks.answerQuery(from, message)
	case escrow.KindFinalMarks:
		s.peers.receiveFinalMarks(from, message)
	case escrow.KindFinalMarksAcknowledgement:
		from.needsFinalMarks = from.needsFinalMarks && message.StartSequence != s.config.ProcessID
	default:
		if message.StartingService != "" {
			row := s.getOrCreateService(message.StartingService)
			row.receiveMessage(from, message, now)
			row.advance(now)
		}
	}
}

func (s *State) isFenced(now time.Duration) bool { return now >= s.admissionDeadline }

func (s *State) addAction(action Action) { s.output.Actions = append(s.output.Actions, action) }

// sendMessage adds the process ID and the run clock to message.
func (s *State) sendMessage(hostName string, message escrow.Message) {
	message.ProcessID, message.RunClock = s.config.ProcessID, s.marks.clock
	s.output.Messages = append(s.output.Messages, escrow.Envelope{To: hostName, Message: message})
}

// getOrCreateService must be followed by service.advance, which deletes an empty row.
func (s *State) getOrCreateService(key string) *service {
	row := s.services[key]
	if row == nil {
		row = &service{state: s, key: key}
		row.timer.Fire = row.advance
		row.loadShard(nil)
		s.services[key] = row
	}
	return row
}

func (s *State) listServices(keys []string) (rows []*service) {
	for _, key := range keys {
		if row := s.services[key]; row != nil {
			rows = append(rows, row)
		}
	}
	return rows
}

func (s *State) advanceServices(now time.Duration) {
	for _, row := range s.listServices(slices.Sorted(maps.Keys(s.services))) {
		row.advance(now)
	}
}
