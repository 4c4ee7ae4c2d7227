package workload

import (
	"strconv"
	"time"
)

// output is a buffer with chainable append methods, which are several times
// faster than fmt.Appendf.
type output []byte

func (o output) add(parts ...string) output {
	for _, part := range parts {
		o = append(o, part...)
	}
	return o
}

func (o output) addInt(value int) output { return strconv.AppendInt(o, int64(value), 10) }

func (o output) addBool(value bool) output { return strconv.AppendBool(o, value) }

func (o output) addFloat(value float64, decimalCount int) output {
	return strconv.AppendFloat(o, value, 'f', decimalCount, 64)
}

// addHex appends the low digitCount hexadecimal digits of value.
func (o output) addHex(value uint64, digitCount int) output {
	for shift := 4 * (digitCount - 1); shift >= 0; shift -= 4 {
		o = append(o, "0123456789abcdef"[value>>shift&15])
	}
	return o
}

// addTime appends RFC 3339 in UTC with six decimals.
func (o output) addTime(value time.Time) output {
	o = value.UTC().AppendFormat(o, time.RFC3339)
	dotIndex := len(o) - 1
	o = o[:dotIndex].addInt(1e6 + value.Nanosecond()/1e3) // The leading 1 pads with zeros.
	o[dotIndex] = '.'
	return append(o, 'Z')
}
