package function

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/query/value"
	"github.com/zorvane/zorvane/internal/storage/segment/token"
)

// maxStringSize bounds the result of a function that can grow a string. It equals the largest ingest request.
const maxStringSize = 32 << 20

func newSizeError() value.Value {
	return value.Errorf("a string function's result is larger than the limit of %d bytes", maxStringSize)
}

func computeSHA256(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func registerStringFunctions() {
	for names, transform := range map[string]func(string) string{"lower,lcase": strings.ToLower, "upper,ucase": convertToUpper, "reverse": reverseString, "md5": computeMD5, "sha256": computeSHA256} {
		register(names, Function{Signature: "s", evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewString(transform(a[0].Text)) }})
	}
	for name, trim := range map[string]func(string, func(rune) bool) string{"trim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc} {
		register(name, Function{Signature: "s|s", evaluate: func(meter *Meter, a []value.Value) value.Value {
			return value.NewString(trim(a[0].Text, func(r rune) bool {
				if len(a) == 1 {
					return unicode.Is(unicode.Zs, r)
				}
				meter.Charge(len(a[1].Text))
				return strings.ContainsRune(a[1].Text, r)
			}))
		}})
	}
	register("||", Function{Signature: "xx", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value { return joinValues(a, "") }})
	register("concat", Function{Signature: "x+", AcceptsNull: true, CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value { return joinValues(a, "") }})
	register("concat_ws", Function{Signature: "sx+", AcceptsNull: true, CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		if a[0].Kind == value.Null {
			return a[0]
		}
		return joinValues(a[1:], a[0].Text)
	}})
	register("length,len,char_length,character_length,array_length", Function{Signature: "x", evaluate: func(meter *Meter, a []value.Value) value.Value {
		switch a[0].Kind {
		case value.String:
			return value.NewInt(countRunes(a[0].Text))
		case value.Array:
			return value.NewInt(countElements(meter, a[0].Text))
		}
		return value.Value{}
	}})
	register("strlen", Function{Signature: "s", evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewInt(int64(len(a[0].Text))) }})
	register("ascii", Function{Signature: "s", evaluate: func(_ *Meter, a []value.Value) value.Value {
		first, size := utf8.DecodeRuneInString(a[0].Text)
		return value.NewInt(int64(first) * int64(min(size, 1)))
	}})
	register("chr", Function{Signature: "i", evaluate: func(_ *Meter, a []value.Value) value.Value { return value.NewString(string(rune(a[0].Bits))) }})
	register("strpos,instr,position", Function{Signature: "ss", evaluate: func(_ *Meter, a []value.Value) value.Value {
		if index := strings.Index(a[0].Text, a[1].Text); index >= 0 {
			return value.NewInt(countRunes(a[0].Text[:index]) + 1)
		}
		return value.NewInt(0)
	}})
	register("substring,substr", Function{Signature: "si|i", evaluate: evaluateSubstring})
	register("left", Function{Signature: "si", evaluate: func(_ *Meter, a []value.Value) value.Value {
		end := a[1].Bits
		if end < 0 {
			end += countRunes(a[0].Text)
		}
		return value.NewString(sliceRunes(a[0].Text, 0, end))
	}})
	register("right", Function{Signature: "si", evaluate: func(_ *Meter, a []value.Value) value.Value {
		start := -clampLength(a[1].Bits)
		if start <= 0 {
			start += countRunes(a[0].Text)
		}
		return value.NewString(sliceRunes(a[0].Text, start, int64(len(a[0].Text))))
	}})
	register("replace", Function{Signature: "sss", CanFail: true, evaluate: evaluateReplace})
	register("repeat", Function{Signature: "si", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value {
		count := max(clampLength(a[1].Bits), 0)
		if count*int64(len(a[0].Text)) > maxStringSize {
			return newSizeError()
		}
		return value.NewString(strings.Repeat(a[0].Text, int(count)))
	}})
	register("lpad", Function{Signature: "sis", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value { return padString(a, true) }})
	register("rpad", Function{Signature: "sis", CanFail: true, evaluate: func(_ *Meter, a []value.Value) value.Value { return padString(a, false) }})
	register("split_part", Function{Signature: "ssi", evaluate: evaluateSplitPart})
}

// countRunes subtracts the continuation bytes of text, which is valid UTF-8, 8 at a time.
func countRunes(text string) int64 { return int64(token.CountCharacters(value.ViewBytes(text))) }

// clampLength limits a length or a position to a range in which sums and products cannot overflow.
func clampLength(length int64) int64 { return max(-1<<30, min(length, 1<<30)) }

// convertToUpper maps the sharp s to its capital form, as DuckDB does.
func convertToUpper(text string) string {
	return strings.ReplaceAll(strings.ToUpper(text), "ß", "ẞ")
}

func computeMD5(text string) string {
	digest := md5.Sum(value.ViewBytes(text))
	return hex.EncodeToString(digest[:])
}

func reverseString(text string) string {
	runes := []rune(text)
	slices.Reverse(runes)
	return string(runes)
}

// sliceRunes returns the characters of text with an index in [start, end).
func sliceRunes(text string, start, end int64) string {
	if end <= max(start, 0) {
		return ""
	}
	from, index := len(text), int64(0)
	for offset := range text {
		if index == max(start, 0) {
			from = offset
		} else if index == end {
			return text[from:offset]
		}
		index++
	}
	return text[from:]
}

func joinValues(values []value.Value, separator string) value.Value {
	parts, size := make([]string, 0, 8), 0
	for _, v := range values {
		if v.Kind != value.Null {
			parts = append(parts, v.String())
			size += len(parts[len(parts)-1]) + len(separator)
		}
	}
	if size > maxStringSize {
		return newSizeError()
	}
	return value.NewString(strings.Join(parts, separator))
}

// evaluateSubstring counts a negative start from the end, and takes a negative length to the left of the start.
func evaluateSubstring(_ *Meter, a []value.Value) value.Value {
	start, length := clampLength(a[1].Bits)-1, int64(1<<31)
	if len(a) > 2 {
		length = clampLength(a[2].Bits)
	}
	if a[1].Bits < 0 {
		start += countRunes(a[0].Text) + 1
	}
	return value.NewString(sliceRunes(a[0].Text, min(start, start+length), max(start, start+length)))
}

func evaluateReplace(_ *Meter, a []value.Value) value.Value {
	text, old, replacement := a[0].Text, a[1].Text, a[2].Text
	if old == "" {
		return a[0]
	}
	if len(replacement) > len(old) && len(text)+strings.Count(text, old)*(len(replacement)-len(old)) > maxStringSize {
		return newSizeError()
	}
	return value.NewString(strings.ReplaceAll(text, old, replacement))
}

func padString(a []value.Value, isLeft bool) value.Value {
	text, length, fill := a[0].Text, clampLength(a[1].Bits), a[2].Text
	missing := length - countRunes(text)
	switch {
	case missing <= 0:
		return value.NewString(sliceRunes(text, 0, length))
	case fill == "":
		return value.Errorf("the padding of lpad or rpad is empty")
	case missing > maxStringSize/utf8.UTFMax:
		return newSizeError()
	}
	padding := sliceRunes(strings.Repeat(fill, int(missing/countRunes(fill))+1), 0, missing)
	if isLeft {
		return value.NewString(padding + text)
	}
	return value.NewString(text + padding)
}

func evaluateSplitPart(_ *Meter, a []value.Value) value.Value {
	position := a[2].Bits
	if position < 0 {
		for range strings.SplitSeq(a[0].Text, a[1].Text) {
			position++
		}
		position++
	}
	for part := range strings.SplitSeq(a[0].Text, a[1].Text) {
		if position--; position == 0 {
			return value.NewString(part)
		}
	}
	return value.NewString("")
}
