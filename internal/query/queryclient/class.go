package queryclient

// Class says why a query runs. Each class of a tenant has its own flows in the fair queues, so that the queries that no client waits for do
// not use up the credit of those that one does.
type Class uint8

const (
	// ClassClient is a query that a client waits for.
	ClassClient Class = iota
	// ClassWarmup fills the result caches from compacted files.
	ClassWarmup
	// ClassPrefetch fills them from new files.
	ClassPrefetch
)

// String returns the name of the class in metrics.
func (c Class) String() string {
	switch c {
	case ClassWarmup:
		return "warmup"
	case ClassPrefetch:
		return "prefetch"
	default:
		return "client"
	}
}
