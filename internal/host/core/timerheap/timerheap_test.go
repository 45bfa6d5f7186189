package timerheap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestHeapMatchesMapModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap Heap
		var now time.Duration
		timers, deadlines := make([]Timer, 8), map[int]time.Duration{}
		findEarliest := func() time.Duration {
			earliest := Never
			for _, deadline := range deadlines {
				earliest = min(earliest, deadline)
			}
			return earliest
		}
		for index := range timers {
			timers[index].Fire = func(time.Duration) {
				require.Contains(t, deadlines, index)
				require.Equal(t, findEarliest(), deadlines[index])
				require.LessOrEqual(t, deadlines[index], now)
				delete(deadlines, index)
			}
		}
		indexes, delays := rapid.IntRange(0, len(timers)-1), rapid.IntRange(0, 20)
		t.Repeat(map[string]func(*rapid.T){
			"schedule": func(t *rapid.T) {
				index, deadline := indexes.Draw(t, "index"), now+time.Duration(delays.Draw(t, "delay"))
				heap.ScheduleBy(&timers[index], deadline)
				if current, isScheduled := deadlines[index]; !isScheduled || deadline < current {
					deadlines[index] = deadline
				}
			},
			"cancel": func(t *rapid.T) {
				index := indexes.Draw(t, "index")
				heap.Cancel(&timers[index])
				delete(deadlines, index)
			},
			"fire": func(t *rapid.T) {
				now += time.Duration(delays.Draw(t, "delay"))
				heap.FireDue(now)
				require.Greater(t, findEarliest(), now)
			},
			"": func(t *rapid.T) { require.Equal(t, findEarliest(), heap.GetNextDeadline()) },
		})
	})
}
