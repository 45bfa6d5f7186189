package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseSince(t *testing.T) {
	now := time.Date(2027, 1, 31, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]string{
		"90s": "2027-01-31 10:58:30", "1h30m": "2027-01-31 09:30:00", "7d": "2027-01-24 11:00:00",
		"2027-01-30": "2027-01-29 23:00:00", "2027-01-31 08:15": "2027-01-31 07:15:00",
		"2027-01-31 08:15:02.559": "2027-01-31 07:15:02", "2027-01-31T08:15:00Z": "2027-01-31 08:15:00",
	} {
		since, err := parseSince(text, now)
		require.NoError(t, err, text)
		require.Equal(t, expected, since.UTC().Format(time.DateTime), text)
	}
	for _, text := range []string{"", "0", "15", "-1h", "d", "1.5d", "99999999d", "yesterday", "2027-02-01"} {
		_, err := parseSince(text, now)
		require.Error(t, err, text)
	}
}
