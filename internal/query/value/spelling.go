package value

import (
	"strconv"
	"strings"
)

// maxNumberTextSize bounds the cost of reading a string as a number. It admits every large float without an exponent.
const maxNumberTextSize = 400

// ReadNumber returns the number that text spells: decimal digits with an optional sign, fraction and exponent, between optional
// spaces. An integer past 64 bits keeps its exact digits. An ID such as 12e345 or 0e-345 is no number: the result must be
// finite and, with an exponent of three digits, not zero. Nor is a span or trace ID whose one letter is an e.
func ReadNumber(text string) (Value, bool) {
	if !mayBeNumber(text) || len(text) > maxNumberTextSize {
		return Value{}, false
	}
	if text[0] == ' ' || text[len(text)-1] == ' ' {
		text = strings.Trim(text, " ")
	}
	unsigned := trimSign(text)
	rest := trimDigits(unsigned)
	if rest == "" && unsigned != "" {
		return readInteger(text, unsigned)
	}
	if rest != "" && rest[0] == '.' && (len(rest) < len(unsigned) || len(rest) > 1 && isDigit(rest[1])) {
		rest = trimDigits(rest[1:])
	}
	exponent := ""
	if len(rest) == len(unsigned) {
		return Value{}, false
	} else if rest != "" {
		if rest[0] != 'e' && rest[0] != 'E' || isHexadecimalID(text) {
			return Value{}, false
		}
		if exponent = trimSign(rest[1:]); exponent == "" || len(exponent) > 3 || trimDigits(exponent) != "" {
			return Value{}, false
		}
	}
	number, err := strconv.ParseFloat(text, 64)
	return NewFloat(number), err == nil && (number != 0 || len(exponent) < 3)
}

// mayBeNumber excludes most text at a lower cost than a call of ReadNumber.
func mayBeNumber(text string) bool { return text != "" && text[0] <= '9' }

// readInteger returns the value of text, which is digits after an optional sign.
func readInteger(text, digits string) (Value, bool) {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return NewInt(integer), true
	}
	approximation, err := strconv.ParseFloat(text, 64)
	number := NewFloat(approximation)
	if number.Text = strings.TrimLeft(digits, "0"); approximation < 0 {
		number.Text = "-" + number.Text
	}
	return number, err == nil
}

func isDigit(character byte) bool { return character-'0' <= 9 }

func trimDigits(text string) string {
	index := 0
	for index < len(text) && isDigit(text[index]) {
		index++
	}
	return text[index:]
}

func trimSign(text string) string {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[1:]
	}
	return text
}

// ReadBoolean returns the boolean that text spells: true, false, or PostgreSQL's t and f, in any case.
func ReadBoolean(text string) (Value, bool) {
	if strings.EqualFold(text, "true") || strings.EqualFold(text, "t") {
		return NewBool(true), true
	}
	return NewBool(false), strings.EqualFold(text, "false") || strings.EqualFold(text, "f")
}

// IsNumber reports whether v is an Int or a Float.
func (v Value) IsNumber() bool { return v.Kind == Int || v.Kind == Float }

// AsNumber returns the number that v spells if it is such a String, and otherwise v.
func (v Value) AsNumber() Value {
	if v.Kind == String {
		if number, isNumber := ReadNumber(v.Text); isNumber {
			return number
		}
	}
	return v
}

// AsScalar returns the number or boolean that v spells if it is such a String, and otherwise v.
func (v Value) AsScalar() Value {
	if v = v.AsNumber(); v.Kind == String {
		if boolean, isBoolean := ReadBoolean(v.Text); isBoolean {
			return boolean
		}
	}
	return v
}

// ReadBeside returns v as an operand of a comparison with a value of kind: a String beside a number or a boolean is the one that it spells.
func (v Value) ReadBeside(kind Kind) Value {
	if v.Kind == String && kind < String {
		if scalar := v.AsScalar(); scalar.Kind.Class() == kind.Class() {
			return scalar
		}
	}
	return v
}

// IsEqual reports whether a and b are equal, or both NULL, once each is read beside the other. It is not transitive: "7" and "007"
// differ, and both equal 7. Values that are equal have the same AsScalar.
func IsEqual(a, b Value) bool { return Compare(a.ReadBeside(b.Kind), b.ReadBeside(a.Kind)) == 0 }
