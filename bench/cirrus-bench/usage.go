package main

import (
	"context"
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/target"
	"cirrus.example/cirrus/bench/workload"
)

const usageInterval = 250 * time.Millisecond

// usageSample is one reading of both hops during a run.
type usageSample struct {
	target.Usage
	time         int64
	messageCount int64
}

// sampleUsage returns a sample for each usageInterval from start. The last one
// precedes the end of the schedule, at which the streams close.
func sampleUsage(ctx context.Context, generator *load.Generator, system *target.Target, start time.Time) ([]usageSample, error) {
	var samples []usageSample
	for offset := time.Duration(0); offset <= generator.Workload.GetEnd()-usageInterval && ctx.Err() == nil; offset += usageInterval {
		time.Sleep(time.Until(start.Add(offset)))
		usage, err := system.ReadUsage()
		if err != nil {
			return nil, err
		}
		samples = append(samples, usageSample{usage, time.Now().UnixNano(), generator.MessageCount.Load()})
	}
	return samples, ctx.Err()
}

// hasOnlyIdleStreams reports whether no operation of description sends a second message.
func hasOnlyIdleStreams(description *workload.Workload) bool {
	for operation := range description.GenerateSchedule() {
		if operation.MessageInterval < description.GetEnd() {
			return false
		}
	}
	return true
}

// addUsage adds the CPU and memory after the warm-up, and the cost of an idle stream, a request or a message.
func (r *runResult) addUsage(samples []usageSample, description *workload.Workload, records []*history.Record) {
	first, last := samples[(description.Warmup.Duration+usageInterval-1)/usageInterval], samples[len(samples)-1]
	requestCount := countRecords(records, func(record *history.Record) bool {
		return record.StartTime >= first.time && record.StartTime < last.time
	})
	cpuMicroseconds := float64((last.CPUTime - first.CPUTime).Microseconds())
	r.addFigure("cores", "%.2f", cpuMicroseconds*1e3/float64(last.time-first.time))
	r.addFigure("MB", "%.0f", float64(last.AnonymousBytes)/1e6)
	switch messageCount := float64(last.messageCount - first.messageCount); {
	case hasOnlyIdleStreams(description):
		r.addFigure("KB/idle stream", "%.1f", fitBytesPerStream(samples, records)/1e3)
	case requestCount > 0:
		r.addFigure("CPU us/request", "%.0f", cpuMicroseconds/requestCount)
	case messageCount > 0:
		r.addFigure("CPU us/message", "%.1f", cpuMicroseconds/messageCount)
	}
}

// fitBytesPerStream returns the slope of resident memory against open streams while
// their number rises: the median over pairs of samples (Theil-Sen), which a brief
// allocation does not move. It omits the first quarter of the streams, which reuse
// memory that the processes have freed since their start.
func fitBytesPerStream(samples []usageSample, records []*history.Record) float64 {
	countOpenStreams := func(sample usageSample) float64 {
		return countRecords(records, func(record *history.Record) bool {
			return record.MessageCount > 0 && record.FirstByteTime < sample.time && record.EndTime > sample.time
		})
	}
	finalCount := countOpenStreams(samples[len(samples)-1])
	var counts, sizes, slopes []float64
	for _, sample := range samples {
		count, size := countOpenStreams(sample), float64(sample.AnonymousBytes)
		if count < finalCount/4 || slices.Contains(counts, count) {
			continue
		}
		for index := range counts {
			slopes = append(slopes, (size-sizes[index])/(count-counts[index]))
		}
		counts, sizes = append(counts, count), append(sizes, size)
	}
	if len(slopes) == 0 {
		return math.NaN()
	}
	slices.Sort(slopes)
	return slopes[len(slopes)/2]
}

func countRecords(records []*history.Record, matches func(*history.Record) bool) (count float64) {
	for _, record := range records {
		if matches(record) {
			count++
		}
	}
	return count
}
