package sql

import (
	"strconv"
	"strings"
)

// Command is one statement of a script.
type Command struct {
	Text string
	// Words holds its first tokens: lowercase words and symbols, and the content of strings and quoted names.
	Words []string
	// ParameterCount is the largest n of a parameter $n.
	ParameterCount int
	// ParameterCasts has, for the number of each parameter, the type name to which all of its uses are cast, or else an empty string.
	ParameterCasts map[int]string
	// NamesCatalog is set if a word such as information_schema or pg_type occurs outside of strings, quoted names and comments.
	NamesCatalog bool
}

const maxCommandWords = 8

// SplitScript splits script at semicolons, and omits statements without a token. Every error is an *Error.
func SplitScript(script string) (commands []Command, err error) {
	defer RecoverError(&err)
	var command Command
	for l, start := (lexer{source: script}), 0; ; {
		previous := l.previous
		next := l.readToken()
		if next.kind != tokenEnd && next.keyword != ";" {
			command.NamesCatalog = command.NamesCatalog || next.keyword == "information_schema" || next.keyword == "current_setting" || strings.HasPrefix(next.keyword, "pg_")
			if number := ParseParameterNumber(next.keyword); number > 0 {
				command.addParameter(number, findParameterCast(previous, l))
			} else if next.keyword == "" {
				next.keyword = next.text
			}
			if len(command.Words) < maxCommandWords {
				command.Words = append(command.Words, next.keyword)
			}
			continue
		}
		if command.Text = script[start:next.start]; command.Words != nil {
			commands = append(commands, command)
		}
		if command, start = (Command{}), next.end; next.kind == tokenEnd {
			return commands, nil
		}
	}
}

func (c *Command) addParameter(number int, typeName string) {
	if c.ParameterCasts == nil {
		c.ParameterCasts = map[int]string{}
	}
	if earlier, isRepeated := c.ParameterCasts[number]; isRepeated && earlier != typeName {
		typeName = ""
	}
	c.ParameterCasts[number], c.ParameterCount = typeName, max(c.ParameterCount, number)
}

// findParameterCast returns the first word of the type to which the parameter between previous and lookahead is cast, or an empty string.
func findParameterCast(previous token, lookahead lexer) string {
	if next := lookahead.readToken().keyword; next == "::" || next == "as" && previous.keyword == "(" {
		return lookahead.readToken().keyword
	} else if previous.keyword == "limit" || previous.keyword == "offset" {
		return "bigint"
	}
	return ""
}

// ParseParameterNumber returns n for the name $n, and otherwise 0.
func ParseParameterNumber(name string) int {
	if name == "" || name[0] != '$' {
		return 0
	}
	number, err := strconv.ParseUint(name[1:], 10, 16)
	if err != nil {
		return 0
	}
	return int(number)
}
