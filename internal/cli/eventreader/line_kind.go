package eventreader

import (
	"bytes"
	"regexp"
	"strings"
)

// lineKind is the role that a line without a timestamp can have in a log entry.
type lineKind uint8

const (
	linePlain lineKind = iota
	// lineHeader starts with a level, a time of day, a date, an address or an HTTP request and its status.
	lineHeader
	// lineAlignedHeader starts with spaces and a level, which a logger has aligned on the right or a message has indented.
	lineAlignedHeader
	// lineCrash starts what the runtime of Go, Java, Python or .NET prints when a program or a thread crashes.
	lineCrash
	// lineLocation starts a crash of Node.js or Rust. The source line or the message follows it.
	lineLocation
	// lineException, lineTraceback and lineGoroutine start a stack trace.
	lineException
	lineTraceback
	lineGoroutine
	// lineFrame is a later line of a stack trace, and lineLink one that precedes another exception.
	lineFrame
	lineLink
	// lineClosing ends printed data.
	lineClosing
)

const levelNames = `(TRACE|DEBUG|INFO|NOTICE|WARN(ING)?|ERROR|SEVERE|CRITICAL|FATAL)`

// exceptionName may be that of a nested class of Java.
const exceptionName = `[\w.$]*(Exception|Error|Throwable)(\$\w+)*`

// linePatterns is in order of precedence. A pattern is tried only on a line that starts with one of its initials.
var linePatterns = []struct {
	kind     lineKind
	initials string
	pattern  *regexp.Regexp
}{
	{lineHeader, "\x1b[ TDINWESCF0123456789", regexp.MustCompile(`^(\x1b\[[\d;]*m)?(\[ *| )?(` + levelNames + `\b|\d+[-/.:]\d+[-/.:]\d)`)},
	{lineHeader, "[ltdiwfce", regexp.MustCompile(`^(\[(?i:trace|debug|info|notice|warn(ing)?|error|fatal)\]|level=|(trce|dbug|debug|info|warn|error|fail|crit): )`)},
	{lineHeader, "GPDHO", regexp.MustCompile(`^(GET|POST|PUT|PATCH|DELETE|HEAD|OPTIONS) /\S* (\x1b\[[\d;]*m)?[1-5]\d\d\b`)},
	{lineAlignedHeader, " ", regexp.MustCompile(`^ +` + levelNames + `[ :]`)},
	{lineCrash, "pfSEU", regexp.MustCompile(`^(panic: |fatal error: |SIG[A-Z]+: |Exception in thread |Unhandled [Ee]xception[.:])`)},
	{lineLocation, "/fn[CDEt", regexp.MustCompile(`^((/|file:|node:|[C-E]:\\|\[eval\])\S*:\d+$|thread '.*' (\(\d+\) )?panicked at )`)},
	{lineTraceback, "T", regexp.MustCompile(`^Traceback \(most recent call last\):$`)},
	{lineGoroutine, "g", regexp.MustCompile(`^goroutine \d+ .*\]:$`)},
	{lineFrame, " \tCS.-Nsn", regexp.MustCompile(`^(\s+at \S|\s*(Caused by: |Suppressed: |\.\.\. ?\d+ |---> |--- End of )|Node\.js v\d|stack backtrace:$|note: (run with|Some details) )`)},
	{lineLink, " \t^DT", regexp.MustCompile(`^(\s*\^+$|During handling of the above exception|The above exception was the direct cause)`)},
	{lineClosing, " \t])}", regexp.MustCompile(`^\s*[\])}]+[,;]?$`)},
}

var (
	exceptionPattern = regexp.MustCompile(`^` + exceptionName + `( \[\w+\]| \(\w+\))?(:|$)`)
	// messagePattern matches the start of the message of an exception of Java or .NET, which may have several lines.
	messagePattern = regexp.MustCompile(`^(Caused by: |Exception in thread ".*" |Unhandled exception\. )?\w+\.` + exceptionName + `: `)
	// java.util.logging writes an entry as two lines: the time and the method, and then the level and the message.
	javaMethodPattern = regexp.MustCompile(`:\d\d(.[AP]M)? [\w$]+(\.[\w$]+)+( [\w$<>]+)?$`)
	javaLevelPattern  = regexp.MustCompile(`^(SEVERE|WARNING|INFO): `)
	// sourcePattern matches the name that Docker Compose or kubectl puts before the lines of each container.
	sourcePattern = regexp.MustCompile(`^(\x1b\[[\d;]*m)?([a-zA-Z][\w.-]* +\||\[pod/\S+\]) `)
	// goFramePattern matches the lines of a dump of goroutines that have no indentation.
	goFramePattern = regexp.MustCompile(`^(\[signal |PC=|runtime stack:|created by |\.\.\.|exit status \d+$|[\w./*()\[\]{}%~-]+\(.*\)\s*$)`)
)

// isFromOtherSource reports whether both lines name their source, and the names differ.
func isFromOtherSource(line, firstLine []byte) bool {
	source := sourcePattern.Find(line)
	return source != nil && !bytes.HasPrefix(firstLine, source) && sourcePattern.Match(firstLine)
}

// classifyLine takes a line that is not blank.
func classifyLine(line []byte) lineKind {
	line = bytes.TrimRight(line, " \t")
	for _, candidate := range linePatterns {
		if strings.IndexByte(candidate.initials, line[0]) >= 0 && candidate.pattern.Match(line) {
			return candidate.kind
		}
	}
	if isException(line) {
		return lineException
	}
	return linePlain
}

// isException reports whether line starts with the class of an exception.
func isException(line []byte) bool {
	firstWord, _, _ := bytes.Cut(line, []byte(" "))
	return (bytes.IndexByte(firstWord, 'E') >= 0 || bytes.Contains(firstWord, []byte("Throwable"))) && exceptionPattern.Match(line)
}
