package usage

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

// A pending report causes a save after firstSaveDelay, and then one every saveInterval.
const (
	firstSaveDelay = 200 * time.Millisecond
	saveInterval   = 5 * time.Second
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
		// A controller of an earlier release recognizes a repetition only under a host's latest reporter ID.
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

// sendAndSaveLocked saves the backlog while send is pending, which takes one call timeout for each unresponsive controller.
func (m *Meter) sendAndSaveLocked(ctx context.Context, report *clusterv1.ReportUsageRequest) error {
	result := make(chan error, 1)
	go func() { result <- m.send(ctx, report) }()
	for delay := firstSaveDelay; ; delay = saveInterval {
		select {
		case err := <-result:
			return err
		case <-time.After(delay):
		}
		if m.CollectUsage != nil {
			m.CollectUsage()
		}
		_ = m.saveBacklogLocked() // If send fails, Report repeats the save and returns its error.
	}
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
