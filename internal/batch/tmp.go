package batch

// FromEvents builds a batch that shares no memory with any other. It is for tests and tools.
func FromEvents(events []Event) *Batch { panic("not implemented") }
