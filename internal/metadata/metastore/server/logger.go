package server

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// ignoredMessages are logged by every normal start and stop. A listener's real failure is returned from Run.
var ignoredMessages = []string{
	"simple token is not cryptographically signed",
	"setting up serving from embedded etcd failed.",
	"closed TCP streaming connection with remote peer",
}

// newEtcdLogger forwards etcd's warnings and errors to logger, at most three of a kind per ten seconds.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	core := slogCore{LevelEnabler: zapcore.WarnLevel, logger: logger.With("component", "etcd")}
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 3, 0), zap.WithFatalHook(fatalHook{logger}), zap.WithPanicHook(fatalHook{logger}))
}

// fatalHook ends the process when etcd cannot continue. A panic is recorded as a crash, which casts doubt on the disk's contents.
// A full or failing disk says nothing about them, so it causes a plain exit.
type fatalHook struct{ logger *slog.Logger }

func (h fatalHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		// bbolt formats some causes into its messages without wrapping them.
		if err, isError := field.Interface.(error); isError && slices.ContainsFunc(accessErrors, func(cause error) bool { return strings.Contains(err.Error(), cause.Error()) }) {
			h.logger.Error("exiting: the metastore's data directory is full or inaccessible; the member rejoins once it is writable", "error", err)
			os.Exit(1)
		}
	}
	panic(entry.Message)
}

// slogCore is a zapcore.Core that writes to a slog.Logger.
type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		c.logger = c.logger.With(key, encoder.Fields[key])
	}
	return c
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) && !slices.Contains(ignoredMessages, entry.Message) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	if len(fields) > 0 {
		return c.With(fields).Write(entry, nil)
	}
	level := slog.LevelError
	if entry.Level == zapcore.WarnLevel {
		level = slog.LevelWarn
	}
	c.logger.Log(context.Background(), level, entry.Message)
	return nil
}

func (slogCore) Sync() error { return nil }
