package schema

// Session is the value of a node's leased key.
type Session struct {
	IsStopping bool `json:"stopping,omitempty"`
}
