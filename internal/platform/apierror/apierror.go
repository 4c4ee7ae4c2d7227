// Package apierror classifies errors, so that a failure keeps its meaning from
// the node where it occurs to the HTTP status that the client receives.
package apierror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Class determines how a caller handles an error.
type Class uint8

// The error classes.
const (
	Internal        Class = iota // a defect
	Invalid                      // the request is malformed or past a limit
	NotFound                     // the named resource does not exist
	TooLarge                     // the body is past a size limit
	Unsupported                  // unknown content type or encoding
	Unauthenticated              // missing or wrong credential
	Forbidden                    // the credential lacks a scope
	Throttled                    // over a quota; the attempt had no effect
	Unavailable                  // temporary; the attempt may have had an effect
	Fenced                       // the caller no longer owns the resource
	Corrupt                      // stored data failed validation
	Changed                      // the resource differs from the version that a conditional request names
)

// HTTPStatus returns the status code of the public API for the class.
func (c Class) HTTPStatus() int {
	switch c {
	case Invalid:
		return http.StatusBadRequest
	case NotFound:
		return http.StatusNotFound
	case TooLarge:
		return http.StatusRequestEntityTooLarge
	case Unsupported:
		return http.StatusUnsupportedMediaType
	case Changed:
		return http.StatusPreconditionFailed
	case Unauthenticated:
		return http.StatusUnauthorized
	case Forbidden:
		return http.StatusForbidden
	case Throttled:
		return http.StatusTooManyRequests
	case Unavailable, Fenced:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// Error is a classified error with a stable code. All fields survive an RPC.
type Error struct {
	Class      Class
	Code       string
	Message    string
	RetryAfter time.Duration // zero when the server has no estimate
	Position   int           // 1-based position in the query text; zero when there is none
}

// New returns an error with a formatted message.
func New(class Class, code, format string, arguments ...any) *Error {
	return &Error{Class: class, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// Is matches by code, so that errors.Is recognizes a sentinel that crossed an RPC.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// From returns err with the class and code of the first *Error in its chain, or nil for nil.
// A context error is Unavailable, and any other error is Internal.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	if classified, ok := errors.AsType[*Error](err); ok {
		result := *classified
		result.Message = err.Error()
		return &result
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return New(Unavailable, "timeout", "%v", err)
	}
	return New(Internal, "internal", "%v", err)
}

// HasCode reports whether the chain of err contains an *Error with code.
func HasCode(err error, code string) bool { return errors.Is(err, &Error{Code: code}) }
