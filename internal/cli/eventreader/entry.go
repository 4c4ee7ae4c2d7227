package eventreader

import (
	"bytes"
	"time"

	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
)

// An entry ends at maxEntryLines or maxEntryBytes, which is within maxEventBytes after escaping.
const (
	maxEntryLines = 10_000
	maxEntryBytes = 4 << 20
)

// The notices about an entry.
const (
	NoticeJoinedLine = "the lines without a timestamp or level that follow this one are part of its message; --format text stores each line as an event"
	noticeLongEntry  = "this entry exceeds 10,000 lines or 4 MiB, so its further lines are other events"
)

// An entry of MySQL's slow query log has a line with userLabel, and usually one with timeLabel before it.
const timeLabel, userLabel = "# Time: ", "# User@Host: "

// EntryJoiner makes one event of the lines of a log entry, such as a message and its stack trace. It passes other events on.
//
// Invariant: whether a line continues an entry depends on no later line, so an entry keeps its start as the input grows.
type EntryJoiner struct {
	parser *eventtime.Parser
	clock  eventtime.LineClock
	emit   func(Event)

	// entry is the open entry, unless lineCount is 0. Its data is in buffer.
	entry  Event
	buffer []byte
	entryState
}

// entryState describes the lines of the open entry.
type entryState struct {
	lineCount           int
	firstLine, lastLine []byte
	firstKind, lastKind lineKind
	// isInTraceback reports that a traceback of Python has begun, and its exception has not followed yet. isInMessage reports
	// that the message of an exception of Java or .NET has begun, and no frame has followed yet.
	isInTraceback, isInMessage, hasGoroutine bool
}

// NewEntryJoiner returns a joiner that calls emit with each whole event, whose data is valid during the call.
func NewEntryJoiner(settings eventtime.Settings, emit func(Event)) *EntryJoiner {
	return &EntryJoiner{parser: &eventtime.Parser{Settings: settings, ReceiptTime: time.Now()}, emit: emit}
}

func isBlank(text []byte) bool { return len(bytes.TrimLeft(text, " \t\r\n")) == 0 }

func hasPrefix(line []byte, prefix string) bool { return bytes.HasPrefix(line, []byte(prefix)) }

// AddEvent takes the next event of a Splitter.
func (j *EntryJoiner) AddEvent(next Event) {
	if j.isExceptionDetail(next) {
		j.appendText(next, bytes.ReplaceAll(next.Data, []byte("\r\n"), []byte("\n")), lineClosing)
		j.isInMessage = false
		return
	} else if !next.IsText || isBlank(next.Data) {
		j.EndEntry()
		j.emit(next)
		return
	}
	kind := j.readLine(&next)
	switch isContinued, isCertain := j.isContinuedBy(next, kind); {
	case !isContinued:
		j.EndEntry()
	case next.Line-j.entry.Line >= maxEntryLines || len(j.buffer)+len(next.Data) > maxEntryBytes:
		j.entry.Notice = noticeLongEntry
		j.EndEntry()
	case !isCertain:
		j.entry.Notice = NoticeJoinedLine
	}
	if j.lineCount == 0 {
		j.entry, j.buffer, j.entryState = next, j.buffer[:0], entryState{lineCount: 1, firstLine: next.Data, firstKind: kind}
	}
	j.appendText(next, next.Data, kind)
	isIndented, mayStartMessage := eventtime.IsIndented(next.Data), kind == lineException || kind == lineCrash || kind == lineFrame
	j.isInMessage = !isIndented && (j.isInMessage || mayStartMessage && !j.isInTraceback && messagePattern.Match(next.Data))
	j.isInTraceback, j.hasGoroutine = kind == lineTraceback || j.isInTraceback && isIndented, j.hasGoroutine || kind == lineGoroutine
}

// isExceptionDetail reports whether next is a pretty-printed object between an exception and its frames, such as the reply of an API.
func (j *EntryJoiner) isExceptionDetail(next Event) bool {
	return !next.IsText && j.lineCount > 0 && j.isInMessage && !next.IsConverted && bytes.IndexByte(next.Data, '\n') >= 0 &&
		len(j.buffer)+len(next.Data) <= maxEntryBytes
}

// appendText adds next to the open entry as text.
func (j *EntryJoiner) appendText(next Event, text []byte, kind lineKind) {
	for ; j.lineCount <= next.Line-j.entry.Line; j.lineCount++ {
		j.buffer = append(j.buffer, '\n') // Blank lines inside an entry stay.
	}
	j.lineCount += bytes.Count(text, []byte("\n"))
	j.buffer, j.lastLine, j.lastKind, j.entry.End = append(j.buffer, text...), text, kind, next.End
}

// readLine sets line.HasTimestamp. A time in a line of a stack trace is a part of an exception's message, and makes no header.
func (j *EntryJoiner) readLine(line *Event) lineKind {
	if line.HasTimestamp = j.clock.ReadLine(j.parser, line.Data); !line.HasTimestamp {
		return classifyLine(line.Data)
	}
	switch text := bytes.TrimLeft(line.Data, " \t"); {
	case hasPrefix(text, "Caused by: "), hasPrefix(text, "Suppressed: "), hasPrefix(text, "---> "):
		return lineFrame
	case !hasPrefix(text, "Error") && isException(text) && j.lineCount > 0 && !isException(j.firstLine): // Error is also a level.
		return lineException
	}
	return lineHeader
}

// isContinuedBy reports whether next belongs to the open entry. isCertain is false if only the lack of a timestamp says so.
func (j *EntryJoiner) isContinuedBy(next Event, kind lineKind) (isContinued, isCertain bool) {
	switch line := next.Data; {
	case j.lineCount == 0 || hasPrefix(line, timeLabel):
		return false, true
	case hasPrefix(line, userLabel):
		return hasPrefix(j.lastLine, timeLabel), true
	case hasPrefix(j.firstLine, timeLabel) || hasPrefix(j.firstLine, userLabel):
		return !bytes.HasSuffix(line, []byte(" started with:")) && (!next.HasTimestamp || !bytes.HasSuffix(j.lastLine, []byte(";"))), true
	case kind == lineHeader:
		return j.lineCount == 1 && j.entry.HasTimestamp && !next.HasTimestamp && javaLevelPattern.Match(line) && javaMethodPattern.Match(j.firstLine), true
	case kind == lineAlignedHeader:
		return j.entry.HasTimestamp || j.isInTraceback, true
	case kind == lineCrash || kind == lineLocation:
		return hasPrefix(j.lastLine, "runtime: "), true
	case kind == lineFrame, kind == lineLink, kind == lineClosing && j.lineCount > 1, j.isInTraceback, j.lastKind == lineLocation,
		eventtime.IsIndented(line) && !eventtime.IsIndented(j.firstLine),
		(j.hasGoroutine || j.firstKind == lineCrash) && (kind == lineGoroutine || goFramePattern.Match(line)):
		return true, true
	case kind == lineException || kind == lineTraceback || kind == lineGoroutine:
		return j.entry.HasTimestamp || j.lastKind == lineLink || j.lineCount == 1 &&
			(j.firstKind == lineHeader || j.firstKind == lineAlignedHeader || j.firstKind == lineCrash), true
	}
	return (j.entry.HasTimestamp || j.isInMessage) && !isFromOtherSource(next.Data, j.firstLine), false
}

// HasOpenEntry reports whether lines wait for EndEntry or for the next entry.
func (j *EntryJoiner) HasOpenEntry() bool { return j.lineCount > 0 }

// EndEntry emits the open entry, if there is one.
func (j *EntryJoiner) EndEntry() {
	if j.lineCount > 0 {
		j.entry.Data, j.lineCount = j.buffer, 0
		j.emit(j.entry)
	}
}

// WithholdEntry discards the open entry if the incomplete line may be a part of it, so that a later run sends it whole. A line
// that starts as the entry does is taken for the next header. It returns the number of the first line that is not sent.
func (j *EntryJoiner) WithholdEntry(incomplete Event) (line int) {
	if !incomplete.IsText || isBlank(incomplete.Data) {
		return incomplete.Line
	}
	kind := j.readLine(&incomplete)
	if isContinued, isCertain := j.isContinuedBy(incomplete, kind); !isContinued || !isCertain && incomplete.Data[0] == j.firstLine[0] {
		return incomplete.Line
	}
	j.lineCount = 0
	return j.entry.Line
}
