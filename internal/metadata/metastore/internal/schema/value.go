package schema

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// valueFormatVersion is the first byte of every value outside the file entries.
const valueFormatVersion = 1

// EncodeBytes returns the stored form of an opaque payload.
func EncodeBytes(payload []byte) string {
	return string(rune(valueFormatVersion)) + string(payload)
}

// DecodeBytes is the inverse of EncodeBytes. The result aliases stored.
func DecodeBytes(stored *mvccpb.KeyValue) ([]byte, error) {
	if len(stored.Value) == 0 || stored.Value[0] != valueFormatVersion {
		return nil, NewDecodeError(stored, fmt.Errorf("format version is %v: expected [%d]", stored.Value[:min(1, len(stored.Value))], valueFormatVersion))
	}
	return stored.Value[1:], nil
}

// EncodeValue returns the stored form of a validated value.
func EncodeValue(value any) string {
	payload, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("BUG: encode %T: %v", value, err))
	}
	return EncodeBytes(payload)
}

// DecodeValue is the inverse of EncodeValue. It ignores unknown fields, so that a newer release can add some.
func DecodeValue[Value any](stored *mvccpb.KeyValue) (Value, error) {
	var value Value
	payload, err := DecodeBytes(stored)
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(payload, &value); err != nil {
		return value, NewDecodeError(stored, err)
	}
	return value, nil
}

// NewDecodeError reports that the key or value of stored is corrupt.
func NewDecodeError(stored *mvccpb.KeyValue, err error) error {
	return apierror.New(apierror.Corrupt, "metastore_corrupt", "decode metastore key %s: %v", stored.Key, err)
}

// DecodeAll decodes results in order, up to the first error.
func DecodeAll[Value any](results []*mvccpb.KeyValue, decode func(*mvccpb.KeyValue) (Value, error)) (values []Value, err error) {
	values = make([]Value, len(results))
	for index, stored := range results {
		if values[index], err = decode(stored); err != nil {
			return nil, err
		}
	}
	return values, nil
}
