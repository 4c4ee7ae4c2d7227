package function

import (
	"math"
	"regexp"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// The dimensions of a Quantity whose units convert into each other.
const (
	// Nanoseconds is the dimension of durations.
	Nanoseconds = "ns"
	// Bytes is the dimension of sizes.
	Bytes = "B"
)

// Quantity is a number with a unit.
type Quantity struct {
	Amount float64
	// Dimension is Nanoseconds, Bytes, or any other unit as it was written.
	Dimension string
}

// sizeUnits holds the bytes of each unit of size. A prefix alone keeps its case, because m is a minute. Other names are in lower case.
var sizeUnits = func() map[string]float64 {
	units := map[string]float64{"b": 1, "byte": 1, "bytes": 1, "k": 1e3}
	for index, prefix := range []string{"k", "m", "g", "t", "p"} {
		decimal, binary := math.Pow10(3*(index+1)), math.Ldexp(1, 10*(index+1))
		units[strings.ToUpper(prefix)], units[prefix+"b"], units[prefix+"i"], units[prefix+"ib"] = decimal, decimal, binary, binary
	}
	return units
}()

// ParseQuantity parses a duration such as 90ms or 2m30s, a size such as 1.5 GiB, or a number with another unit such as 80%.
func ParseQuantity(text string) (Quantity, bool) {
	const maxQuantitySize = 40
	if text == "" || text[0] > '9' || len(text) > maxQuantitySize {
		return Quantity{}, false
	}
	unit := strings.TrimLeft(text, "+-0123456789. ")
	number, isNumber := value.ReadNumber(text[:len(text)-len(unit)])
	if !isNumber || unit == "" {
		return Quantity{}, false
	} else if size := max(sizeUnits[unit], sizeUnits[strings.ToLower(unit)]); size > 0 {
		return Quantity{math.Round(number.Float() * size), Bytes}, true
	} else if duration, isDuration := parseDuration(text); isDuration {
		return duration, true
	}
	return Quantity{number.Float(), unit}, otherUnitPattern.MatchString(unit)
}

var otherUnitPattern = regexp.MustCompile(`^[\pL%°][\pL/]{0,7}$`)

// parseDuration takes a minus sign to apply to all terms, as in -1m30s. A month has 30 days.
func parseDuration(text string) (Quantity, bool) {
	unsigned, isNegative := strings.CutPrefix(strings.TrimPrefix(text, "+"), "-")
	interval, isInterval := value.ParseInterval(unsigned)
	amount := float64(interval.Months)*30*float64(value.Day) + float64(interval.Bits)
	if isNegative {
		amount = -amount
	}
	return Quantity{amount, Nanoseconds}, isInterval
}

var (
	// lastWordPattern matches the last word of a name in snake case or camel case.
	lastWordPattern = regexp.MustCompile(`[KMGT]iB$|[A-Z]?[a-z]+$|[A-Z]+$`)
	// fieldUnitPattern omits words with another common meaning, such as min.
	fieldUnitPattern = regexp.MustCompile(`^(?:[num]?s|[um]?secs?|(?:nano|micro|milli)seconds|seconds|minutes|hours|days|bytes|[kmgt]i?b)$`)
)

// FindFieldUnit returns the unit of time or size that ends a field's name, as in duration_ms or sizeKB, or else an empty string.
func FindFieldUnit(name string) string {
	switch word := strings.ToLower(lastWordPattern.FindString(name)); {
	case word == "nanos" || word == "micros" || word == "millis":
		return word + "econds"
	case fieldUnitPattern.MatchString(word):
		return word
	}
	return ""
}
