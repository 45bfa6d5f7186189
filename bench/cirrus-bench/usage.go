package main

import (
	"context"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/load"
	"cirrus.example/cirrus/bench/target"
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

// addUsage adds the CPU and memory after warmup, and the cost of what the workload
// then consists of: requests, or else messages, or else idle streams.
func (r *runResult) addUsage(samples []usageSample, warmup time.Duration, records []*history.Record) {
	first, last := samples[(warmup+usageInterval-1)/usageInterval], samples[len(samples)-1]
	requestCount := countRecords(records, func(record *history.Record) bool {
		return record.StartTime >= first.time && record.StartTime < last.time
	})
	cpuMicroseconds := float64((last.CPUTime - first.CPUTime).Microseconds())
	r.addFigure("cores", "%.2f", cpuMicroseconds*1e3/float64(last.time-first.time))
	r.addFigure("MB", "%.0f", float64(last.AnonymousBytes)/1e6)
	switch messageCount := float64(last.messageCount - first.messageCount); {
	case requestCount > 0:
		r.addFigure("CPU us/request", "%.0f", cpuMicroseconds/requestCount)
	case messageCount > 0:
		r.addFigure("CPU us/message", "%.1f", cpuMicroseconds/messageCount)
	default:
		r.addFigure("KB/idle stream", "%.2f", fitBytesPerStream(samples, records)/1e3)
	}
}

// fitBytesPerStream returns the least-squares slope of resident memory against open
// streams while their number rises. It omits the first quarter of the streams, which
// reuse memory that the processes have freed since their start.
func fitBytesPerStream(samples []usageSample, records []*history.Record) float64 {
	countOpenStreams := func(sample usageSample) float64 {
		return countRecords(records, func(record *history.Record) bool {
			return record.MessageCount > 0 && record.FirstByteTime < sample.time && record.EndTime > sample.time
		})
	}
	finalCount := countOpenStreams(samples[len(samples)-1])
	var pointCount, sumX, sumY, sumXX, sumXY float64
	for _, sample := range samples {
		x, y := countOpenStreams(sample), float64(sample.AnonymousBytes)
		if x >= finalCount/4 {
			pointCount, sumX, sumY, sumXX, sumXY = pointCount+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
		}
		if x == finalCount {
			break
		}
	}
	return (pointCount*sumXY - sumX*sumY) / (pointCount*sumXX - sumX*sumX)
}

func countRecords(records []*history.Record, matches func(*history.Record) bool) (count float64) {
	for _, record := range records {
		if matches(record) {
			count++
		}
	}
	return count
}
