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
	// lineHeader starts with a level, a time of day, a date or an address.
	lineHeader
	// lineCrash starts what the runtime of Go, Java or .NET prints when a program crashes.
	lineCrash
	// lineLocation starts a crash of Node.js. The source line follows it.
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

// linePatterns is in order of precedence. A pattern is tried only on a line that starts with one of its initials.
var linePatterns = []struct {
	kind     lineKind
	initials string
	pattern  *regexp.Regexp
}{
	{lineHeader, "\x1b[TDINWESCF0123456789", regexp.MustCompile(`^(\x1b\[[\d;]*m)?\[?((TRACE|DEBUG|INFO|NOTICE|WARN(ING)?|ERROR|SEVERE|CRITICAL|FATAL)\b|\d+[-/.:]\d+[-/.:]\d)`)},
	{lineHeader, "[ltdiwfc", regexp.MustCompile(`^(\[(?i:trace|debug|info|notice|warn(ing)?|error|fatal)\]|level=|(trce|dbug|info|warn|fail|crit): )`)},
	{lineCrash, "pfSEU", regexp.MustCompile(`^(panic: |fatal error: |SIG[A-Z]+: |Exception in thread "|Unhandled [Ee]xception[.:])`)},
	{lineLocation, "/fn[CDE", regexp.MustCompile(`^(/|file:|node:|[C-E]:\\|\[eval\])\S*:\d+$`)},
	{lineTraceback, "T", regexp.MustCompile(`^Traceback \(most recent call last\):$`)},
	{lineGoroutine, "g", regexp.MustCompile(`^goroutine \d+ .*\]:$`)},
	{lineFrame, " \tCS.-N", regexp.MustCompile(`^(\s+at \S|\s*(Caused by: |Suppressed: |\.\.\. ?\d+ |---> |--- End of )|Node\.js v\d)`)},
	{lineLink, " \t^DT", regexp.MustCompile(`^(\s*\^+$|During handling of the above exception|The above exception was the direct cause)`)},
	{lineClosing, " \t])}", regexp.MustCompile(`^\s*[\])}]+[,;]?$`)},
}

var (
	exceptionPattern = regexp.MustCompile(`^[\w.$]*(Exception|Error|Throwable)( \[\w+\]| \(\w+\))?(:|$)`)
	// messagePattern matches the start of the message of an exception of Java or .NET, which may have several lines.
	messagePattern = regexp.MustCompile(`^(Caused by: |Exception in thread ".*" |Unhandled exception\. )?\w+\.[\w.$]*(Exception|Error): `)
	// goFramePattern matches the lines of a dump of goroutines that have no indentation.
	goFramePattern = regexp.MustCompile(`^(\[signal |PC=|runtime stack:|created by |\.\.\.|exit status \d+$|[\w./*()\[\]{}%~-]+\(.*\)\s*$)`)
)

// classifyLine takes a line that is not blank.
func classifyLine(line []byte) lineKind {
	line = bytes.TrimRight(line, " \t")
	for _, candidate := range linePatterns {
		if strings.IndexByte(candidate.initials, line[0]) >= 0 && candidate.pattern.Match(line) {
			return candidate.kind
		}
	}
	if firstWord, _, _ := bytes.Cut(line, []byte(" ")); bytes.ContainsAny(firstWord, "ET") && exceptionPattern.Match(line) {
		return lineException
	}
	return linePlain
}
