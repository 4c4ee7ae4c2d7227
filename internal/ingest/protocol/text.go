package protocol

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
)

// ByteOrderMark is U+FEFF in UTF-8.
const ByteOrderMark = "\xef\xbb\xbf"

// LookupCharset returns the encoding with a name of the WHATWG Encoding Standard, or nil for UTF-8 and for an empty name.
func LookupCharset(name string) (encoding.Encoding, error) {
	charset, err := htmlindex.Get(cmp.Or(name, "utf-8"))
	if err != nil || charset == encoding.Replacement { // That decodes any input to one U+FFFD.
		return nil, fmt.Errorf("the charset is %.100q: expected a name such as utf-8, windows-1252 or shift_jis", name)
	}
	if charset == unicode.UTF8 {
		return nil, nil
	}
	return charset, nil
}

// The binary formats that are also content encodings or that zorvane ingest decompresses.
const (
	FormatGzip  = "gzip"
	FormatZstd  = "zstd"
	FormatBzip2 = "bzip2"
	FormatZip   = "ZIP archive or Excel"
	FormatTar   = "tar archive"
)

var binarySignatures = []struct {
	format string
	offset int
	magic  string
}{
	{FormatGzip, 0, "\x1f\x8b"},
	{FormatZstd, 0, "\x28\xb5\x2f\xfd"},
	{FormatBzip2, 4, "1AY&SY"},
	{FormatZip, 0, "PK\x03\x04"},
	{FormatTar, 257, "ustar\x00"},
	{FormatTar, 257, "ustar  \x00"},
	{"7z archive", 0, "7z\xbc\xaf\x27\x1c"},
	{"RAR archive", 0, "Rar!\x1a\x07"},
	{"xz", 0, "\xfd7zXZ\x00"},
	{"LZ4", 0, "\x04\x22\x4d\x18"},
	{"Parquet", 0, "PAR1\x15"},
	{"Excel", 0, "\xd0\xcf\x11\xe0"},
	{"Windows event log (EVTX)", 0, "ElfFile\x00"},
	{"systemd journal", 0, "LPKSHHRH"},
}

// DetectBinaryFormat returns the name of the archive or other binary format that data starts with, or "".
func DetectBinaryFormat(data []byte) string {
	for _, signature := range binarySignatures {
		if bytes.HasPrefix(data[min(signature.offset, len(data)):], []byte(signature.magic)) {
			return signature.format
		}
	}
	return ""
}

// CheckText returns an error that names the format of a body whose first bytes show that it is not UTF-8 text.
func CheckText(body []byte) error {
	switch format := DetectBinaryFormat(body); {
	case format == FormatGzip, format == FormatZstd:
		return fmt.Errorf("the body is %s data; set the header Content-Encoding: %[1]s", format)
	case format != "":
		return fmt.Errorf("the body is %s data, which is not supported; send its contents as JSON, CSV or text", format)
	case bytes.HasPrefix(body, []byte("\xff\xfe")), bytes.HasPrefix(body, []byte("\xfe\xff")):
		return errors.New("the body is UTF-16; add charset=utf-16 to the Content-Type")
	}
	return nil
}
