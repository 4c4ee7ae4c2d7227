package api

// Headers of the reply to an accepted ingest request, on every protocol.
const (
	// DeduplicationHeader holds a [Deduplication].
	DeduplicationHeader = "Zorvane-Deduplication"
	// OmittedEventKeysHeader counts the events that were stored without a content key, because the tenant was above its limits.
	OmittedEventKeysHeader = "Zorvane-Omitted-Event-Keys"
)

// Deduplication says which retries of a request are stored once.
type Deduplication string

// The values of [Deduplication].
const (
	// DeduplicationNone means that even an equal request cannot be told from a new one.
	DeduplicationNone Deduplication = "none"
	// DeduplicationRequest means that an equal request is recognized, but not every event in a regrouped one.
	DeduplicationRequest Deduplication = "request"
	// DeduplicationEvents means that every event has a key that does not depend on the other events of its request.
	DeduplicationEvents Deduplication = "events"
)

// DeduplicationCounts counts accepted requests by their [Deduplication].
type DeduplicationCounts struct {
	None    int64 `json:"none"`
	Request int64 `json:"request"`
	Events  int64 `json:"events"`
}

// CountRequest adds one request.
func (c *DeduplicationCounts) CountRequest(level Deduplication) {
	switch level {
	case DeduplicationNone:
		c.None++
	case DeduplicationRequest:
		c.Request++
	case DeduplicationEvents:
		c.Events++
	}
}

// Add adds other to c.
func (c *DeduplicationCounts) Add(other DeduplicationCounts) {
	c.None += other.None
	c.Request += other.Request
	c.Events += other.Events
}
