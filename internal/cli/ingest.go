package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/zorvane/zorvane/internal/cli/eventreader"
	"github.com/zorvane/zorvane/internal/cli/upload"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	terminalProgressInterval = 200 * time.Millisecond
	// logInterval is the minimum time between progress lines off a terminal, and between notices of retries.
	logInterval = 10 * time.Second
	// shutdownTimeout is below the 10 s after which Docker follows SIGTERM with SIGKILL.
	shutdownTimeout = 5 * time.Second
	clearLine       = "\r\x1b[K"
)

// fileName is an argument that keeps its bytes. The parser would replace invalid UTF-8 in a string.
type fileName string

// Decode implements kong.MapperValue.
func (n *fileName) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("file")
	*n = fileName(token.String())
	return err
}

// IngestCommand is `zorvane ingest`.
type IngestCommand struct {
	KeyFlags
	Files            []fileName    `arg:"" optional:"" name:"file" help:"Files, which may be gzip, zstd, bzip2, tar or ZIP. With none, or -, standard input."`
	Table            string        `env:"-" short:"t" default:"logs" help:"Table: logs, spans, events or one that is declared for the tenant."`
	Format           string        `env:"-" default:"auto" enum:"auto,json,csv,text,mixed,otlp" help:"Input: auto, json, csv, text (one event per line), mixed (log entries and JSON lines) or otlp (OTLP/JSON)."`
	Charset          string        `env:"-" help:"Encoding of input without a byte order mark, such as windows-1252 (default: UTF-8)."`
	TimeField        string        `env:"-" help:"The field that has each event's time (default: the common names)."`
	TimeZone         string        `env:"-" help:"Zone of times that have none, such as Europe/Berlin or +05:30 (default: UTC)."`
	DateOrder        string        `env:"-" help:"How to read a date such as 01/02/2027: dmy or mdy."`
	DecimalSeparator string        `env:"-" placeholder:"CHARACTER" help:"The decimal separator of a CSV, a point or a comma (default: that of its unambiguous numbers)."`
	Records          string        `env:"-" placeholder:"PATH" help:"The array of events in each JSON object, such as data.items, or . for one event per object (default: the known envelopes)."`
	Source           string        `env:"-" placeholder:"NAME" help:"The name under which the progress of one input is kept (default: a file's absolute path; a pipe without one is always new)."`
	New              bool          `env:"-" xor:"rerun" aliases:"again" help:"Store the whole input as a new source, even if an earlier run sent it."`
	IfChanged        string        `env:"-" default:"fail" enum:"fail,new" help:"If a source does not start with what was sent: fail, or store it as a new one, as for a rotated log."`
	Resume           bool          `env:"-" xor:"rerun" help:"Continue the checkpoints from before a change of the cluster secret."`
	AssumeComplete   bool          `env:"-" help:"Send the last event of a source even if it has no line end, closing quote or closing bracket."`
	RetryTimeout     time.Duration `default:"10m" help:"How long a failing request is retried. A throttled one is retried without limit."`
	CheckpointDir    string        `type:"path" help:"Directory for the checkpoints that let a rerun continue (default: zorvane/ingest in the user's cache directory)."`
	Quiet            bool          `env:"-" short:"q" help:"Print only warnings and errors."`
}

// Run stores the events of every file.
func (c *IngestCommand) Run(ctx context.Context, streams Streams) error {
	var names []string
	for _, name := range c.Files {
		names = append(names, string(name))
	}
	if len(names) == 0 {
		names = []string{"-"}
	}
	switch {
	case c.Source != "" && len(names) > 1:
		return fmt.Errorf("--source names one input, but %d were given", len(names))
	case c.Source == "" && c.Resume && slices.Contains(names, "-"):
		return errors.New("--resume cannot continue a pipe without a name: give it one with --source")
	case c.Records != "" && c.Format != string(eventreader.FormatAuto) && c.Format != string(eventreader.FormatJSON):
		return fmt.Errorf("--records applies to JSON, but --format is %s", c.Format)
	}
	totalBytes, err := measureFiles(names)
	if err != nil {
		return err
	}
	table, err := tenant.ParseTable(c.Table)
	if err != nil {
		return err
	}
	charset, charsetErr := protocol.LookupCharset(c.Charset)
	timeSettings, timeErr := eventtime.ParseSettings(c.TimeField, c.TimeZone, c.DateOrder)
	if err := cmp.Or(charsetErr, timeErr, csv.CheckDecimalSeparator(c.DecimalSeparator)); err != nil {
		return err
	}
	display := &progressDisplay{streams: streams, isTerminal: isTerminal(streams.Errors), totalBytes: totalBytes}
	tenantClient, err := c.connect(display.reportRetry)
	if err != nil {
		return err
	}
	if c.CheckpointDir == "" {
		c.CheckpointDir = findCheckpointDirectory(user.Current)
	}
	display.uploader, err = upload.New(tenantClient, upload.Config{
		Table: table, Format: eventreader.Format(c.Format), RetryTimeout: c.RetryTimeout, Warn: display.printNotice,
		Reading: eventreader.Options{RecordsPath: c.Records, DecimalSeparator: c.DecimalSeparator, TimeSettings: timeSettings},
		Charset: charset, ShutdownTimeout: shutdownTimeout,
		IsNew: c.New, IsNewIfChanged: c.IfChanged == "new", Resume: c.Resume, AssumeComplete: c.AssumeComplete,
		CheckpointDirectory: c.CheckpointDir,
	})
	if err != nil {
		return err
	}

	progressCtx, stopProgress := context.WithCancel(ctx)
	var progress sync.WaitGroup
	if len(c.Files) == 0 && isTerminal(streams.Input) {
		display.printNotice("Reading standard input. End it with Ctrl-D.")
	} else if !c.Quiet {
		progress.Go(func() { display.showProgress(progressCtx) })
	}
	start := time.Now()
	hasUnnamedPipe := false
	for _, name := range names {
		input, release, fileErr := c.openInput(name, streams.Input)
		isOpen := fileErr == nil
		if isOpen {
			hasUnnamedPipe, fileErr = hasUnnamedPipe || input.SourceName == "", display.uploader.Upload(ctx, input)
			release()
		}
		if fileErr != nil && err != nil {
			display.printNotice(err.Error())
		}
		if err = cmp.Or(fileErr, err); isOpen && fileErr != nil && !upload.IsInputError(fileErr) {
			break
		}
	}
	stopProgress()
	progress.Wait()

	storedCount, skippedCount := display.uploader.StoredEvents.Load(), display.uploader.SkippedEvents.Load()
	if skippedCount > 0 {
		display.printNotice(fmt.Sprintf("Skipped %s that an earlier run sent. --new stores them a second time.", formatCount(skippedCount, "event")))
	}
	if droppedCount := display.uploader.DroppedEvents.Load(); droppedCount > 0 && !c.Quiet {
		display.printNotice("The tenant's rules dropped " + formatCount(droppedCount, "event") + ".")
	}
	if untimedCount := display.uploader.UntimedEvents.Load(); untimedCount > 0 {
		display.printNotice(formatCount(untimedCount, "event") + " had no usable time, and got the time of receipt. See --time-field, --time-zone and --date-order.")
	}
	if guessedCount := display.uploader.GuessedTimeEvents.Load(); guessedCount > 0 {
		display.printNotice(formatCount(guessedCount, "event") + " had conflicting or ambiguous times, and got a guessed one. See --time-field and --time-zone.")
	}
	if count := display.uploader.UnacknowledgedEvents.Load(); count > 0 {
		display.printNotice(formatCount(count, "event") + " that had been read got no acknowledgement, and may not be stored.")
	}
	switch {
	case err != nil && (storedCount > 0 || ctx.Err() != nil):
		advice := "Running the same command again stores only the rest."
		if hasUnnamedPipe {
			advice = "A pipe without --source is stored whole if it is sent again."
		} else if c.New {
			advice = "To store only the rest of an input that was begun, run the command without --new."
		}
		display.printNotice(fmt.Sprintf("Stopped after storing %s. %s", formatCount(storedCount, "event"), advice))
	case err == nil && !c.Quiet:
		display.printNotice(fmt.Sprintf("Stored %s in %.1f s.", formatCount(storedCount, "event"), time.Since(start).Seconds()))
	}
	return err
}

// findCheckpointDirectory returns the default of --checkpoint-dir. It is the same with and without HOME, which cron sets and systemd does not.
func findCheckpointDirectory(getUser func() (*user.User, error)) string {
	const subdirectory = "zorvane/ingest"
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		return filepath.Join(cacheDirectory, subdirectory)
	}
	temporary := filepath.Join(os.TempDir(), subdirectory)
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	if account, err := getUser(); err == nil && exists(account.HomeDir) {
		// Earlier releases used the temporary directory, so a job that has checkpoints only there keeps them.
		if cached := filepath.Join(account.HomeDir, ".cache", subdirectory); exists(cached) || !exists(temporary) && os.MkdirAll(cached, 0o700) == nil {
			return cached
		}
	}
	return temporary
}

// measureFiles checks every name before anything is sent. It returns their total size, or 0 if one is a pipe.
func measureFiles(names []string) (totalBytes int64, err error) {
	hasPipe := false
	for _, name := range names {
		if name == "-" {
			hasPipe = true
			continue
		}
		info, err := os.Stat(name)
		if table, tableErr := tenant.ParseTable(name); tableErr == nil && table.IsBuiltin() && (err != nil || info.IsDir()) {
			return 0, fmt.Errorf("%s is not a file: to choose the table, use --table %[1]s", name)
		} else if err != nil {
			return 0, err
		} else if info.IsDir() {
			return 0, fmt.Errorf("%s is a directory: name its files, as in %s", name, filepath.Join(name, "*"))
		}
		totalBytes, hasPipe = totalBytes+info.Size(), hasPipe || !info.Mode().IsRegular()
	}
	if hasPipe {
		return 0, nil
	}
	return totalBytes, nil
}

// openInput opens the argument name. A file is read up to the size that it has now.
func (c *IngestCommand) openInput(name string, standardInput io.Reader) (input upload.Input, release func(), err error) {
	if name == "-" || name == "/dev/stdin" {
		return upload.Input{Label: "standard input", SourceName: c.Source, Stream: standardInput}, func() {}, nil
	}
	file, err := os.Open(name)
	if err != nil {
		return input, nil, err
	}
	info, statErr := file.Stat()
	path, pathErr := filepath.Abs(name)
	if err := errors.Join(statErr, pathErr); err != nil {
		return input, nil, errors.Join(err, file.Close())
	}
	input = upload.Input{Label: name, SourceName: c.Source, Stream: file}
	if info.Mode().IsRegular() {
		input = upload.Input{Label: name, SourceName: cmp.Or(c.Source, path), Size: info.Size(), IsRenamed: filepath.IsAbs(c.Source) && c.Source != path}
		input.File = io.NewSectionReader(file, 0, cmp.Or(info.Size(), math.MaxInt64)) // Files in /proc have size 0.
	}
	return input, func() { _ = file.Close() }, nil
}

// progressDisplay owns standard error during an upload.
type progressDisplay struct {
	streams    Streams
	uploader   *upload.Uploader
	isTerminal bool
	totalBytes int64

	mutex           sync.Mutex
	lastRetryNotice time.Time
}

func (d *progressDisplay) printNotice(message string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isTerminal {
		fmt.Fprint(d.streams.Errors, clearLine)
	}
	d.streams.printNotice("%s", message)
}

func (d *progressDisplay) reportRetry(err error) {
	d.mutex.Lock()
	isDue := time.Since(d.lastRetryNotice) > logInterval
	if isDue {
		d.lastRetryNotice = time.Now()
	}
	d.mutex.Unlock()
	if isDue {
		d.printNotice("Retrying: " + err.Error())
	}
}

func (d *progressDisplay) showProgress(ctx context.Context) {
	interval, format := logInterval, "%s\n"
	if d.isTerminal {
		interval, format = terminalProgressInterval, clearLine+"%s"
		defer fmt.Fprint(d.streams.Errors, clearLine)
	}
	for previous := ""; retry.Sleep(ctx, interval); {
		readBytes := d.uploader.ReadBytes.Load()
		line := fmt.Sprintf("%s stored, %s read", formatCount(d.uploader.StoredEvents.Load(), "event"), humanize.IBytes(uint64(readBytes)))
		if d.totalBytes > 0 {
			line += fmt.Sprintf(" (%d%%)", min(100*readBytes/d.totalBytes, 100))
		}
		if line != previous || d.isTerminal {
			d.mutex.Lock()
			fmt.Fprintf(d.streams.Errors, format, line)
			d.mutex.Unlock()
		}
		previous = line
	}
}
