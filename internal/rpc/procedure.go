package rpc

import (
	"context"
	"errors"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"github.com/fxamacker/cbor/v2"

	"github.com/zorvane/zorvane/internal/apierror"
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
	mux.Handle(p.getPath(), connect.NewUnaryHandlerSimple(p.getPath(),
		func(ctx context.Context, request *Request) (*reply[Response], error) {
			response, err := handler(ctx, request)
			if err != nil {
				return &reply[Response]{Error: apierror.From(err)}, nil
			}
			return &reply[Response]{Response: response}, nil
		},
		connect.WithCodec(newCodec()), connect.WithReadMaxBytes(maxMessageSize), connect.WithCompressMinBytes(math.MaxInt)))
}

// Call invokes the procedure on the node at url. Every error is an *apierror.Error, or wraps one and ctx.Err().
func (p Procedure[Request, Response]) Call(ctx context.Context, client *Client, url string, request *Request) (*Response, error) {
	target := url + p.getPath()
	cached, ok := client.procedures.Load(target)
	if !ok {
		cached, _ = client.procedures.LoadOrStore(target, connect.NewClient[Request, reply[Response]](
			client, target, connect.WithCodec(newCodec()), connect.WithReadMaxBytes(client.maxResponseSize)))
	}
	result, err := cached.(*connect.Client[Request, reply[Response]]).CallUnary(ctx, connect.NewRequest(request))
	switch {
	case connect.CodeOf(err) == connect.CodeResourceExhausted && !connect.IsWireError(err): // Another node would send the same response.
		return nil, apierror.New(apierror.Invalid, CodeResultTooLarge, "the result exceeds the limit of %d bytes; request less data", client.maxResponseSize)
	case err != nil:
		return nil, newUnreachableError(ctx, target, err)
	case result.Msg.Error != nil:
		return nil, result.Msg.Error
	case result.Msg.Response == nil:
		return new(Response), nil
	}
	return result.Msg.Response, nil
}

func newUnreachableError(ctx context.Context, target string, cause error) error {
	return errors.Join(apierror.New(apierror.Unavailable, CodeUnreachable, "call %s: %v", target, cause), ctx.Err())
}

type codec struct {
	encoder cbor.EncMode
	decoder cbor.DecMode
}

func newCodec() codec {
	encoder, encoderErr := cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoder, decoderErr := cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err := errors.Join(encoderErr, decoderErr); err != nil {
		panic(err) // The options are constants.
	}
	return codec{encoder, decoder}
}

func (codec) Name() string                               { return "cbor" }
func (c codec) Marshal(message any) ([]byte, error)      { return c.encoder.Marshal(message) }
func (c codec) Unmarshal(data []byte, message any) error { return c.decoder.Unmarshal(data, message) }
