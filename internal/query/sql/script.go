package sql

import "strconv"

// Command is one statement of a script.
type Command struct {
	Text string
	// Words holds its first tokens: lowercase words and symbols, and the content of strings and quoted names.
	Words []string
	// ParameterCount is the largest n of a parameter $n.
	ParameterCount int
	// NamesInformationSchema is set if that word occurs outside of strings, quoted names and comments.
	NamesInformationSchema bool
}

const maxCommandWords = 8

// SplitScript splits script at semicolons, and omits statements without a token. Every error is an *Error.
func SplitScript(script string) (commands []Command, err error) {
	defer RecoverError(&err)
	var command Command
	for l, start := (lexer{source: script}), 0; ; {
		next := l.readToken()
		if next.kind != tokenEnd && next.keyword != ";" {
			command.NamesInformationSchema = command.NamesInformationSchema || next.keyword == "information_schema"
			if command.ParameterCount = max(command.ParameterCount, ParseParameterNumber(next.keyword)); next.keyword == "" {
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
