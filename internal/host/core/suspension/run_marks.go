package suspension

import (
	"maps"
	"math"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// finalMarksInterval is the delay before an unacknowledged KindFinalMarks is repeated.
const finalMarksInterval = 100 * time.Millisecond

// runMarks records when this process has run each service.
//
// The run clock is a counter, and every message carries its value. A service's mark is the clock's value
// when the service last had an instance here, or zero. A host that has received the value c therefore
// knows that any instance that has existed here since then gives a mark above c.
type runMarks struct {
	state *State
	clock uint64
	// marks keeps each key until the process ends: a missing one means that the service has never run.
	marks map[string]uint64
	// isFinal means that the process starts nothing more.
	isFinal     bool
	reportTimer timerheap.Timer
}

func (m *runMarks) recordRun(key string) {
	m.clock++
	m.marks[key] = m.clock
}

// readMark counts a suspended instance as running, since it will run for its SIGTERM.
func (m *runMarks) readMark(key string) uint64 {
	if row := m.state.services[key]; row != nil && len(row.instances) > 0 {
		m.recordRun(key)
	}
	return m.marks[key]
}

func (m *runMarks) answerQuery(from *peer, query escrow.Message) {
	from.needsFinalMarks = from.needsFinalMarks || !m.isFinal
	m.state.sendMessage(from.name, escrow.Message{
		Kind: escrow.KindMarkAnswer, StartingService: query.StartingService, StartSequence: query.StartSequence,
		RunMark: m.readMark(query.StartingService), Ballot: query.Ballot,
	})
}

// ReportFinalMarks precedes the exit of the process, whose marks would otherwise be lost with the proofs that
// depend on them. It sends them to each host that has ever sent a query, until HasReportedFinalMarks is true.
func (s *State) ReportFinalMarks(now time.Duration) {
	s.marks.isFinal = true
	s.marks.sendFinalMarks(now)
}

// HasReportedFinalMarks reports whether every host that may still need the marks has acknowledged them.
func (s *State) HasReportedFinalMarks() bool { return len(s.peers.listFinalMarkReceivers()) == 0 }

func (m *runMarks) sendFinalMarks(now time.Duration) {
	final := maps.Clone(m.marks)
	for key, row := range m.state.services {
		if len(row.starts)+len(row.instances) > 0 {
			final[key] = math.MaxUint64
		}
	}
	for _, receiver := range m.state.peers.listFinalMarkReceivers() {
		m.state.sendMessage(receiver.name, escrow.Message{Kind: escrow.KindFinalMarks, FinalMarks: final})
		m.state.timers.ScheduleBy(&m.reportTimer, now+finalMarksInterval)
	}
}
