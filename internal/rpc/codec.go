package rpc

import (
	"bytes"
	"errors"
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

// sizedMessage is a message that consists mostly of byte strings, and knows their total size.
type sizedMessage interface{ ComputeSize() int64 }

// encodeMessage uses a buffer of its own, since cbor.Marshal would copy a large message out of a pooled one.
// If the message fits in payloadSize and 1 KiB, the buffer does not grow.
func encodeMessage(message any, payloadSize int64) ([]byte, error) {
	const typicalSize = 1 << 10
	buffer := bytes.NewBuffer(make([]byte, 0, typicalSize+payloadSize))
	err := encoder.MarshalToBuffer(message, buffer)
	return buffer.Bytes(), err
}

// readMessage decodes body, which has size bytes or, if size is -1, an unknown number. The encoded bytes are never
// reused, so an UnmarshalCBOR method may retain them.
func readMessage(message any, body io.Reader, size, maxSize int64) (err error) {
	var data []byte
	if size < 0 {
		data, err = io.ReadAll(io.LimitReader(body, maxSize+1))
	} else if size <= maxSize {
		data = make([]byte, size)
		_, err = io.ReadFull(body, data)
	}
	if err != nil {
		return err
	}
	if max(size, int64(len(data))) > maxSize {
		return errMessageTooLarge
	}
	return decoder.Unmarshal(data, message)
}
