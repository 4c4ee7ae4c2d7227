// Package upload sends files and streams to the ingest API, so that each event is stored once however often the upload is
// interrupted and run again.
//
// A source is a name and append-only text. Its checkpoint has the length and the digest of the text that was sent, and the
// requests that have no acknowledgement (checkpoint.go). A run checks that the input starts with that text (prefix.go), repeats
// those requests, and sends the rest (run.go, sender.go). Nothing else decides whether input is new.
package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// Config configures an Uploader.
type Config struct {
	Table   tenant.Table
	Format  eventreader.Format
	Reading eventreader.Options
	// Charset applies unless the input has a byte order mark. nil means UTF-8.
	Charset             encoding.Encoding
	CheckpointDirectory string
	// IsNew declares each source new. IsNewIfChanged does so for one that does not start with the text that was sent.
	IsNew, IsNewIfChanged bool
	// Resume declares that a checkpoint for the same tenant ID and another UID belongs to this tenant.
	Resume bool
	// AssumeComplete declares that the end of a source also ends its last event.
	AssumeComplete bool
	// RetryTimeout is how long one request is retried after failures other than throttles.
	RetryTimeout time.Duration
	// ShutdownTimeout is how long requests are still sent after the context of Upload has ended.
	ShutdownTimeout time.Duration
	// Warn receives notices about an input, from several goroutines.
	Warn func(message string)
}

// Input is one file, pipe or member of an archive.
type Input struct {
	// Label identifies the input in messages, and its extension is a hint of the format.
	Label string
	// SourceName selects the checkpoint. An input without one is always new.
	SourceName string
	// IsRenamed reports that SourceName is the path that the file had before a rotation.
	IsRenamed bool
	// File is set for a regular file, and Stream otherwise.
	File   *io.SectionReader
	Stream io.Reader
	// Size is in bytes, or 0 if it is unknown.
	Size int64

	isArchiveMember bool
}

// Uploader sends inputs, one at a time. Its counters cover all of them.
type Uploader struct {
	// StoredEvents counts acknowledged events, SkippedEvents those that an earlier run sent, and ReadBytes the raw input.
	StoredEvents, SkippedEvents, ReadBytes atomic.Int64
	// DroppedEvents counts the acknowledged events that a rule has dropped. They are not among the StoredEvents.
	DroppedEvents atomic.Int64
	// UntimedEvents counts the StoredEvents that have the time of receipt, and GuessedTimeEvents those whose time is uncertain.
	UntimedEvents, GuessedTimeEvents atomic.Int64
	// UnacknowledgedEvents counts the events that were read and have no acknowledgement.
	UnacknowledgedEvents atomic.Int64

	config     Config
	client     *client.Client
	compressor *zstd.Encoder
	limiter    *requestLimiter
	// flushDelay equals the constant, except in tests whose requests must not depend on timing.
	flushDelay time.Duration
	// identity distinguishes the checkpoints of different clusters and tenants. The first Upload fetches it.
	identity    api.Identity
	legacyPaths map[string][]string
}

// New returns an uploader that sends through c.
func New(c *client.Client, config Config) (*Uploader, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	return &Uploader{
		config: config, client: c, compressor: compressor, limiter: newRequestLimiter(), flushDelay: flushDelay,
		legacyPaths: listLegacyCheckpoints(config.CheckpointDirectory),
	}, err
}

// inputError is a failure to read an input, as opposed to one to send it.
type inputError struct{ error }

func (e inputError) Unwrap() error { return e.error }

// IsInputError reports whether err, from Upload, concerns only that input, so that others can still be sent.
func IsInputError(err error) bool {
	_, isInputError := errors.AsType[inputError](err)
	return isInputError
}

// Upload returns once every event of input is stored.
func (u *Uploader) Upload(ctx context.Context, input Input) (err error) {
	if u.identity.UID == "" {
		err = u.retryRequest(ctx, func() (err error) {
			u.identity, err = u.client.GetIdentity(ctx)
			return err
		})
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	u.config.Reading.EventIDField = u.identity.EventIDField
	if walk := u.openArchive(input.File); walk != nil {
		err = u.uploadArchive(ctx, input, walk)
	} else {
		err = u.uploadSource(ctx, input)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", input.Label, err)
	}
	return nil
}

// startsWithPrevious reports whether the file of input is the source that a new one has replaced in saved, and is not that new one.
func (u *Uploader) startsWithPrevious(input Input, saved *checkpoint) bool {
	startsWith := func(sent prefix) bool {
		text, release, err := eventreader.DecodeInput(io.NewSectionReader(input.File, 0, input.File.Size()), u.config.Charset)
		if err != nil {
			return false // The upload meets the same error, and reports it.
		}
		defer release()
		return sent.Length > 0 && newPrefixReader(text, sent).verifyPrefix() == nil
	}
	return saved.previous.Length > 0 && !startsWith(saved.sent) && startsWith(saved.previous)
}

func (u *Uploader) uploadSource(ctx context.Context, input Input) (err error) {
	saved, err := u.openCheckpoint(input.SourceName)
	if err != nil {
		return inputError{err}
	}
	defer func() { err = cmp.Or(err, saved.close()) }()
	if u.config.IsNew { // It forgets the previous source, for which the next rotated file would be taken if it started with equal lines.
		if err := saved.startNewSource(prefix{}); err != nil {
			return err
		}
	}
	if input.IsRenamed && !u.config.IsNew && !u.config.IsNewIfChanged && u.startsWithPrevious(input, saved) {
		saved.selectPreviousSource()
	}
	r := u.newRun(ctx, input, saved)
	if u.config.IsNewIfChanged && input.File == nil && !saved.isEmpty() {
		// A stream cannot be read again, so the part that is compared with the checkpoint is copied.
		if r.spool, err = os.CreateTemp("", "zorvane-ingest-"); err != nil {
			return err
		}
		if os.Remove(r.spool.Name()) != nil { // Windows deletes no open file.
			defer os.Remove(r.spool.Name())
		}
		defer r.spool.Close()
	}
	if err := r.uploadEvents(); u.config.IsNewIfChanged && errors.Is(err, errShortInput) && r.text.hashedBytes == 0 {
		return nil // An empty pipe has nothing to store, whichever source it is.
	} else if !u.config.IsNewIfChanged || !errors.Is(err, errChanged) {
		return err
	}
	u.config.Warn(input.Label + ": the input does not start with the text that was sent, so it is stored as a new source")
	if err := saved.startNewSource(cmp.Or(saved.sent, saved.previous)); err != nil {
		return err
	}
	if r.spool != nil {
		input.Stream = io.MultiReader(io.NewSectionReader(r.spool, 0, r.spooledBytes), input.Stream)
	}
	return u.newRun(ctx, input, saved).uploadEvents()
}
