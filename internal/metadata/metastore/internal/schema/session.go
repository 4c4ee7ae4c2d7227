package schema

// Session is the value of a node's leased key.
type Session struct {
	IsStopping bool `json:"stopping,omitempty"`
	// IsImpaired is ignored by release 0.2.0.
	IsImpaired bool `json:"impaired,omitempty"`
}
