package function

import (
	"encoding/binary"
	"math"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// Limits on building an automaton, which cannot yield. Together they allow about a millisecond.
const (
	maxAutomatonInstructions = 500
	maxAutomatonSteps        = 200_000
)

// The states that end a search. The others follow.
const (
	stateMatched uint32 = iota
	stateNoMatch
	stateUndecided
	firstSearchState
)

// automaton is a DFA that decides whether a regular expression matches anywhere in a text, with one table
// lookup per character. Package regexp has only NFA matchers, which take 20 to 50 ns per byte. It is immutable.
type automaton struct {
	// classes maps ASCII characters that no instruction distinguishes to one column of transitions. Column 0 leads to stateUndecided.
	classes [utf8.RuneSelf]uint8
	// The other characters from rangeStarts[i] up to the next start have the column rangeClasses[i]. The first start is utf8.RuneSelf.
	rangeStarts  []rune
	rangeClasses []uint8
	// transitions has one row for each search state, whose number is the row's offset. The last column is for the end of the text.
	transitions []uint32
	endColumn   uint32
}

// matchString returns stateMatched, stateNoMatch, or stateUndecided if it meets a character without a class first.
func (a *automaton) matchString(text string) uint32 {
	state, transitions := firstSearchState, a.transitions
	for index := 0; index < len(text); {
		for ; index < len(text) && text[index] < utf8.RuneSelf; index++ {
			if state = transitions[state+uint32(a.classes[text[index]])]; state < firstSearchState {
				return state
			}
		}
		if index < len(text) {
			character, size := utf8.DecodeRuneInString(text[index:])
			nextRange, _ := slices.BinarySearch(a.rangeStarts, character+1)
			if state, index = transitions[state+uint32(a.rangeClasses[nextRange-1])], index+size; state < firstSearchState {
				return state
			}
		}
	}
	return transitions[state+a.endColumn]
}

// searchState is the instructions that follow the bytes read so far, and a representative of the last byte, or -1 at the start.
type searchState struct {
	instructions []uint32
	previous     rune
}

type automatonBuilder struct {
	program   *syntax.Prog
	states    []searchState
	numbers   map[string]uint32
	rowLength int
	stepCount int
	isVisited []bool
}

// compileProgram returns nil if tree has more than maxAutomatonInstructions.
func compileProgram(tree *syntax.Regexp) *syntax.Prog {
	program, err := syntax.Compile(tree.Simplify())
	if err != nil || len(program.Inst) > maxAutomatonInstructions {
		return nil
	}
	return program
}

// buildAutomaton returns nil if tree needs too many states.
func buildAutomaton(tree *syntax.Regexp) *automaton {
	program := compileProgram(tree)
	if program == nil {
		return nil
	}
	a := &automaton{transitions: make([]uint32, firstSearchState)}
	representatives := append(a.assignClasses(program), -1)
	a.endColumn = uint32(len(representatives))
	b := &automatonBuilder{program: program, numbers: map[string]uint32{}, rowLength: 1 + len(representatives), isVisited: make([]bool, len(program.Inst))}
	b.internState(searchState{previous: -1})
	for index := 0; index < len(b.states); index++ {
		if b.stepCount > maxAutomatonSteps {
			return nil
		}
		a.transitions = append(a.transitions, stateUndecided)
		for _, character := range representatives {
			a.transitions = append(a.transitions, b.computeTransition(b.states[index], character))
		}
	}
	return a
}

// getContextRune returns one character for all those that ^, $ and \b treat like character.
func getContextRune(character rune) rune {
	switch {
	case character == '\n':
		return character
	case syntax.IsWordChar(character):
		return 'a'
	}
	return ' '
}

func consumesRune(instruction *syntax.Inst, character rune) bool {
	switch instruction.Op {
	case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
		return instruction.MatchRune(character)
	default:
		return false
	}
}

// listRangeStarts returns the ascending characters outside ASCII at which the answer of an instruction of program may change.
func listRangeStarts(program *syntax.Prog) []rune {
	starts := []rune{utf8.RuneSelf}
	for index := range program.Inst {
		// An instruction has either one character, which may match in any case, or the bounds of ranges.
		bounds := program.Inst[index].Rune
		if len(bounds) == 1 {
			starts = append(starts, bounds[0], bounds[0]+1)
			for other := unicode.SimpleFold(bounds[0]); other != bounds[0]; other = unicode.SimpleFold(other) {
				starts = append(starts, other, other+1)
			}
		}
		for ; len(bounds) >= 2; bounds = bounds[2:] {
			starts = append(starts, bounds[0], bounds[1]+1)
		}
	}
	starts = slices.DeleteFunc(starts, func(start rune) bool { return start < utf8.RuneSelf || start > unicode.MaxRune })
	slices.Sort(starts)
	return slices.Compact(starts)
}

// assignClasses sets the classes of a, and returns one character of each class from 1 on. If program has large Unicode classes,
// only ASCII characters get one.
func (a *automaton) assignClasses(program *syntax.Prog) (representatives []rune) {
	classes := map[string]uint8{}
	findClass := func(character rune) uint8 {
		signature := []byte{byte(getContextRune(character))}
		for index := range program.Inst {
			if consumesRune(&program.Inst[index], character) {
				signature = binary.AppendUvarint(signature, uint64(index))
			}
		}
		if classes[string(signature)] == 0 && len(representatives) < math.MaxUint8 {
			representatives = append(representatives, character)
			classes[string(signature)] = uint8(len(representatives))
		}
		return classes[string(signature)]
	}
	for character := range rune(utf8.RuneSelf) {
		a.classes[character] = findClass(character)
	}
	boundCount := 0
	for index := range program.Inst {
		boundCount += len(program.Inst[index].Rune)
	}
	if boundCount*len(program.Inst) > maxAutomatonSteps {
		a.rangeStarts, a.rangeClasses = []rune{utf8.RuneSelf}, []uint8{0}
		return representatives
	}
	a.rangeStarts = listRangeStarts(program)
	for _, start := range a.rangeStarts {
		a.rangeClasses = append(a.rangeClasses, findClass(start))
	}
	return representatives
}

func (b *automatonBuilder) internState(state searchState) uint32 {
	slices.Sort(state.instructions)
	state.instructions = slices.Compact(state.instructions)
	key := []byte{byte(state.previous)}
	for _, instruction := range state.instructions {
		key = binary.AppendUvarint(key, uint64(instruction))
	}
	if b.numbers[string(key)] == 0 {
		b.numbers[string(key)] = firstSearchState + uint32(len(b.states)*b.rowLength)
		b.states = append(b.states, state)
	}
	return b.numbers[string(key)]
}

// computeTransition returns the state after character, which is -1 at the end of the text.
func (b *automatonBuilder) computeTransition(state searchState, character rune) uint32 {
	context, next := syntax.EmptyOpContext(state.previous, character), searchState{previous: getContextRune(character)}
	clear(b.isVisited)
	b.stepCount += 20
	// A match may start at any position.
	for pending := append(slices.Clone(state.instructions), uint32(b.program.Start)); len(pending) > 0; b.stepCount++ {
		index := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; b.isVisited[index] {
			continue
		}
		b.isVisited[index] = true
		switch instruction := &b.program.Inst[index]; instruction.Op {
		case syntax.InstMatch:
			return stateMatched
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			pending = append(pending, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^context == 0 {
				pending = append(pending, instruction.Out)
			}
		default:
			if character >= 0 && consumesRune(instruction, character) {
				next.instructions = append(next.instructions, instruction.Out)
			}
		}
	}
	if character < 0 || len(next.instructions) == 0 && b.program.StartCond()&syntax.EmptyBeginText != 0 {
		return stateNoMatch
	}
	return b.internState(next)
}
