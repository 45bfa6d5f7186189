// Package observe records, without help from the platform, what instances of
// the test app do and which of them are in a machine's process table.
package observe

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

const formatVersion = 1

// Kind is what an Observation reports.
type Kind string

// The kinds.
const (
	// Begin: an instance received the request ID.
	Begin Kind = "begin"
	// Open: the request ID was unfinished, and the platform had not closed its connection.
	Open Kind = "open"
	// Step: an instance incremented the counter of its broker session. ID is "SESSION_ID/COUNT".
	Step Kind = "step"
	// WrongMessage: the app of the session ID received a line that the Broker did not send at that position.
	WrongMessage Kind = "wrong_message"
	// Sample: Processes were all the instances on the machine.
	Sample Kind = "sample"
)

// Observation is one line of a log. Times are Unix nanoseconds.
type Observation struct {
	Version   int       `json:"version"`
	Kind      Kind      `json:"kind"`
	Time      int64     `json:"time"`
	Machine   string    `json:"machine"`
	ID        string    `json:"id,omitempty"`
	Processes []Process `json:"processes,omitempty"`
	// BootStep, of a Begin, is "BOOT_ID/REQUEST_COUNT".
	BootStep string `json:"boot_step,omitempty"`
}

// Process is one instance in the process table.
type Process struct {
	PID        int    `json:"pid"`
	AppVersion string `json:"app_version"`
	StartTime  int64  `json:"start_time"`
}

// Log appends observations to a file without buffering. It is safe for concurrent use.
type Log struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// OpenLog creates or continues the log at path.
func OpenLog(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Log{file: file}, err
}

func (l *Log) append(observation Observation) {
	observation.Version = formatVersion
	l.recordError(json.NewEncoder(l.file).Encode(observation))
}

func (l *Log) recordError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err == nil {
		l.err = err
	}
}

// Close returns the first error that made the log incomplete.
func (l *Log) Close() error {
	l.recordError(l.file.Close())
	return l.err
}

// ReadLog ignores an unterminated last line, which a crash can leave.
func ReadLog(path string) ([]Observation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var observations []Observation
	for reader := bufio.NewReader(file); ; {
		line, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return observations, nil
		} else if err != nil {
			return nil, err
		}
		var observation Observation
		if json.Unmarshal(line, &observation) != nil || observation.Version != formatVersion {
			return nil, fmt.Errorf("%s: line %d is not an observation of version %d", path, len(observations)+1, formatVersion)
		}
		observations = append(observations, observation)
	}
}
