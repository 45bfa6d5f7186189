// Package usage totals what each service has consumed on this host. Additions
// accumulate in memory and reach the disk in Flush, off the request path.
package usage

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/bbolt"
)

var bucketName = []byte("usage-v1")

// Totals is the consumption of one service. It is stored in little-endian field order.
type Totals struct {
	InstanceTime time.Duration
	RequestCount uint64
	RestoreCount uint64
}

// Add returns the sum of t and other.
func (t Totals) Add(other Totals) Totals {
	return Totals{t.InstanceTime + other.InstanceTime, t.RequestCount + other.RequestCount, t.RestoreCount + other.RestoreCount}
}

// Ledger is the durable table of totals. It is safe for concurrent use.
type Ledger struct {
	// databaseMutex hides the interval in which Flush has taken additions out of
	// unwritten and not yet committed them. It is taken before mutex.
	databaseMutex sync.Mutex
	database      *bbolt.DB

	mutex     sync.Mutex
	unwritten map[string]Totals
}

// Open returns the ledger in the file at path, which it creates if needed.
func Open(path string) (*Ledger, error) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: 5 * time.Second})
	if err != nil {
		return nil, fmt.Errorf("open usage ledger %s: %w", path, err)
	}
	return &Ledger{database: database, unwritten: map[string]Totals{}}, nil
}

// Add increases the totals of a service. It does no I/O.
func (l *Ledger) Add(serviceKey string, addition Totals) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unwritten[serviceKey] = l.unwritten[serviceKey].Add(addition)
}

// Flush makes all additions durable. After an error they stay in memory for the next call.
func (l *Ledger) Flush() error {
	l.databaseMutex.Lock()
	defer l.databaseMutex.Unlock()
	l.mutex.Lock()
	additions := l.unwritten
	l.unwritten = map[string]Totals{}
	l.mutex.Unlock()
	if len(additions) == 0 {
		return nil
	}
	err := l.database.Update(func(transaction *bbolt.Tx) error { return writeAdditions(transaction, additions) })
	if err != nil {
		for serviceKey, addition := range additions {
			l.Add(serviceKey, addition)
		}
		return fmt.Errorf("write usage ledger: %w", err)
	}
	return nil
}

func writeAdditions(transaction *bbolt.Tx, additions map[string]Totals) error {
	bucket, err := transaction.CreateBucketIfNotExists(bucketName)
	if err != nil {
		return err
	}
	for serviceKey, addition := range additions {
		stored, err := decodeTotals(bucket.Get([]byte(serviceKey)))
		if err != nil {
			return err
		}
		value, err := binary.Append(nil, binary.LittleEndian, stored.Add(addition))
		if err != nil {
			return err
		}
		if err := bucket.Put([]byte(serviceKey), value); err != nil {
			return err
		}
	}
	return nil
}

func decodeTotals(value []byte) (totals Totals, err error) {
	if value != nil {
		_, err = binary.Decode(value, binary.LittleEndian, &totals)
	}
	return totals, err
}

// Read returns the totals of the given services, or of all if serviceKeys is empty.
func (l *Ledger) Read(serviceKeys []string) (map[string]Totals, error) {
	l.databaseMutex.Lock()
	defer l.databaseMutex.Unlock()
	result := map[string]Totals{}
	for _, serviceKey := range serviceKeys {
		result[serviceKey] = Totals{}
	}
	readRow := func(key, value []byte) (err error) {
		result[string(key)], err = decodeTotals(value)
		return err
	}
	err := l.database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(bucketName)
		if bucket == nil {
			return nil
		}
		if len(serviceKeys) == 0 {
			return bucket.ForEach(readRow)
		}
		for _, serviceKey := range serviceKeys {
			if err := readRow([]byte(serviceKey), bucket.Get([]byte(serviceKey))); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read usage ledger: %w", err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for serviceKey, addition := range l.unwritten {
		if stored, isSelected := result[serviceKey]; isSelected || len(serviceKeys) == 0 {
			result[serviceKey] = stored.Add(addition)
		}
	}
	return result, nil
}

// Close releases the file without flushing.
func (l *Ledger) Close() error {
	return l.database.Close()
}
