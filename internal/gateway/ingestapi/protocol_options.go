package ingestapi

import (
	"fmt"
	"mime"
	"net/http"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// applyTimeParameters makes format use the time settings in the query string of r.
func applyTimeParameters(r *http.Request, format *bodyFormat) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	query := r.URL.Query()
	zoneName := strings.ReplaceAll(query.Get(api.TimeZoneParameter), " ", "+") // The sign of an unescaped +01:00 decodes to a space.
	settings, err := eventtime.ParseSettings(query.Get(api.TimeFieldParameter), zoneName, query.Get(api.DateOrderParameter))
	if err != nil {
		return apierror.New(apierror.Invalid, "invalid_request", "%v", err)
	}
	if settings.FieldName != "" || settings.Zone.String() != "UTC" || settings.DateOrder != "" {
		format.timeSettingsKey = fmt.Sprintf("%q %q %q\r", settings.FieldName, settings.Zone.String(), settings.DateOrder) // No header value has a carriage return.
	}
	decode := format.decode
	format.decode = func(body []byte, options protocol.Options) (*protocol.Result, error) {
		options.TimeSettings = settings
		return decode(body, options)
	}
	return nil
}

// applyCharset returns decode, which reads UTF-8, for the charset in the Content-Type of r.
func applyCharset(r *http.Request, decode protocol.DecodeFunc) (protocol.DecodeFunc, error) {
	contentType := httpapi.GetHeader(r, "Content-Type")
	if !strings.Contains(contentType, ";") {
		return decode, nil
	}
	_, parameters, _ := mime.ParseMediaType(contentType) // Malformed parameters declare no charset.
	charset, err := protocol.LookupCharset(parameters["charset"])
	if err != nil {
		return nil, apierror.New(apierror.Unsupported, "unsupported_content_type", "%v", err)
	} else if charset == nil {
		return decode, nil
	}
	return func(body []byte, options protocol.Options) (*protocol.Result, error) {
		text, _, err := transform.Bytes(unicode.BOMOverride(charset.NewDecoder()), body)
		if err != nil {
			return nil, protocol.NewError(protocol.CodeInvalidText, "", err)
		}
		return decode(text, options)
	}, nil
}
