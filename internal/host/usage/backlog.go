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
	"cirrus.example/cirrus/internal/util/checkedfile"
	"cirrus.example/cirrus/internal/util/reservedfile"
)

// A pending report causes a save after firstSaveDelay, and then one every saveInterval.
const (
	firstSaveDelay = 200 * time.Millisecond
	saveInterval   = 5 * time.Second
)

const (
	backlogName = "usage-v2"
	// legacyBacklogName has the same content as backlogName, in a checkedfile.
	legacyBacklogName = "usage-v1"
	// reservedBacklogSize holds about 3,000 services with all wake samples.
	reservedBacklogSize = 1 << 20
)

// LoadBacklog queues the reports that earlier processes saved in directory, and makes the meter save
// there too. Call it before any other method. After an error, the meter works without those reports.
func (m *Meter) LoadBacklog(directory string) (err error) {
	m.backlog, err = reservedfile.Open(filepath.Join(directory, backlogName), reservedBacklogSize)
	legacyPath := filepath.Join(directory, legacyBacklogName)
	if content, legacyError := checkedfile.Read(legacyPath); !errors.Is(legacyError, fs.ErrNotExist) {
		m.legacyPath, err = legacyPath, errors.Join(err, legacyError, m.queueReports(content))
	}
	return errors.Join(err, m.queueReports(m.backlog.GetContent()))
}

func (m *Meter) queueReports(content []byte) error {
	for reader := bytes.NewReader(content); reader.Len() > 0; {
		report := &clusterv1.ReportUsageRequest{}
		if err := protodelim.UnmarshalFrom(reader, report); err != nil {
			return err
		}
		report.IsFromBacklog = true
		m.unconfirmed = append(m.unconfirmed, report)
	}
	return nil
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

func (m *Meter) saveBacklogLocked() (err error) {
	var content bytes.Buffer
	m.mutex.Lock()
	for _, report := range slices.Concat(m.unconfirmed, m.unsent) {
		_, marshalError := protodelim.MarshalTo(&content, report)
		err = errors.Join(err, marshalError)
	}
	m.mutex.Unlock()
	return errors.Join(err, m.storeBacklogLocked(content.Bytes()))
}

func (m *Meter) storeBacklogLocked(content []byte) error {
	if m.backlog == nil {
		return nil
	}
	if err := m.backlog.Write(content); err != nil || m.legacyPath == "" {
		return err
	}
	legacyPath := m.legacyPath
	m.legacyPath = "" // If the file remains, the next process only repeats its reports.
	return os.Remove(legacyPath)
}
