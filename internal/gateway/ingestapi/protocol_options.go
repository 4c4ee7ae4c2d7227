package ingestapi

import (
	"bytes"
	"cmp"
	"fmt"
	"mime"
	"net/http"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/csv"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// applyQueryParameters makes format use the time settings and the decimal separator in the query string of r.
func applyQueryParameters(r *http.Request, format *bodyFormat) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	query := r.URL.Query()
	zoneName := strings.ReplaceAll(query.Get(api.TimeZoneParameter), " ", "+") // The sign of an unescaped +01:00 decodes to a space.
	settings, err := eventtime.ParseSettings(query.Get(api.TimeFieldParameter), zoneName, query.Get(api.DateOrderParameter))
	decimalSeparator := query.Get(api.DecimalSeparatorParameter)
	if err = cmp.Or(err, csv.CheckDecimalSeparator(decimalSeparator)); err != nil {
		return apierror.New(apierror.Invalid, "invalid_request", "%v", err)
	}
	if settings.FieldName != "" || settings.Zone.String() != "UTC" || settings.DateOrder != "" {
		format.parametersKey = fmt.Sprintf("%q %q %q\r", settings.FieldName, settings.Zone.String(), settings.DateOrder) // No header value has a carriage return.
	}
	if format.isCSV && decimalSeparator != "" {
		format.parametersKey += decimalSeparator + "\r"
	}
	decode := format.decode
	format.decode = func(body []byte, options protocol.Options) (*protocol.Result, error) {
		options.TimeSettings, options.DecimalSeparator = settings, decimalSeparator
		return decode(body, options)
	}
	return nil
}

// parseCharset returns the charset in the Content-Type of r, or nil for UTF-8.
func parseCharset(r *http.Request) (encoding.Encoding, error) {
	contentType := httpapi.GetHeader(r, "Content-Type")
	if !strings.Contains(contentType, ";") {
		return nil, nil
	}
	_, parameters, _ := mime.ParseMediaType(contentType) // Malformed parameters declare no charset.
	charset, err := protocol.LookupCharset(parameters["charset"])
	if err != nil {
		return nil, apierror.New(apierror.Unsupported, "unsupported_content_type", "%v", err)
	}
	return charset, nil
}

// convertCharset returns decoded as the input of f.decode, which reads text as UTF-8.
func (f *bodyFormat) convertCharset(decoded []byte) ([]byte, error) {
	if f.charset == nil {
		return decoded, nil
	}
	converted, _, err := transform.Bytes(unicode.BOMOverride(f.charset.NewDecoder()), decoded)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeInvalidText, "", err)
	}
	return converted, nil
}

// getContentTypeKey distinguishes the Content-Types under which decoded has different events. converted is the result of
// convertCharset. The key is empty for most requests, whose IDs are then those of earlier releases.
func (f *bodyFormat) getContentTypeKey(decoded, converted []byte) (key string) {
	if f.isCSV {
		key = "csv\r" // No header value has a carriage return.
	} else if f.isText && bytes.HasPrefix(bytes.TrimLeft(converted, protocol.ByteOrderMark+" \t\r\n[]"), []byte("{")) { // Any other text has no events as JSON.
		key = "text\r"
	}
	if f.charset != nil && !bytes.Equal(decoded, converted) {
		key += fmt.Sprintf("%x\r", xxh3.Hash128(converted).Bytes())
	}
	return key
}
