// Package procfs parses the files of /proc that describe a process. Names and
// paths in them are chosen by an untrusted app, so no input causes a panic.
package procfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// FormatPath returns the path of name in the /proc directory of a process or
// thread.
func FormatPath(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

// IsGone reports whether err means that the process or thread has exited.
func IsGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) }

// ReadText returns the content of the file name of a process.
func ReadText(pid int, name string) (string, error) {
	content, err := os.ReadFile(FormatPath(pid, name))
	return string(content), err
}

// ListNumbers returns the sorted entries of the directory "task" or "fd".
func ListNumbers(pid int, directory string) ([]int, error) {
	entries, err := os.ReadDir(FormatPath(pid, directory))
	if err != nil {
		return nil, err
	}
	numbers := make([]int, len(entries))
	for index, entry := range entries {
		if numbers[index], err = strconv.Atoi(entry.Name()); err != nil {
			return nil, err
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// ListChildren returns the children of all threads of a process. The children
// of one thread are in the order in which it acquired them.
func ListChildren(pid int) ([]int, error) {
	threads, err := ListNumbers(pid, "task")
	if err != nil {
		return nil, err
	}
	var children []int
	for _, thread := range threads {
		text, err := ReadText(pid, fmt.Sprintf("task/%d/children", thread))
		if err != nil && (thread == pid || !IsGone(err)) {
			return nil, err
		}
		for word := range strings.FieldsSeq(text) {
			child, err := strconv.Atoi(word)
			if err != nil {
				return nil, err
			}
			children = append(children, child)
		}
	}
	return children, nil
}

// Fields holds the "key: value" lines of status, fdinfo or timers. A key may
// occur several times.
type Fields struct {
	values map[string][]string
	err    error
}

// ReadFields reads and parses the file name of a process.
func ReadFields(pid int, name string) (*Fields, error) {
	text, err := ReadText(pid, name)
	return ParseFields(text), err
}

// ParseFields parses "key: value" lines.
func ParseFields(text string) *Fields {
	fields := &Fields{values: map[string][]string{}}
	for line := range strings.Lines(text) {
		if key, value, found := strings.Cut(line, ":"); found {
			fields.values[key] = append(fields.values[key], strings.TrimSpace(value))
		}
	}
	return fields
}

// GetAll returns the value of every line with the key.
func (f *Fields) GetAll(key string) []string { return f.values[key] }

// GetNumber returns the last word of the first line with the key: for NSpid and
// its like, the value in the innermost namespace. Err reports a failure.
func (f *Fields) GetNumber(key string, base int) uint64 {
	var word string
	if values := f.values[key]; len(values) > 0 {
		word = values[0][strings.LastIndexAny(values[0], " \t")+1:]
	}
	number, err := strconv.ParseUint(word, base, 64)
	if err != nil && f.err == nil {
		f.err = fmt.Errorf("parse /proc field %s: %w", key, err)
	}
	return number
}

// GetInt is GetNumber for a decimal int.
func (f *Fields) GetInt(key string) int { return int(f.GetNumber(key, 10)) }

// Err returns the first failure of GetNumber or GetInt.
func (f *Fields) Err() error { return f.err }

// Stat is the content of /proc/PID/stat.
type Stat struct {
	State byte
	// Numbers is indexed by the field numbers of proc_pid_stat(5). Negative
	// values are in two's complement.
	Numbers [53]uint64
}

// HasExited reports whether the thread is a zombie or is being reaped.
func (s *Stat) HasExited() bool { return s.State == 'Z' || s.State == 'X' }

// ReadStat reads the stat file of a process or thread.
func ReadStat(pid int) (*Stat, error) {
	text, err := ReadText(pid, "stat")
	if err != nil {
		return nil, err
	}
	return ParseStat(text)
}

// ParseStat parses the content of a stat file.
func ParseStat(text string) (*Stat, error) {
	const stateField = 3
	stat := &Stat{}
	// The name may contain spaces and parentheses.
	words := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	if len(words) < len(stat.Numbers)-stateField {
		return nil, fmt.Errorf("parse /proc stat: only %d fields follow the name", len(words))
	}
	stat.State = words[0][0]
	for field := stateField + 1; field < len(stat.Numbers); field++ {
		digits, negative := strings.CutPrefix(words[field-stateField], "-")
		number, err := strconv.ParseUint(digits, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("parse /proc stat field %d: %w", field, err)
		}
		if negative {
			number = -number
		}
		stat.Numbers[field] = number
	}
	return stat, nil
}
