package api

// FirstAttemptHeader is the request header that marks an ingest request as a retry. Its value is the time of the request's first
// attempt, in RFC 3339.
const FirstAttemptHeader = "Zorvane-First-Attempt"
