package value_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/value"
)

func TestReadNumber(t *testing.T) {
	for text, expected := range map[string]string{
		"7": "7", "007": "7", "-7": "-7", "+7": "7", "0.50": "0.5", ".5": "0.5", "5.": "5.0", "-.5": "-0.5", "7.0": "7.0", "1e3": "1000.0", "1.5E-2": "0.015",
		"1e-300": "1e-300", "1.5E308": "1.5e+308", "9223372036854775807": "9223372036854775807", "-0018446744073709551615": "-18446744073709551615",
	} {
		for _, padded := range []string{text, "  " + text + " "} {
			number, isNumber := value.ReadNumber(padded)
			require.True(t, isNumber, padded)
			require.Equal(t, expected, number.String(), padded)
		}
	}
	for _, text := range []string{
		"", " ", "-", "+", ".", ".e5", "1.2.3", "1,000", "1_000", "0x10", "e5", "1e", "1e+", "12e345", "12e-345", "0e+123", "1e+999", "nan", "-inf", "Infinity",
		"1234567890123e45", "--5", "5-", "5 5", "90ms", "2027-01-08", "７", strings.Repeat("1", 310), "0." + strings.Repeat("1", 400),
	} {
		_, isNumber := value.ReadNumber(text)
		require.False(t, isNumber, text)
	}
}
