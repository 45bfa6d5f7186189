package metrics

import (
	"math"
	"slices"
	"time"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
)

const (
	// bucketsPerDoubling is part of the stored format. A bucket's midpoint is within 4.5% of its values.
	bucketsPerDoubling = 8
	// maxBucket ends at 2^40 µs, or 12 days.
	maxBucket = 40 * bucketsPerDoubling
)

// Observe returns histogram, which may be nil, with duration added.
func Observe(histogram *telemetryv1.Histogram, duration time.Duration) *telemetryv1.Histogram {
	if histogram == nil {
		histogram = &telemetryv1.Histogram{}
	}
	micros := max(duration.Microseconds(), 1)
	addToBucket(histogram, min(uint32(math.Ceil(math.Log2(float64(micros))*bucketsPerDoubling)), maxBucket), 1)
	histogram.SumMicros += uint64(micros)
	return histogram
}

func addToBucket(histogram *telemetryv1.Histogram, bucket uint32, count uint64) {
	if len(histogram.Counts) == 0 {
		histogram.FirstBucket = bucket
	}
	if bucket < histogram.FirstBucket {
		histogram.Counts = slices.Insert(histogram.Counts, 0, make([]uint64, histogram.FirstBucket-bucket)...)
		histogram.FirstBucket = bucket
	}
	histogram.Counts = addAtIndex(histogram.Counts, int(bucket-histogram.FirstBucket), count)
}

// addAtIndex extends counts if it is too short.
func addAtIndex(counts []uint64, index int, count uint64) []uint64 {
	if index >= len(counts) {
		counts = append(counts, make([]uint64, index+1-len(counts))...)
	}
	counts[index] += count
	return counts
}

// mergeHistogram returns target with source added. Either may be nil, and the result shares no memory with source.
func mergeHistogram(target, source *telemetryv1.Histogram) *telemetryv1.Histogram {
	if source == nil {
		return target
	}
	if target == nil {
		target = &telemetryv1.Histogram{}
	}
	for index, count := range source.Counts {
		addToBucket(target, min(source.FirstBucket+uint32(index), maxBucket), count)
	}
	target.SumMicros += source.SumMicros
	return target
}

// CountSamples returns the number of durations in histogram.
func CountSamples(histogram *telemetryv1.Histogram) uint64 {
	return CountUpTo(histogram, maxBucket/bucketsPerDoubling)
}

// CountUpTo returns the number of durations of at most 2^exponent microseconds.
func CountUpTo(histogram *telemetryv1.Histogram, exponent int) (total uint64) {
	for index, count := range histogram.GetCounts() {
		if int(histogram.FirstBucket)+index <= exponent*bucketsPerDoubling {
			total += count
		}
	}
	return total
}

// ComputeQuantile returns the midpoint of the bucket with the given quantile, or zero for an empty histogram.
func ComputeQuantile(histogram *telemetryv1.Histogram, quantile float64) time.Duration {
	rank, seenCount := max(uint64(math.Ceil(quantile*float64(CountSamples(histogram)))), 1), uint64(0)
	for index, count := range histogram.GetCounts() {
		if seenCount += count; seenCount >= rank {
			midpoint := float64(histogram.FirstBucket) + float64(index) - 0.5
			return time.Duration(math.Round(math.Exp2(midpoint/bucketsPerDoubling))) * time.Microsecond
		}
	}
	return 0
}
