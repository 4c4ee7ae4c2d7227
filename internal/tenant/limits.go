package tenant

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"
)

// Default values of the limits that do not depend on other limits.
const (
	DefaultIngestEventsPerSecond   = 5_000_000
	DefaultIngestEventIDsPerSecond = 100_000
	DefaultQueryConcurrency        = 32
	DefaultQueryReadBytesPerSecond = 16 << 30
	DefaultQueryMemoryBytes        = 2 << 30
	DefaultQueryTimeout            = Duration(5 * time.Minute)
	DefaultWeight                  = 1
	DefaultRetention               = Duration(720 * time.Hour)
)

const (
	// defaultBurstSeconds is the default burst in seconds of the event rate.
	defaultBurstSeconds = 2
	// defaultBytesPerEvent converts the event rate to the default byte rate. It is about ten typical events.
	defaultBytesPerEvent = 4 << 10
	// minDefaultBytesPerSecond lets a tenant with a low event rate send large events.
	minDefaultBytesPerSecond = 1 << 20

	// The upper bounds keep products of limits, such as a rate times a burst duration, within int64.
	maxEventCount  = 1e12
	maxByteCount   = 1e16
	maxConcurrency = 100_000
	minWeight      = 0.001
	maxWeight      = 1e6
	maxDuration    = Duration(100 * 365 * 24 * time.Hour)
)

// Limits holds a tenant's quotas, which apply to the whole cluster. In a stored tenant every numeric field is positive.
type Limits struct {
	// IngestEventsPerSecond is the sustained rate of events. Above it, requests get 429.
	IngestEventsPerSecond int64 `json:"ingest_events_per_second"`
	// IngestBurstEvents is the number of events that may arrive at once. The default is 2 s of the event rate.
	IngestBurstEvents int64 `json:"ingest_burst_events"`
	// IngestBytesPerSecond limits request bodies, measured after decompression. The default is 4 KiB times the event rate, and at least 1 MiB.
	IngestBytesPerSecond int64 `json:"ingest_bytes_per_second"`
	// RequireIdempotencyKey rejects ingest requests without an Idempotency-Key header.
	RequireIdempotencyKey bool `json:"require_idempotency_key"`
	// DeduplicateKeyless selects the requests without an Idempotency-Key header for which an equal body is a retry:
	// auto (those with a precise time or a span ID), always or never.
	DeduplicateKeyless KeylessPolicy `json:"deduplicate_keyless"`
	// EventIDField is the flattened name of the field that identifies an event across requests, or empty.
	EventIDField string `json:"event_id_field"`
	// IngestEventIDsPerSecond limits the events that have an event ID. Above it, content keys are omitted too.
	IngestEventIDsPerSecond int64 `json:"ingest_event_ids_per_second"`
	// IngestPath chooses between low latency (inline) and little traffic between zones (bulk), or leaves that to the gateways (auto).
	IngestPath IngestPath `json:"ingest_path"`
	// QueryConcurrency is the number of queries that run at once. About 8 times as many wait, for at most 30 s, and others get 429.
	QueryConcurrency int `json:"query_concurrency"`
	// QueryReadBytesPerSecond limits the bytes that queries read from files. Above it, they slow down.
	QueryReadBytesPerSecond int64 `json:"query_read_bytes_per_second"`
	// QueryMemoryBytes limits the memory of one query on one worker.
	QueryMemoryBytes int64 `json:"query_memory_bytes"`
	// QueryTimeout limits the duration of one query, without its waits for a slot and for ingest.
	QueryTimeout Duration `json:"query_timeout"`
	// Weight is the tenant's share of a saturated resource, relative to other tenants.
	Weight float64 `json:"weight"`
	// ClusterBy names the string fields, separated by commas, by which compaction groups events. If it is empty, they are learned.
	ClusterBy string `json:"cluster_by"`
	// Retention is how long an event is kept after it was received, unless its table has a retention of its own.
	Retention Duration `json:"retention"`
	// Tables declares further tables, and the retention of any table. An update keeps the tables that it omits.
	Tables DeclaredTables `json:"tables,omitempty"`
}

// DefaultLimits returns the limits of a tenant created without any.
func DefaultLimits() Limits {
	return Limits{}.WithDefaults()
}

// WithDefaults returns l with each zero field set to its default. The default burst and byte rate follow the event rate.
func (l Limits) WithDefaults() Limits {
	l.IngestEventsPerSecond = cmp.Or(l.IngestEventsPerSecond, DefaultIngestEventsPerSecond)
	eventRate := min(max(l.IngestEventsPerSecond, 1), maxEventCount)
	l.IngestBurstEvents = cmp.Or(l.IngestBurstEvents, min(eventRate*defaultBurstSeconds, maxEventCount))
	l.IngestBytesPerSecond = cmp.Or(l.IngestBytesPerSecond, max(eventRate*defaultBytesPerEvent, minDefaultBytesPerSecond))
	l.DeduplicateKeyless = cmp.Or(l.DeduplicateKeyless, KeylessAuto)
	l.IngestEventIDsPerSecond = cmp.Or(l.IngestEventIDsPerSecond, DefaultIngestEventIDsPerSecond)
	l.IngestPath = cmp.Or(l.IngestPath, IngestPathAuto)
	l.QueryConcurrency = cmp.Or(l.QueryConcurrency, DefaultQueryConcurrency)
	l.QueryReadBytesPerSecond = cmp.Or(l.QueryReadBytesPerSecond, DefaultQueryReadBytesPerSecond)
	l.QueryMemoryBytes = cmp.Or(l.QueryMemoryBytes, DefaultQueryMemoryBytes)
	l.QueryTimeout = cmp.Or(l.QueryTimeout, DefaultQueryTimeout)
	l.Weight = cmp.Or(l.Weight, DefaultWeight)
	l.Retention = cmp.Or(l.Retention, DefaultRetention)
	return l
}

// Validate returns an error that names each limit that is out of range. Zero is out of range.
func (l Limits) Validate() error {
	return errors.Join(
		checkRange("ingest_events_per_second", l.IngestEventsPerSecond, 1, maxEventCount),
		checkRange("ingest_burst_events", l.IngestBurstEvents, 1, maxEventCount),
		checkRange("ingest_bytes_per_second", l.IngestBytesPerSecond, 1, maxByteCount),
		l.DeduplicateKeyless.validate(),
		l.IngestPath.validate(),
		validateEventIDField(l.EventIDField),
		l.validateClusterBy(),
		checkRange("ingest_event_ids_per_second", l.IngestEventIDsPerSecond, 1, maxEventCount),
		checkRange("query_concurrency", l.QueryConcurrency, 1, maxConcurrency),
		checkRange("query_read_bytes_per_second", l.QueryReadBytesPerSecond, 1, maxByteCount),
		checkRange("query_memory_bytes", l.QueryMemoryBytes, 1, maxByteCount),
		checkRange("query_timeout", l.QueryTimeout, Duration(time.Millisecond), maxDuration),
		checkRange("weight", l.Weight, minWeight, maxWeight),
		checkRange("retention", l.Retention, Duration(time.Second), maxDuration),
		l.Tables.validate(),
	)
}

func checkRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("limit %s is %v: expected a value from %v to %v", name, value, minimum, maximum)
}

// ParseLimits decodes the "limits" object of an administration request. Omitted and null limits take their defaults, as do
// all limits if data is empty. An unknown name is an error, and so is an explicit zero, which could mean "none" or "unlimited".
func ParseLimits(data []byte) (Limits, error) {
	// The first pass yields the event rate that other defaults follow. The second restores explicit zeros for Validate.
	var limits Limits
	if err := decodeLimits(data, &limits); err != nil {
		return Limits{}, err
	}
	limits = limits.WithDefaults()
	if err := decodeLimits(data, &limits); err != nil {
		return Limits{}, err
	}
	return limits, limits.Validate()
}

// ParseLimitsUpdate is [ParseLimits], except that omitted and null limits stay zero. Only an explicit retention may
// shorten the life of stored events, and only an omitted burst or byte rate follows the event rate.
func ParseLimitsUpdate(data []byte) (limits Limits, err error) {
	if _, err = ParseLimits(data); err == nil {
		err = decodeLimits(data, &limits)
	}
	return limits, err
}

// ApplyChanges returns l with the limits that changes has by JSON name. In l and in the result, zero stands for the
// default. A null change resets a limit, and for the retention counts as an explicit value.
func (l Limits) ApplyChanges(changes map[string]json.RawMessage) (Limits, error) {
	values, zeros := l.encodeByName(), Limits{}.encodeByName()
	maps.DeleteFunc(values, func(name string, value json.RawMessage) bool { return bytes.Equal(value, zeros[name]) })
	for name, value := range changes {
		if zeros[name] == nil && name != TablesLimitName {
			return Limits{}, fmt.Errorf("unknown limit %.100q", name)
		}
		values[name] = value
	}
	encoded, err := json.Marshal(values)
	if err != nil {
		return Limits{}, err
	}
	l, err = ParseLimitsUpdate(encoded)
	l.Retention = cmp.Or(l.Retention, DefaultRetention)
	return l, err
}

func (l Limits) encodeByName() (values map[string]json.RawMessage) {
	encoded, _ := json.Marshal(l) // Limits always encodes, as an object.
	_ = json.Unmarshal(encoded, &values)
	return values
}

func decodeLimits(data []byte, limits *Limits) error {
	if err := decodeStrictly(data, limits); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("decode limits: %w", err)
	}
	return nil
}

func decodeStrictly(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}
