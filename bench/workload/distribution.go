package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Distribution is a constant, written as a number, or a log-normal distribution truncated at Max.
type Distribution struct {
	Median float64 `json:"median"`
	// Sigma is the standard deviation of the logarithm.
	Sigma float64 `json:"sigma"`
	Max   float64 `json:"max"`
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Distribution) UnmarshalJSON(data []byte) error {
	type fields Distribution
	if json.Unmarshal(data, &d.Median) == nil {
		d.Max = d.Median
	} else if err := decodeStrictly(data, (*fields)(d)); err != nil {
		return err
	}
	if d.Median < 0 || d.Max < d.Median {
		return fmt.Errorf("distribution %s must have 0 <= median <= max", data)
	}
	return nil
}

func (d Distribution) sample(random *rand.Rand) float64 {
	return min(d.Max, d.Median*math.Exp(d.Sigma*random.NormFloat64()))
}

func (d Distribution) sampleMillis(random *rand.Rand) time.Duration {
	return time.Duration(d.sample(random) * float64(time.Millisecond))
}

// Arrival describes when operations start.
type Arrival struct {
	// Type is "poisson" (Rate per second), "burst" (Count operations evenly
	// spread over Window), "periodic" (such a burst every Period) or "closed"
	// (Count clients that start like a burst and run one operation after another).
	Type   string   `json:"type"`
	Start  Duration `json:"start"`
	Rate   float64  `json:"rate"`
	Count  int      `json:"count"`
	Window Duration `json:"window"`
	Period Duration `json:"period"`
	// End, if positive, is the offset from which nothing starts.
	End Duration `json:"end"`
	// Ramp is the time over which a Poisson rate rises linearly from zero.
	Ramp Duration `json:"ramp"`
	// ThinkTime is a closed-loop client's pause between two operations.
	ThinkTime Duration `json:"think_time"`
}

// IsClosedLoop reports whether each scheduled operation starts a client. See Workload.GenerateClientOperations.
func (a Arrival) IsClosedLoop() bool { return a.Type == "closed" }

func (a Arrival) validate() error {
	switch {
	case a.Type == "poisson" && a.Rate <= 0:
		return fmt.Errorf("arrival rate %v must be positive", a.Rate)
	case a.End.Duration > 0 && a.End.Duration <= a.Start.Duration:
		return fmt.Errorf("arrival end %s must be after start %s", a.End, a.Start)
	case a.Type == "periodic" && a.Period.Duration <= a.Window.Duration:
		return fmt.Errorf("arrival period %s must be above window %s", a.Period, a.Window)
	case (a.Type == "burst" || a.Type == "periodic" || a.IsClosedLoop()) && a.Count <= 0:
		return fmt.Errorf("arrival count %d must be positive", a.Count)
	}
	return checkChoice("arrival type", a.Type, "poisson", "burst", "periodic", "closed")
}

// generateOffsets yields increasing offsets, without end for "poisson" and "periodic".
func (a Arrival) generateOffsets(random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		offset := a.Start.Duration
		for a.Type == "poisson" {
			offset += time.Duration(random.ExpFloat64() / a.Rate * float64(time.Second))
			if elapsed := offset - a.Start.Duration; elapsed < a.Ramp.Duration && random.Int64N(int64(a.Ramp.Duration)) > int64(elapsed) {
				continue
			}
			if !yield(offset) {
				return
			}
		}
		for index := 0; index < a.Count || a.Type == "periodic"; index++ {
			if !yield(offset + a.Period.Duration*time.Duration(index/a.Count) + a.Window.Duration*time.Duration(index%a.Count)/time.Duration(a.Count)) {
				return
			}
		}
	}
}

// Popularity describes which service of a group an operation addresses.
type Popularity struct {
	// Type is "uniform" (the default), "zipf" or "sequential".
	Type     string  `json:"type"`
	Exponent float64 `json:"exponent"`
}

func (p Popularity) validate() error {
	if (p.Type == "zipf") != (p.Exponent > 0) {
		return errors.New(`popularity needs a positive exponent exactly when its type is "zipf"`)
	}
	return checkChoice("popularity type", p.Type, "", "uniform", "zipf", "sequential")
}

func (p Popularity) newPicker(serviceCount int, random *rand.Rand) func() int {
	if p.Type == "sequential" {
		index := -1
		return func() int { index++; return index % serviceCount }
	}
	// rand.Zipf needs an exponent above 1, and measured popularity is often at or below 1.
	cumulativeWeights := make([]float64, serviceCount)
	total := 0.0
	for index := range cumulativeWeights {
		total += math.Pow(float64(index+1), -p.Exponent)
		cumulativeWeights[index] = total
	}
	return func() int { return sort.SearchFloat64s(cumulativeWeights, random.Float64()*total) }
}
