package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"
)

const sinceUsage = "a `duration` such as 90s, 15m or 7d, or a time such as 2027-01-31 or \"2027-01-31 14:00\""

// sinceFlag is a pflag.Value for the start of a period that ends now.
type sinceFlag struct {
	text string
	// timestamp is nil until the flag is set.
	timestamp *timestamppb.Timestamp
}

func (f *sinceFlag) String() string { return f.text }

func (f *sinceFlag) Type() string { return "duration" }

func (f *sinceFlag) Set(text string) error {
	since, err := parseSince(strings.TrimSpace(text), time.Now())
	f.text, f.timestamp = text, timestamppb.New(since)
	return err
}

// parseSince reads a time without an offset in the zone of now, as logs prints it.
func parseSince(text string, now time.Time) (time.Time, error) {
	duration, err := time.ParseDuration(text)
	if days, hasSuffix := strings.CutSuffix(text, "d"); hasSuffix {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(days, 10, 16)
		duration = time.Duration(dayCount) * 24 * time.Hour
	}
	if err == nil && duration > 0 {
		return now.Add(-duration), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if since, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), now.Location()); err == nil {
			if since.After(now) {
				return time.Time{}, errors.New("the time is in the future")
			}
			return since, nil
		}
	}
	return time.Time{}, errors.New("expected a positive " + strings.ReplaceAll(strings.TrimPrefix(sinceUsage, "a "), "`", ""))
}
