package plan

import (
	"slices"

	"github.com/zorvane/zorvane/internal/query/function"
	"github.com/zorvane/zorvane/internal/query/value"
)

// isExtractedText reports whether e is a value from inside a string, such as the result of ->>.
func isExtractedText(e *Expression) bool {
	return e.staticType == function.UntypedText && e.Operation != Constant && e.Operation != Placeholder
}

// unwrapExtractedText removes the ReadTime that extracted text got while it was an unresolved alias.
func unwrapExtractedText(e *Expression) *Expression {
	if e.IsCall(function.ReadTime) && isExtractedText(e.Arguments[0]) {
		return e.Arguments[0]
	}
	return e
}

// mayBeJSONScalar reports whether e is extracted text that may be a number or a boolean already, as a result of line_field may.
func mayBeJSONScalar(e *Expression) bool {
	isAlwaysText := e.Operation == Call && e.Kernel.Result == function.UntypedText && e.Name != "line_field"
	return isExtractedText(e) && !isAlwaysText
}

func (b *binder) readScalarBeside(text, other *Expression, allowsText bool) *Expression {
	b.countNodes(other.size, other.offset)
	return b.newCall(function.ReadScalarBeside, text.offset, text, other, newConstant(value.NewBool(allowsText), text.offset))
}

// coerceExtractedText converts, in place, extracted text among the two operands of a comparison to the kind of the other one in
// each row. If both are extracted, only a string is converted. It leaves a constant right operand of another kind to coerceArguments.
func (b *binder) coerceExtractedText(operands []*Expression) {
	original := slices.Clone(operands)
	for index, operand := range original {
		if other := original[1-index]; needsRowConversion(original, index) {
			operands[index] = b.readScalarBeside(unwrapExtractedText(operand), other, !isExtractedText(other))
		}
	}
}

// needsRowConversion reports whether coerceExtractedText converts operands[index].
func needsRowConversion(operands []*Expression, index int) bool {
	switch text, other := unwrapExtractedText(operands[index]), operands[1-index]; {
	case other.staticType.IsTemporal() || text.IsCall(function.ReadScalarBeside):
		return false
	case other.staticType == function.UntypedText:
		return isExtractedText(text) && mayBeJSONScalar(other)
	case operands[1].Operation == Constant:
		return text.isExtractedScalar || mayBeJSONScalar(text) && other.Constant.Kind == value.String
	default:
		return text.isExtractedScalar || isExtractedText(text)
	}
}

// coerceSubjectOfTextList converts, in place, the subject of IN or has_value to text if all candidates are strings or NULL.
func (b *binder) coerceSubjectOfTextList(arguments []*Expression) {
	if subject := arguments[0]; mayBeJSONScalar(subject) && !slices.ContainsFunc(arguments[1:], func(e *Expression) bool {
		return e.Operation != Constant || e.Constant.Kind != value.String && e.Constant.Kind != value.Null
	}) {
		arguments[0] = b.readScalarBeside(subject, newConstant(value.NewString(""), subject.offset), true)
	}
}

// expandNullIf returns nullif(subject, operand) as a CASE, so that a conversion for the comparison does not change the result.
func (b *binder) expandNullIf(offset int, subject, operand *Expression) *Expression {
	return b.newCall("case", offset, b.newCall("=", offset, subject, operand), newConstant(value.Value{}, offset), subject)
}

// splitInList returns an IN as a disjunction if its candidates need different conversions, and otherwise nil.
func (b *binder) splitInList(offset int, arguments []*Expression) *Expression {
	if findKnownType(arguments).IsTime() {
		return nil
	}
	subject := unwrapExtractedText(arguments[0])
	if subject.staticType != function.Boolean && !slices.ContainsFunc(arguments, func(e *Expression) bool { return isExtractedText(unwrapExtractedText(e)) }) {
		return nil
	}
	var numbers, booleans, others, terms []*Expression
	for _, candidate := range arguments[1:] {
		switch class := candidate.Constant.Kind.Class(); {
		case candidate.Operation != Constant && candidate.Operation != Placeholder:
			b.countNodes(subject.size, offset)
			terms = append(terms, b.newCall("=", offset, subject, candidate))
		case class == value.Int:
			numbers = append(numbers, candidate)
		case class == value.Bool:
			booleans = append(booleans, candidate)
		default:
			others = append(others, candidate)
		}
	}
	if max(len(numbers), len(booleans), len(others)) == len(arguments)-1 {
		return nil
	}
	newTerm := func(operand *Expression, candidates []*Expression) *Expression {
		b.countNodes(operand.size, offset)
		return b.newCall("in", offset, append([]*Expression{operand}, candidates...)...)
	}
	// All extracted text is comparable with a string, so a miss is then false, not NULL.
	comparesText := isExtractedText(subject) && slices.ContainsFunc(others, func(e *Expression) bool { return e.Constant.Kind == value.String })
	for _, scalars := range [][]*Expression{numbers, booleans} {
		if scalars != nil && comparesText {
			terms = append(terms, b.newCall("is true", offset, newTerm(subject, scalars)))
		} else if scalars != nil {
			terms = append(terms, newTerm(subject, scalars))
		}
	}
	if comparesText {
		subject = b.newLenientCast(subject, "varchar")
	}
	if others != nil {
		terms = append(terms, newTerm(subject, others))
	}
	return b.newCall("or", offset, terms...)
}

// matchExtractedScalars extends call, an IN whose candidates are the extracted text of a subquery, to a subject of either kind: a
// string is compared with their text, and any other value with their scalars.
func (b *binder) matchExtractedScalars(call, subject *Expression, candidates []*Expression) *Expression {
	operands, texts, hasScalar, hasText, offset := []*Expression{subject}, []*Expression{subject}, false, false, call.offset
	for _, candidate := range candidates {
		operand, text := candidate, candidate
		// One time among operands would require all others to be times.
		if scalar := function.ConvertToScalar(candidate.Constant); scalar.Kind != candidate.Constant.Kind && scalar.Kind.Class() != value.Time {
			operand, hasScalar = newConstant(scalar, offset), true
		} else if converted := function.ConvertScalarToText(candidate.Constant); converted.Kind != candidate.Constant.Kind {
			text, hasText = newConstant(converted, offset), true
		}
		operands, texts = append(operands, operand), append(texts, text)
	}
	if hasText {
		call = b.newCall("in", offset, texts...)
	} else if !hasScalar {
		return call
	}
	b.countNodes(3*subject.size, offset)
	isString := b.newCall("=", offset, b.newCall("typeof", offset, subject), newConstant(value.NewString(value.String.String()), offset))
	return b.newCall("or", offset, b.newCall("and", offset, call, isString),
		b.newCall("and", offset, b.newCall("in", offset, operands...), b.newCall("not", offset, isString)))
}

// addScalarEqualities extends the condition of a join by an equality without ReadScalarBeside for each conjunct that has one.
// That call reads both sides of the join, so it cannot be a key. The added equality is true if the conjunct is.
func (b *binder) addScalarEqualities(condition *Expression) *Expression {
	operands := slices.Clone(condition.Arguments)
	switch {
	case condition.IsCall("and"):
		for index, operand := range operands {
			operands[index] = b.addScalarEqualities(operand)
		}
		return b.newCall("and", condition.offset, operands...)
	case condition.IsCall("=") && (operands[0].IsCall(function.ReadScalarBeside) || operands[1].IsCall(function.ReadScalarBeside)):
		for index, operand := range operands {
			if operand.IsCall(function.ReadScalarBeside) {
				operand = operand.Arguments[0]
			}
			operands[index] = b.newCall(function.ReadScalar, operand.offset, operand)
		}
		return b.newCall("and", condition.offset, b.newCall("=", condition.offset, operands...), condition)
	}
	return condition
}
