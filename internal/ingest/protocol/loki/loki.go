// Package loki decodes Loki push requests, in protobuf and JSON.
// docs/formats/input.md specifies the field names.
package loki

import (
	"bytes"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zorvane/zorvane/internal/ingest/protocol"
	"github.com/zorvane/zorvane/internal/ingest/protocol/eventtime"
	"github.com/zorvane/zorvane/internal/ingest/protocol/message"
	"github.com/zorvane/zorvane/internal/storage/batch"
)

// Field numbers of the push request and the messages in it.
const (
	requestStreams = 1

	streamLabels  = 1
	streamEntries = 2
	// streamLegacyEntries and streamLegacyLabels are outside the range of protobuf field numbers.
	streamLegacyEntries = -1
	streamLegacyLabels  = -2

	entryTimestamp = 1
	entryLine      = 2
	entryMetadata  = 3

	timestampSeconds = 1
	timestampNanos   = 2

	pairName  = 1
	pairValue = 2
)

var (
	requestSchema = message.NewSchema([]message.Field{{Number: requestStreams, Name: "streams", IsRepeated: true}})
	streamSchema  = message.NewSchema([]message.Field{
		{Number: streamLabels, Name: "stream"},
		{Number: streamEntries, Name: "values", IsRepeated: true},
		{Number: streamLegacyEntries, Name: "entries"},
		{Number: streamLegacyLabels, Name: "labels"},
	})

	errLegacyFormat = errors.New(`"entries" belongs to the removed /api/prom/push format; send "stream" and "values"`)

	protobufPool = newPool(false)
	jsonPool     = newPool(true)
)

// DecodeProtobuf is the [protocol.DecodeFunc] for a protobuf push request. The
// caller removes the snappy block compression.
func DecodeProtobuf(body []byte, options protocol.Options) (*protocol.Result, error) {
	return protobufPool.Decode(body, options)
}

// DecodeJSON is the [protocol.DecodeFunc] for a JSON push request.
func DecodeJSON(body []byte, options protocol.Options) (*protocol.Result, error) {
	return jsonPool.Decode(body, options)
}

// decoder walks a request. An entry's line is set first, then the labels of its
// stream, then its metadata; a later one that collides is renamed.
type decoder struct {
	message.Reader
	sink             *protocol.Sink
	messageField     *batch.Field
	labels, metadata protocol.Attributes
	stream           message.Envelope
	// legacyLabels holds the JSON member "labels". mayHaveLegacyLabels saves a pass over each stream if the body lacks that text.
	legacyLabels        protocol.Attributes
	mayHaveLegacyLabels bool
}

func newPool(isJSON bool) *protocol.Pool {
	return protocol.NewPool(func(sink *protocol.Sink) protocol.Decoder {
		d := &decoder{sink: sink, messageField: sink.MustField("message")}
		d.IsJSON, sink.ContentKeys = isJSON, protocol.ContentKeysAll
		d.labels.RenamePrefix, d.legacyLabels.RenamePrefix, d.metadata.RenamePrefix = "labels.", "labels.", "metadata."
		sink.RenamePrefixes = []string{d.labels.RenamePrefix, d.metadata.RenamePrefix}
		return d.decode
	})
}

func (d *decoder) decode(body []byte) error {
	d.mayHaveLegacyLabels = d.IsJSON && bytes.Contains(body, []byte(`labels"`))
	return d.ReadBody(body, requestSchema, func(number protowire.Number) {
		if number != requestStreams {
			d.Skip(number)
			return
		}
		d.readStream()
	})
}

func (d *decoder) readStream() {
	d.stream = message.Envelope{}
	if d.mayHaveLegacyLabels {
		d.readLegacyLabels()
	}
	d.ReadWithHeader(streamSchema, streamLabels, func() { d.readLabels(&d.labels) }, d.readStreamField)
	d.labels.Clear()
	d.legacyLabels.Clear()
	d.CheckEnvelope(&d.stream, "values")
}

// readLegacyLabels reads the member "labels" of the current stream, and returns to the start of the stream.
func (d *decoder) readLegacyLabels() {
	defer d.Rewind(d.Offset)
	var stream message.Message
	for d.Open(&stream, streamSchema); d.Next(&stream); {
		switch first := d.Peek(d.Offset); {
		case stream.Number != streamLegacyLabels:
			d.Skip(stream.Number)
		case first == '{' || first == '"':
			d.readLabels(&d.legacyLabels)
		default:
			d.Check(d.legacyLabels.AddString(d.sink.Builder, []byte("labels"), d.ReadRaw()))
		}
	}
}

// readLabels stores a label set that cannot be parsed as the one label "labels". Some clients do not escape values, and would
// resend a refused stream with all later ones.
func (d *decoder) readLabels(labels *protocol.Attributes) {
	if d.IsJSON && d.Peek(d.Offset) != '"' {
		d.readJSONAttributes(labels)
		return
	}
	text := d.ReadString()
	addLabel := func(name, value []byte) { d.Check(labels.AddString(d.sink.Builder, name, value)) }
	if !parseLabels(text, addLabel) {
		labels.Clear()
		addLabel([]byte("labels"), text)
	}
}

func (d *decoder) readStreamField(number protowire.Number) {
	switch {
	case number == streamLegacyEntries:
		d.Check(errLegacyFormat)
	case number == streamLegacyLabels:
		d.Skip(number)
	case number != streamEntries:
		d.SkipUnknown(&d.stream, number)
	case d.IsJSON:
		d.stream.HasElements = true
		d.readJSONEntry()
	default:
		d.stream.HasElements = true
		d.readProtobufEntry()
	}
}

func (d *decoder) endEntry(unixNanos int64, line []byte) {
	d.sink.SetString(d.messageField, line)
	d.Check(d.labels.Write(d.sink.Builder))
	if d.mayHaveLegacyLabels {
		d.Check(d.legacyLabels.Write(d.sink.Builder))
	}
	d.Check(d.metadata.Write(d.sink.Builder))
	d.metadata.Clear()
	d.Check(d.sink.EndEventWithOptionalTime(unixNanos))
}

func (d *decoder) readProtobufEntry() {
	var unixNanos int64
	var line []byte
	var entry message.Message
	for d.Open(&entry, nil); d.Next(&entry); {
		switch entry.Number {
		case entryTimestamp:
			unixNanos = d.readTimestamp()
		case entryLine:
			line = d.ReadString()
		case entryMetadata:
			d.readMetadataPair()
			d.readShortMetadataPairs(&entry)
		default:
			d.Skip(entry.Number)
		}
	}
	d.endEntry(unixNanos, line)
}

// readTimestamp returns 0 for a time that is out of range.
func (d *decoder) readTimestamp() int64 {
	var seconds, nanos int64
	var timestamp message.Message
	for d.Open(&timestamp, nil); d.Next(&timestamp); {
		switch timestamp.Number {
		case timestampSeconds:
			seconds = d.ReadVarint()
		case timestampNanos:
			nanos = d.ReadVarint()
		default:
			d.Skip(timestamp.Number)
		}
	}
	unixNanos, _ := eventtime.ToUnixNanos(seconds+nanos/int64(time.Second), nanos%int64(time.Second))
	return unixNanos
}

func (d *decoder) readMetadataPair() {
	var name, value []byte
	var pair message.Message
	for d.Open(&pair, nil); d.Next(&pair); {
		switch pair.Number {
		case pairName:
			name = d.ReadString()
		case pairValue:
			value = d.ReadString()
		default:
			d.Skip(pair.Number)
		}
	}
	d.Check(d.metadata.AddString(d.sink.Builder, name, value))
}

// readShortMetadataPairs reads the pairs that follow in entry and have the common encoding, without the generic field loop.
func (d *decoder) readShortMetadataPairs(entry *message.Message) {
	for {
		pair, _ := d.PeekShortField(entry, entryMetadata)
		name, value, ok := message.SplitShortPair(pair)
		if !ok {
			return
		}
		d.Offset += message.ShortFieldOverhead + len(pair)
		d.Check(d.metadata.AddString(d.sink.Builder, name, value))
	}
}
