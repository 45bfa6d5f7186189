package telemetry

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// writeAheadLog makes the activity of all services durable with one sync, until a checkpoint moves it to their files.
type writeAheadLog struct {
	path string
	// checkpointID is that of the next checkpoint.
	checkpointID uint64
}

func newCheckpointID() uint64 { return max(rand.Uint64(), 1) }

// appendActivities writes and syncs one line for each service.
func (l *writeAheadLog) appendActivities(activities map[naming.ServiceIdentity]*activity) (err error) {
	data := []byte{'\n'} // This ends a line that an earlier failure has torn.
	for service, source := range activities {
		data, err = appendRecord(data, &telemetryv1.LoggedActivity{
			CheckpointId: l.checkpointID, ServiceIdentity: string(service),
			Rows: source.rows.ListRows(), LastGapUnixSeconds: source.lastGapUnixSeconds, RequestLines: source.requestLines,
		})
		if err != nil {
			return err
		}
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if size, _ := file.Seek(0, io.SeekEnd); size == 0 {
		err = atomicfile.SyncDirectory(filepath.Dir(l.path))
	}
	_, writeError := file.Write(data)
	return errors.Join(err, writeError, file.Sync(), file.Close())
}

// readActivities returns the intact lines of the last checkpoint ID, which it adopts. Earlier IDs have been checkpointed.
func (l *writeAheadLog) readActivities() (records []*telemetryv1.LoggedActivity, err error) {
	data, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(data) {
		if record := new(telemetryv1.LoggedActivity); decodeRecord(line, record) {
			if record.CheckpointId != l.checkpointID {
				records, l.checkpointID = nil, record.CheckpointId
			}
			records = append(records, record)
		}
	}
	return records, err
}

// reset follows a checkpoint. It needs no sync, because the repetition of a checkpoint has no effect.
func (l *writeAheadLog) reset() error {
	l.checkpointID = newCheckpointID()
	if err := os.Truncate(l.path, 0); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
