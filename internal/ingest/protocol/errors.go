package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// The error codes of the decoders.
const (
	CodeInvalidJSON     = "invalid_json"
	CodeInvalidText     = "invalid_text"
	CodeInvalidProtobuf = "invalid_protobuf"
	// CodeEventLimit reports an event past the limit on nesting, fields or name length.
	CodeEventLimit = "event_limit_exceeded"
	// CodeTooLarge reports a request past a size limit.
	CodeTooLarge = "body_too_large"
)

// Causes that several decoders report.
var (
	ErrTooDeep = fmt.Errorf("an event exceeds the limit of %d levels of nesting", MaxDepth)

	errBodyTooLarge = fmt.Errorf("the decoded body exceeds the limit of %d bytes", MaxBodyBytes)
)

// NewError returns the *apierror.Error for cause. An exceeded limit has its own
// code; any other cause gets syntaxCode. location may be empty.
func NewError(syntaxCode, location string, cause error) error {
	message := cause.Error()
	if location != "" {
		message = location + ": " + message
	}
	switch {
	case errors.Is(cause, batch.ErrTooLarge), errors.Is(cause, errBodyTooLarge):
		return apierror.New(apierror.TooLarge, CodeTooLarge, "%s", message)
	case errors.Is(cause, batch.ErrNameTooLong), errors.Is(cause, batch.ErrTooManyFields), errors.Is(cause, ErrTooDeep):
		return apierror.New(apierror.Invalid, CodeEventLimit, "%s", message)
	default:
		return apierror.New(apierror.Invalid, syntaxCode, "%s", message)
	}
}

// NewTextError is NewError with the line and column of body[offset] as the location.
func NewTextError(syntaxCode string, body []byte, offset int, cause error) error {
	before := body[:offset]
	line := 1 + bytes.Count(before, []byte("\n"))
	column := 1 + utf8.RuneCount(before[bytes.LastIndexByte(before, '\n')+1:])
	return NewError(syntaxCode, fmt.Sprintf("line %d, column %d", line, column), cause)
}
