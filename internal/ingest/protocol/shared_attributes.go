package protocol

import (
	"cmp"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// WriteSharedAttributes is [Attributes.Write] for a group that many events share, such as the attributes of a resource.
func (s *Sink) WriteSharedAttributes(group *Attributes) error {
	return group.writeWithinLimit(s.Builder, s.maxSharedFieldCount)
}

// DecodeWithSharedOverflow is [Pool.Decode] for senders that drop a request which is too large instead of splitting it.
//
// A shared attribute is in the body once, and in the batch once for each event. If the batch exceeds the highest limit, its events
// get equal parts of the values that take a quarter of it, and a shared group that exceeds an event's part is stored in its overflow field.
func (p *Pool) DecodeWithSharedOverflow(body []byte, options Options) (*Result, error) {
	result, err := p.Decode(body, options)
	if !apierror.HasCode(err, CodeTooLarge) || options.MaxBatchBytes != 0 && !options.IsLastAttempt {
		return result, err
	}
	// The number of events is known only after a complete decode.
	options.maxSharedFieldCount = 1
	if result, err = p.Decode(body, options); err != nil {
		return nil, err
	}
	valueCount := cmp.Or(options.MaxBatchBytes, batch.MaxBytes) / (batch.MaxBytes / batch.MaxTypicalValueCount)
	options.maxSharedFieldCount = min(max(valueCount/max(result.Batch.RowCount, 1), 1), maxAttributeCount)
	result.Release()
	return p.Decode(body, options)
}
