package quorum

import (
	"context"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// etcdLogCore passes etcd's errors to slog. Its warnings become debug messages,
// because it repeats them many times a second while a peer is down.
type etcdLogCore struct{ zapcore.LevelEnabler }

// routineErrors occur in every normal join or shutdown.
var routineErrors = map[string]bool{
	"failed to update storage version":                true,
	"rejecting promote learner: learner is not ready": true,
	"setting up serving from embedded etcd failed.":   true,
}

func newEtcdLogger() *zap.Logger {
	return zap.New(etcdLogCore{zapcore.WarnLevel})
}

func (c etcdLogCore) With([]zapcore.Field) zapcore.Core { return c }

func (c etcdLogCore) Sync() error { return nil }

func (c etcdLogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c etcdLogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelError
	if entry.Level == zapcore.WarnLevel || routineErrors[entry.Message] {
		level = slog.LevelDebug
	}
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	slog.Log(context.Background(), level, "etcd: "+entry.Message, "fields", encoder.Fields)
	return nil
}
