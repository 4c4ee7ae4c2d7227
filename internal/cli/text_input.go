package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readTextFile returns the result of decodeText for the file at path, or for standardInput if path is "-".
func readTextFile(path string, standardInput io.Reader) (data []byte, err error) {
	if path == "-" {
		data, err = io.ReadAll(standardInput)
	} else {
		data, err = os.ReadFile(path)
	}
	if err != nil {
		return nil, err
	}
	return decodeText(data)
}

// decodeText converts UTF-8, or UTF-16 with a byte order mark, to UTF-8 without one. It refuses other encodings, because the JSON codec
// would replace their non-ASCII characters without an error.
func decodeText(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	for index, line := range bytes.Split(text, []byte("\n")) {
		if !utf8.Valid(line) {
			return nil, fmt.Errorf("line %d is not valid UTF-8: save the file as UTF-8", index+1)
		}
	}
	return text, nil
}
