package usage

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

// LoadBacklog queues the reports that an earlier process saved at path, and makes the meter save
// there too. Call it before any other method. After an error, the meter works without those reports.
func (m *Meter) LoadBacklog(path string) error {
	m.backlogPath = path
	content, err := checkedfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for reader := bytes.NewReader(content); reader.Len() > 0; {
		report := &clusterv1.ReportUsageRequest{}
		if err := protodelim.UnmarshalFrom(reader, report); err != nil {
			return err
		}
		// A controller recognizes a repetition only under a host's latest reporter ID.
		m.reporterID, m.sequence, m.isResumed = report.ReporterId, report.Sequence, true
		m.unconfirmed = append(m.unconfirmed, report)
	}
	return err
}

// SaveBacklog stores the usage that no controller has confirmed, for the next process.
func (m *Meter) SaveBacklog() error {
	m.reportMutex.Lock()
	defer m.reportMutex.Unlock()
	return m.saveBacklogLocked()
}

func (m *Meter) saveBacklogLocked() error {
	m.mutex.Lock()
	reports := slices.Concat(m.unconfirmed, m.buildReportsLocked())
	m.mutex.Unlock()
	if m.backlogPath == "" || len(reports) == 0 {
		return nil
	}
	var content bytes.Buffer
	for _, report := range reports {
		if _, err := protodelim.MarshalTo(&content, report); err != nil {
			return err
		}
	}
	return checkedfile.Write(m.backlogPath, content.Bytes())
}

// replaceOutdatedBacklogLocked removes a file that it cannot rewrite, so that a full disk blocks no report.
func (m *Meter) replaceOutdatedBacklogLocked() error {
	if m.isBacklogOutdated && m.saveBacklogLocked() != nil {
		if err := m.removeBacklogLocked(); err != nil {
			return err
		}
	}
	m.isBacklogOutdated = false
	return nil
}

func (m *Meter) hasBacklog() bool {
	_, err := os.Stat(m.backlogPath)
	return err == nil
}

func (m *Meter) removeBacklogLocked() error {
	if !m.hasBacklog() { // On a read-only file system, Remove fails with EROFS even if the file is absent.
		return nil
	}
	return errors.Join(os.Remove(m.backlogPath), atomicfile.SyncDirectory(filepath.Dir(m.backlogPath)))
}
