package workload

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"time"
)

// Operation is one scheduled request, stream or deploy.
type Operation struct {
	// Index counts the operations of the whole workload in order of Offset.
	Index        int
	Offset       time.Duration
	Traffic      *Traffic
	Group        *Group
	ServiceIndex int

	RequestBytes, ResponseBytes int64
	AppDelay                    time.Duration
	MessageCount                int
	MessageInterval             time.Duration
	UsesNewConnection           bool
	ReadsSlowly                 bool
	// AbortPosition, if positive, is the fraction of the operation's expected duration after which the client disconnects.
	AbortPosition float64
}

// GenerateSchedule yields the operations in order of Offset. It depends only on w.
func (w *Workload) GenerateSchedule() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		type source struct {
			pull      func() (Operation, bool)
			operation Operation
			isOpen    bool
		}
		sources := make([]source, len(w.Traffic))
		for index := range sources {
			pull, stop := iter.Pull(w.generateTraffic(index))
			defer stop()
			operation, isOpen := pull()
			sources[index] = source{pull, operation, isOpen}
		}
		for operationIndex := 0; ; operationIndex++ {
			var earliest *source
			for index := range sources {
				if candidate := &sources[index]; candidate.isOpen && (earliest == nil || candidate.operation.Offset < earliest.operation.Offset) {
					earliest = candidate
				}
			}
			if earliest == nil {
				return
			}
			earliest.operation.Index = operationIndex
			if !yield(earliest.operation) {
				return
			}
			earliest.operation, earliest.isOpen = earliest.pull()
		}
	}
}

func (w *Workload) generateTraffic(index int) iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		traffic := &w.Traffic[index]
		group := w.findGroup(traffic.Group)
		random := rand.New(rand.NewPCG(w.Seed, uint64(index)))
		pickService := traffic.Popularity.newPicker(group.Count, random)
		end := min(w.GetEnd(), cmp.Or(traffic.Arrival.End.Duration, w.GetEnd()))
		for offset := range traffic.Arrival.generateOffsets(random) {
			operation := traffic.sampleOperation(group, pickService(), random)
			operation.Offset = offset
			if offset >= end || !yield(operation) {
				return
			}
		}
	}
}

// GenerateClientOperations yields, without end, the operations of the closed-loop
// client that first starts. They all address its service and have its Index and Offset.
func (w *Workload) GenerateClientOperations(first Operation) iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		random := rand.New(rand.NewPCG(w.Seed, uint64(len(w.Traffic)+first.Index)))
		for operation := first; yield(operation); {
			operation = first.Traffic.sampleOperation(first.Group, first.ServiceIndex, random)
			operation.Index, operation.Offset = first.Index, first.Offset
		}
	}
}

func (t *Traffic) sampleOperation(group *Group, serviceIndex int, random *rand.Rand) Operation {
	operation := Operation{
		Traffic:           t,
		Group:             group,
		ServiceIndex:      serviceIndex,
		RequestBytes:      int64(t.RequestBytes.sample(random)),
		ResponseBytes:     int64(t.ResponseBytes.sample(random)),
		AppDelay:          t.AppDelayMillis.sampleMillis(random),
		MessageCount:      max(1, int(t.MessageCount.sample(random))),
		MessageInterval:   t.MessageIntervalMillis.sampleMillis(random),
		UsesNewConnection: random.Float64() < t.NewConnectionFraction,
		ReadsSlowly:       random.Float64() < t.SlowReaderFraction,
	}
	if random.Float64() < t.AbortFraction {
		operation.AbortPosition = 1 - random.Float64()
	}
	return operation
}
