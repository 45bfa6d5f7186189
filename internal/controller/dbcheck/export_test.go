package dbcheck

import "time"

func ReadSavedRevision(directory string) int64 { return loadChecksum(directory).Revision }

func ShortenScrubInterval() { minScrubInterval, scrubIntervalFactor = 3*time.Millisecond, 0 }
