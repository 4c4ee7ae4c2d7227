package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// maxMessageSize is the limit of an encoded request or response in bytes.
const maxMessageSize = 1 << 30

// CodeResultTooLarge is the code of the Invalid error that a call returns for a response past maxMessageSize.
const CodeResultTooLarge = "result_too_large"

// CodeUnreachable is the code of the Unavailable error that a call returns when no handler answered it.
const CodeUnreachable = "node_unreachable"

// Procedure is the name of a unary call, such as "catalog/ListFiles". Messages
// are encoded as CBOR, which honours encoding.BinaryMarshaler.
type Procedure[Request, Response any] string

// reply carries a handler's error in the body, so that all of its fields reach the caller.
type reply[Response any] struct {
	Response *Response       `cbor:"1,keyasint,omitempty"`
	Error    *apierror.Error `cbor:"2,keyasint,omitempty"`
}

func (p Procedure[Request, Response]) getPath() string { return "/rpc/" + string(p) }

// Handle registers handler on mux. The handler's context ends when the caller disconnects or its deadline passes.
func (p Procedure[Request, Response]) Handle(mux *http.ServeMux, handler func(context.Context, *Request) (*Response, error)) {
	HandleRaw(mux, p.getPath(), func(ctx context.Context, body []byte, beginResponse func(int64) io.Writer) error {
		request := new(Request)
		if err := decoder.Unmarshal(body, request); err != nil {
			return err
		}
		var result reply[Response]
		if response, err := handler(ctx, request); err != nil {
			result.Error = apierror.From(err)
		} else {
			result.Response = response
		}
		head, tail, err := encodeReply(result)
		if err != nil {
			return err
		}
		parts, size := append(net.Buffers{head}, tail...), 0
		for _, part := range parts {
			size += len(part)
		}
		_, err = parts.WriteTo(beginResponse(int64(size)))
		return err
	})
}

// Call invokes the procedure on the node at url. Every error is an *apierror.Error, or wraps one and ctx.Err().
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, url string, request *Request) (*Response, error) {
	return p.CallWithReservation(ctx, client, url, request, nil)
}

// LimitReceiveBuffer lets a node send only about byteCount bytes of a response ahead of client's reads. Call it before the first call.
func (p Procedure[Request, Response]) LimitReceiveBuffer(client *Client, byteCount int) {
	client.receiveBufferSizes.Store(p.getPath(), byteCount)
}

// CallWithReservation is Call, but passes the size of the encoded response to reserve, unless that is nil, before it
// allocates the response. If reserve fails, the response is not read, and that error is returned.
func (p Procedure[Request, Response]) CallWithReservation(
	ctx context.Context, client *Client, url string, request *Request, reserve func(byteCount int) error,
) (*Response, error) {
	var result reply[Response]
	var reserveErr error
	body, err := encodeMessage(request)
	if err == nil {
		err = client.Send(ctx, RawRequest{URL: url, Path: p.getPath(), Body: body}, func(body io.Reader, size int64) error {
			if reserve != nil && size <= client.maxResponseSize {
				if reserveErr = reserve(int(size)); reserveErr != nil {
					return reserveErr
				}
			}
			data, err := readBody(body, size, client.maxResponseSize)
			if err != nil {
				return err
			}
			return decoder.Unmarshal(data, &result)
		})
	}
	switch {
	case reserveErr != nil:
		return nil, reserveErr
	case errors.Is(err, errMessageTooLarge): // Another node would send the same response.
		return nil, apierror.New(apierror.Invalid, CodeResultTooLarge, "the result exceeds the limit of %d bytes; request less data", client.maxResponseSize)
	case err != nil:
		return nil, newUnreachableError(ctx, url+p.getPath(), err)
	case result.Error != nil:
		return nil, result.Error
	case result.Response == nil:
		return new(Response), nil
	}
	return result.Response, nil
}

func newUnreachableError(ctx context.Context, target string, cause error) error {
	return errors.Join(apierror.New(apierror.Unavailable, CodeUnreachable, "call %s: %v", target, cause), ctx.Err())
}
