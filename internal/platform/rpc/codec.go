package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var errMessageTooLarge = errors.New("the message exceeds the size limit")

var encoder, decoder = newCodec()

func newCodec() (cbor.UserBufferEncMode, cbor.DecMode) {
	encoder, encoderErr := cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.UserBufferEncMode()
	decoder, decoderErr := cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err := errors.Join(encoderErr, decoderErr); err != nil {
		panic(err) // The options are constants.
	}
	return encoder, decoder
}

// SplitResponse is a response that consists mostly of byte strings, which are sent without being copied to a buffer.
type SplitResponse[Response any] interface {
	// SplitLastField returns a copy of the response in which the field that ends its CBOR is nil, and slices whose
	// concatenation is the CBOR of that field.
	SplitLastField() (*Response, [][]byte)
}

// encodeMessage uses a buffer of its own, since cbor.Marshal would copy a large message out of a pooled one.
func encodeMessage(message any) ([]byte, error) {
	const typicalSize = 1 << 10
	buffer := bytes.NewBuffer(make([]byte, 0, typicalSize))
	err := encoder.MarshalToBuffer(message, buffer)
	return buffer.Bytes(), err
}

// encodeReply returns slices whose concatenation is the CBOR of result.
func encodeReply[Response any](result reply[Response]) (head []byte, tail [][]byte, err error) {
	split, isSplit := any(result.Response).(SplitResponse[Response])
	if !isSplit || result.Response == nil {
		head, err = encodeMessage(&result)
		return head, nil, err
	}
	result.Response, tail = split.SplitLastField()
	head, err = encodeMessage(&result)
	const null = "\xf6"
	head, endsWithNull := bytes.CutSuffix(head, []byte(null))
	if err == nil && !endsWithNull {
		err = fmt.Errorf("the last field of the split %T is not nil", result.Response)
	}
	return head, tail, err
}

// readBody returns the next size bytes of body. They are never reused, so an UnmarshalCBOR method may retain them.
func readBody(body io.Reader, size, maxSize int64) ([]byte, error) {
	if uint64(size) > uint64(maxSize) {
		return nil, errMessageTooLarge
	}
	data := make([]byte, size)
	_, err := io.ReadFull(body, data)
	return data, err
}
