package ingestapi

import (
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// parseFirstAttempt returns the value of [api.FirstAttemptHeader] in Unix nanoseconds, or the maximum if r has none.
func parseFirstAttempt(r *http.Request) (int64, error) {
	value := httpapi.GetHeader(r, api.FirstAttemptHeader)
	if value == "" {
		return math.MaxInt64, nil
	}
	firstAttempt, err := time.Parse(time.RFC3339, strings.Replace(value, " ", "T", 1))
	if err != nil {
		return 0, apierror.New(apierror.Invalid, "invalid_request",
			"the header %s is %.64q: expected an RFC 3339 time with a zone, such as 2027-01-31T09:30:00Z", api.FirstAttemptHeader, value)
	}
	return int64(firstAttempt.Sub(time.Unix(0, 0))), nil // Unlike UnixNano, Sub saturates.
}
