package observe

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync"
)

// ListenForAppEvents creates the socket that the test app's EVENT_SOCKET names,
// in place of one that a killed recorder left.
func ListenForAppEvents(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		_ = os.Remove(path) // Listen reports a failure.
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil { // Each instance has its own user ID.
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// RecordAppEvents logs the events of the instances that connect to listener, until ctx ends.
func (l *Log) RecordAppEvents(ctx context.Context, listener net.Listener, machine string) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var readers sync.WaitGroup
	defer readers.Wait()
	for {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() == nil {
				l.recordError(err)
			}
			return
		}
		readers.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(ctx, func() { connection.Close() })()
			for reader := bufio.NewReader(connection); ; {
				line, err := reader.ReadString('\n')
				if err != nil {
					return
				}
				event := Observation{Machine: machine}
				fieldCount, err := fmt.Sscan(line, &event.Kind, &event.ID, &event.Time, &event.BootStep)
				if err != nil && (fieldCount < 3 || event.Kind == Begin) {
					l.recordError(fmt.Errorf("parse the app event %q: %w", line, err))
					return
				}
				l.append(event)
			}
		})
	}
}
