package function

import (
	"regexp/syntax"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// maxBacktrackDepth bounds the stack of a search, which a loop that consumes nothing would otherwise exhaust.
	maxBacktrackDepth = 500
	// maxAttemptSteps bounds the search at one position, which cannot yield.
	maxAttemptSteps = 400_000
)

// backtracker finds the matches that package regexp finds, with their groups, several times as fast: it skips bytes that
// cannot start a match, runs a repeated character class as one loop, and keeps no set of visited states. Without that set
// the time can be exponential, so a search aborts after a number of steps. It is immutable.
type backtracker struct {
	program *syntax.Prog
	// acceptsByte says, for each instruction that consumes a character, which ASCII bytes it accepts.
	acceptsByte [][256]bool
	// canStart is false for a byte at which no match starts.
	canStart [256]bool
	// prefix, if set, finds a literal with which every match starts.
	prefix *Finder
	// firstInstruction follows those of the first skippedSize bytes of a match, which prefix has compared.
	firstInstruction uint32
	skippedSize      int
}

// buildBacktracker returns nil if tree has too many instructions.
func buildBacktracker(tree *syntax.Regexp) *backtracker {
	program := compileProgram(tree)
	if program == nil {
		return nil
	}
	b := &backtracker{program: program, acceptsByte: make([][256]bool, len(program.Inst))}
	b.firstInstruction = uint32(program.Start)
	if prefix, _ := program.Prefix(); len(prefix) > 1 {
		b.prefix = newFinder(prefix, false)
		for ; b.skippedSize < len(b.prefix.literal) && prefix[b.skippedSize] < utf8.RuneSelf && program.Inst[b.firstInstruction].Op == syntax.InstRune1; b.skippedSize++ {
			b.firstInstruction = program.Inst[b.firstInstruction].Out
		}
	}
	for index := range program.Inst {
		for character := range rune(utf8.RuneSelf) {
			b.acceptsByte[index][character] = consumesRune(&program.Inst[index], character)
		}
	}
	b.markStartBytes(uint32(program.Start), make([]bool, len(program.Inst)))
	return b
}

func (b *backtracker) markStartBytes(index uint32, isVisited []bool) {
	if isVisited[index] {
		return
	}
	isVisited[index] = true
	switch instruction := &b.program.Inst[index]; instruction.Op {
	case syntax.InstAlt, syntax.InstAltMatch:
		b.markStartBytes(instruction.Out, isVisited)
		b.markStartBytes(instruction.Arg, isVisited)
	case syntax.InstCapture, syntax.InstNop, syntax.InstEmptyWidth:
		b.markStartBytes(instruction.Out, isVisited)
	default:
		for character, isAccepted := range b.acceptsByte[index] {
			b.canStart[character] = b.canStart[character] || isAccepted || character >= utf8.RuneSelf || instruction.Op == syntax.InstMatch
		}
	}
}

// backtrackSearch is the state of the searches in one text. It has given up if remainingSteps is negative.
type backtrackSearch struct {
	*backtracker
	text           string
	groups         [2 * (maxGroup + 1)]int
	remainingSteps int
}

// appendMatches appends the bounds of groupCount groups for each of the first maxCount matches that do not overlap,
// as Regexp.FindAllStringSubmatchIndex finds them. It reports false if that takes more than maxSteps, or more than maxAttemptSteps
// at one position.
func (b *backtracker) appendMatches(meter *Meter, bounds []int, text string, groupCount, maxCount, maxSteps int) ([]int, bool) {
	s := backtrackSearch{backtracker: b, text: text}
	lastStart := len(text)
	meter.Charge(len(text))
	if b.program.StartCond()&syntax.EmptyBeginText != 0 {
		lastStart = 0
	}
	for start, previousEnd := 0, -1; start <= lastStart && maxCount > 0 && s.remainingSteps >= 0; {
		if b.prefix != nil {
			if start = b.prefix.FindCandidate(value.ViewBytes(text), start, len(text)); start < 0 {
				break
			}
		}
		for start < len(text) && !b.canStart[text[start]] {
			start++
		}
		for index := range 2 * groupCount {
			s.groups[index] = -1
		}
		end, allowedSteps := start, min(maxSteps, maxAttemptSteps)
		s.remainingSteps = allowedSteps
		// An empty match directly after another match does not count.
		if s.matchFrom(b.firstInstruction, start+b.skippedSize, 0) && s.groups[1] > previousEnd {
			s.groups[0], end, previousEnd = start, s.groups[1], s.groups[1]
			bounds, maxCount = append(bounds, s.groups[:2*groupCount]...), maxCount-1
		}
		maxSteps -= allowedSteps - s.remainingSteps
		if meter.Charge(10 + 3*(allowedSteps-s.remainingSteps)); end == start {
			_, size := utf8.DecodeRuneInString(text[start:])
			end += max(size, 1)
		}
		start = end
	}
	return bounds, s.remainingSteps >= 0
}

// matchFrom reports whether the instructions from index on match at position, and if so has set the groups.
func (s *backtrackSearch) matchFrom(index uint32, position, depth int) bool {
	if depth > maxBacktrackDepth {
		s.remainingSteps = -1
	}
	for ; s.remainingSteps >= 0; s.remainingSteps-- {
		instruction := &s.program.Inst[index]
		switch instruction.Op {
		case syntax.InstMatch:
			s.groups[1] = position
			return true
		case syntax.InstAlt, syntax.InstAltMatch:
			if !s.matchPreferred(index, position, depth+1) {
				index = instruction.Arg
				continue
			}
			return true
		case syntax.InstCapture:
			if int(instruction.Arg) < len(s.groups) {
				previous := s.groups[instruction.Arg]
				if s.groups[instruction.Arg] = position; s.matchFrom(instruction.Out, position, depth+1) {
					return true
				}
				s.groups[instruction.Arg] = previous
				return false
			}
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^syntax.EmptyOpContext(getByte(s.text, position-1), getByte(s.text, position)) != 0 {
				return false
			}
		case syntax.InstNop:
		default:
			if position < len(s.text) && s.acceptsByte[index][s.text[position]] {
				position++
			} else if character, size := utf8.DecodeRuneInString(s.text[position:]); character >= utf8.RuneSelf && size > 0 && consumesRune(instruction, character) {
				position += size
			} else {
				s.remainingSteps--
				return false
			}
		}
		index = instruction.Out
	}
	return false
}

// matchPreferred is matchFrom for the first branch of an alternative. If that is a greedy loop of one character, it tries the longest run first.
func (s *backtrackSearch) matchPreferred(index uint32, position, depth int) bool {
	instruction, end := &s.program.Inst[index], position
	if s.program.Inst[instruction.Out].Out == index {
		for isAccepted := &s.acceptsByte[instruction.Out]; end < len(s.text) && isAccepted[s.text[end]]; {
			end++
		}
		s.remainingSteps -= end - position
	}
	if s.matchFrom(instruction.Out, end, depth) {
		return true
	}
	for ; end > position; end-- {
		if s.matchFrom(instruction.Arg, end, depth) {
			return true
		}
	}
	return false
}

// getByte returns -1 outside text. For ^, $ and \b, a byte of a longer character is equivalent to the character.
func getByte(text string, position int) rune {
	if position < 0 || position >= len(text) {
		return -1
	}
	return rune(text[position])
}
