package eventreader

import (
	"bytes"
	"regexp"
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
	NoticeJoinedLine = "the lines without a timestamp that follow this one are part of its message; --format text stores each line as an event"
	noticeLongEntry  = "this entry exceeds 10,000 lines or 4 MiB, so its further lines are other events"
)

var (
	// headerPattern matches a line that starts with a level, a time of day, a date or an address.
	headerPattern = regexp.MustCompile(`^(\x1b\[[\d;]*m)?(\[?(TRACE|DEBUG|INFO|NOTICE|WARN(ING)?|ERROR|SEVERE|CRITICAL|FATAL)\b|` +
		`\[(?i:trace|debug|info|notice|warn(ing)?|error|fatal)\]|level=|(trce|dbug|info|warn|fail|crit): |\[?\d+[-/.:]\d+[-/.:]\d)`)
	// crashPattern matches the first line of what the runtime of Go, Java or .NET prints when a program crashes.
	crashPattern = regexp.MustCompile(`^(panic: |fatal error: |SIG[A-Z]+: |Exception in thread "|Unhandled [Ee]xception[.:])`)
	// nodeLocationPattern matches the first line of a crash of Node.js. The source line follows it.
	nodeLocationPattern = regexp.MustCompile(`^(/|file:|node:|[A-Z]:\\|\[eval\])\S*:\d+$`)
	// exceptionPattern matches the first line of a stack trace, which follows the message of its entry if there is one.
	exceptionPattern = regexp.MustCompile(`^(Traceback \(most recent call last\):$|goroutine \d+ .*\]:$|[\w.$]*(Exception|Error|Throwable)( \[\w+\]| \(\w+\))?(:|$))`)
	// messagePattern matches the start of the message of an exception of Java or .NET, which may have several lines.
	messagePattern = regexp.MustCompile(`^(Caused by: |Exception in thread ".*" |Unhandled exception\. )?\w+\.[\w.$]*(Exception|Error): `)
	// framePattern matches the later lines of a stack trace that need no indentation.
	framePattern   = regexp.MustCompile(`^(\s+at \S|\s*(Caused by: |Suppressed: |\.\.\. ?\d+ |---> |--- End of |\^+$)|Node\.js v\d)`)
	closingPattern = regexp.MustCompile(`^\s*[\])}]+[,;]?$`)
	// pythonChainPattern matches the line between two tracebacks.
	pythonChainPattern = regexp.MustCompile(`^(During handling of the above exception|The above exception was the direct cause)`)
	goFramePattern     = regexp.MustCompile(`^(goroutine \d+ |\[signal |PC=|runtime stack:|created by |\.\.\.|exit status \d+$|[\w./*()\[\]{}%~-]+\(.*\)$)`)
)

// EntryJoiner makes one event of the lines of a log entry, such as a message and its stack trace. It passes other events on.
//
// Invariant: whether a line continues an entry depends on no later line, so an entry keeps its start as the input grows.
type EntryJoiner struct {
	parser *eventtime.Parser
	clock  eventtime.LineClock
	emit   func(Event)

	// entry is the open entry, unless lineCount is 0. Its data is in buffer.
	entry               Event
	buffer              []byte
	firstLine, lastLine []byte
	lineCount           int
	// hasTraceback reports that Python's traceback has begun, and its exception has not followed yet.
	hasTraceback, hasGoroutine bool
	// isInMessage reports that the message of an exception of Java or .NET has begun, and no frame has followed yet.
	isInMessage bool
}

// NewEntryJoiner returns a joiner that calls emit with each whole event, whose data is valid during the call.
func NewEntryJoiner(settings eventtime.Settings, emit func(Event)) *EntryJoiner {
	return &EntryJoiner{parser: &eventtime.Parser{Settings: settings, ReceiptTime: time.Now()}, emit: emit}
}

func isBlank(text []byte) bool { return len(bytes.TrimLeft(text, " \t\r\n")) == 0 }

func hasPrefix(line []byte, prefix string) bool { return bytes.HasPrefix(line, []byte(prefix)) }

// AddEvent takes the next event of a Splitter.
func (j *EntryJoiner) AddEvent(next Event) {
	if !next.IsText || len(next.Data) == 0 {
		j.EndEntry()
		j.emit(next)
		return
	}
	next.HasTimestamp = j.clock.ReadLine(j.parser, next.Data)
	switch {
	case !j.isContinuedBy(next):
		j.EndEntry()
	case next.Line-j.entry.Line >= maxEntryLines || len(j.buffer)+len(next.Data) > maxEntryBytes:
		j.entry.Notice = noticeLongEntry
		j.EndEntry()
	case j.lineCount == 1 && j.entry.HasTimestamp && !eventtime.IsIndented(next.Data) && !hasPrefix(j.firstLine, "# ") && !exceptionPattern.Match(next.Data):
		j.entry.Notice = NoticeJoinedLine
	}
	if j.lineCount == 0 {
		j.entry, j.buffer, j.firstLine, j.hasTraceback, j.hasGoroutine, j.isInMessage = next, j.buffer[:0], next.Data, false, false, false
	}
	for ; j.lineCount > 0 && j.lineCount <= next.Line-j.entry.Line; j.lineCount++ {
		j.buffer = append(j.buffer, '\n') // Blank lines inside an entry stay.
	}
	j.buffer, j.lastLine, j.lineCount, j.entry.End = append(j.buffer, next.Data...), next.Data, max(j.lineCount, 1), next.End
	j.isInMessage = !next.HasTimestamp && !eventtime.IsIndented(next.Data) && (j.isInMessage || !j.hasTraceback && messagePattern.Match(next.Data))
	j.hasTraceback = hasPrefix(next.Data, "Traceback (") || j.hasTraceback && eventtime.IsIndented(next.Data)
	j.hasGoroutine = j.hasGoroutine || hasPrefix(next.Data, "goroutine ")
}

func (j *EntryJoiner) isContinuedBy(next Event) bool {
	const timeLabel, userLabel = "# Time: ", "# User@Host: " // An entry of MySQL's slow query log has the second, and usually the first.
	switch line := next.Data; {
	case j.lineCount == 0 || hasPrefix(line, timeLabel):
		return false
	case hasPrefix(line, userLabel):
		return hasPrefix(j.lastLine, timeLabel)
	case hasPrefix(j.firstLine, timeLabel) || hasPrefix(j.firstLine, userLabel):
		return !bytes.HasSuffix(line, []byte(" started with:")) && (!next.HasTimestamp || !bytes.HasSuffix(j.lastLine, []byte(";")))
	case next.HasTimestamp:
		return false
	case eventtime.IsIndented(line) && !eventtime.IsIndented(j.firstLine):
		return true
	case headerPattern.Match(line):
		return false
	case crashPattern.Match(line) || nodeLocationPattern.Match(line):
		return hasPrefix(j.lastLine, "runtime: ")
	case j.hasTraceback || framePattern.Match(line) || pythonChainPattern.Match(line) || j.lineCount > 1 && closingPattern.Match(line):
		return true
	case exceptionPattern.Match(line):
		return j.entry.HasTimestamp || j.hasGoroutine && hasPrefix(line, "goroutine ") || j.introducesException()
	case (j.hasGoroutine || crashPattern.Match(j.firstLine)) && goFramePattern.Match(line), nodeLocationPattern.Match(j.lastLine):
		return true
	}
	return j.entry.HasTimestamp || j.isInMessage
}

// introducesException reports whether the open entry, which has no timestamp, ends where a stack trace can start.
func (j *EntryJoiner) introducesException() bool {
	return j.lineCount == 1 && headerPattern.Match(j.firstLine) || crashPattern.Match(j.firstLine) && !hasPrefix(bytes.TrimSpace(j.lastLine), "at ") ||
		pythonChainPattern.Match(j.lastLine) || bytes.HasSuffix(j.lastLine, []byte("^"))
}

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
	if !incomplete.IsText || len(incomplete.Data) == 0 {
		return incomplete.Line
	}
	incomplete.HasTimestamp = j.clock.ReadLine(j.parser, incomplete.Data)
	if !j.isContinuedBy(incomplete) || incomplete.Data[0] == j.firstLine[0] && !hasPrefix(j.firstLine, "# ") {
		return incomplete.Line
	}
	j.lineCount = 0
	return j.entry.Line
}
