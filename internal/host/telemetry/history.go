package telemetry

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const (
	// minCompactionBytes is the size from which a file is compacted whenever it has doubled.
	minCompactionBytes = 64 << 10
	// retentionSlack keeps the rows of a query whose start was rounded down.
	retentionSlack = 2 * time.Hour
	// The totals have the maxTotalsRevisionCount latest revisions with activity within retention.Totals.
	maxTotalsRevisionCount = 16
)

// history is a directory with one file of records for each service. Its methods must not run concurrently.
type history struct{ directory string }

func (h history) formatPath(service naming.ServiceIdentity) string {
	return filepath.Join(h.directory, filepath.Base(string(service)))
}

// appendUpdate adds the rows and the gap of update to the file of service, unless that has its checkpoint.
// It does not sync. After an error, the file does not have the rows.
func (h history) appendUpdate(service naming.ServiceIdentity, update *telemetryv1.StoredRecord, now time.Time) error {
	file, err := os.OpenFile(h.formatPath(service), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	record, isTerminated, err := readLastRecord(file, size)
	if err != nil || record.CheckpointId == update.CheckpointId {
		return err
	}
	record.Rows, record.Totals = update.Rows, addToTotals(record.Totals, update.Rows, now)
	record.LastGapUnixSeconds, record.CheckpointId = max(record.LastGapUnixSeconds, update.LastGapUnixSeconds), update.CheckpointId
	var data []byte
	if !isTerminated {
		data = []byte{'\n'}
	}
	if data, err = appendRecord(data, record); err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return errors.Join(err, file.Truncate(size))
	}
	if size > max(minCompactionBytes, 2*record.CompactedBytes) {
		if err := h.compactFile(service, now); err != nil {
			slog.Debug("cannot compact the metrics of a service; the next write repeats that", "error", err)
		}
	}
	return nil
}

// addToTotals returns totals with rows added, and without expired revisions. It modifies totals.
func addToTotals(totals, rows []*telemetryv1.Row, now time.Time) []*telemetryv1.Row {
	totals = slices.DeleteFunc(totals, func(total *telemetryv1.Row) bool {
		return total.StartUnixSeconds < now.Add(-retention.Totals).Unix()
	})
	for _, row := range rows {
		index := slices.IndexFunc(totals, func(total *telemetryv1.Row) bool { return total.Revision == row.Revision })
		if index < 0 {
			index, totals = len(totals), append(totals, &telemetryv1.Row{Revision: row.Revision, Counts: &telemetryv1.Counts{}})
		}
		totals[index].StartUnixSeconds = max(totals[index].StartUnixSeconds, row.StartUnixSeconds)
		metrics.MergeSequential(totals[index].Counts, row.Counts)
	}
	slices.SortStableFunc(totals, func(a, b *telemetryv1.Row) int { return cmp.Compare(b.StartUnixSeconds, a.StartUnixSeconds) })
	return totals[:min(len(totals), maxTotalsRevisionCount)]
}

// compactFile rewrites a file with one line for each minute, or for each hour after retention.MinuteMetrics.
func (h history) compactFile(service naming.ServiceIdentity, now time.Time) error {
	content, err := h.readFile(service)
	if err != nil {
		return err
	}
	table := metrics.Table{}
	for _, row := range content.Rows {
		switch age := now.Sub(time.Unix(row.StartUnixSeconds, 0)) - retentionSlack; {
		case age <= retention.MinuteMetrics:
			table.AddRow(row, time.Minute)
		case age <= retention.Metrics:
			table.AddRow(row, time.Hour)
		}
	}
	var data []byte
	for _, row := range table.ListRows() {
		if data, err = appendRecord(data, &telemetryv1.StoredRecord{Rows: []*telemetryv1.Row{row}}); err != nil {
			return err
		}
	}
	content.Rows, content.CompactedBytes = nil, int64(len(data))
	if data, err = appendRecord(data, content); err != nil {
		return err
	}
	return atomicfile.Write(h.formatPath(service), data, 0o600)
}

// openFile returns a nil file, and no error, for a service without one.
func (h history) openFile(service naming.ServiceIdentity) (*os.File, fs.FileInfo, error) {
	file, err := os.Open(h.formatPath(service))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// readFile returns the result of decodeFile for service.
func (h history) readFile(service naming.ServiceIdentity) (*telemetryv1.StoredRecord, error) {
	file, info, err := h.openFile(service)
	if file == nil {
		return &telemetryv1.StoredRecord{}, err
	}
	defer file.Close()
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return decodeFile(data, info.ModTime().Unix()), err
}

// readTotals reads only the end of the file, and nothing of a service that has been dormant for retention.Totals.
func (h history) readTotals(service naming.ServiceIdentity, now time.Time) ([]*telemetryv1.Row, error) {
	file, info, err := h.openFile(service)
	if file == nil {
		return nil, err
	}
	defer file.Close()
	if now.Sub(info.ModTime()) > retention.Totals {
		return nil, nil
	}
	record, _, err := readLastRecord(file, info.Size())
	return record.GetTotals(), err
}

// deleteIfExpired also deletes the temporary file of a compaction that a crash has interrupted.
func (h history) deleteIfExpired(file fs.DirEntry, now time.Time) error {
	info, err := file.Info()
	if err != nil || now.Sub(info.ModTime()) <= retention.Metrics+retentionSlack && file.Name()[0] != '.' {
		return nil
	}
	return os.Remove(filepath.Join(h.directory, file.Name()))
}
