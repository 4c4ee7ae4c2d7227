package api

import (
	"fmt"
	"slices"
)

// Severity classifies a Problem.
type Severity string

const (
	// SeverityError means that data is lost, degraded or stuck, or that stopping another node could cost data or availability.
	SeverityError Severity = "error"
	// SeverityWarning needs an operator's attention, but does not make the cluster unhealthy.
	SeverityWarning Severity = "warning"
)

// Problem is an element of ClusterStatus.
type Problem struct {
	// Code is stable, and listed in docs/runbook.md.
	Code     string   `json:"code"`
	Severity Severity `json:"severity"`
	// Message names the affected node, partition or objects, and the cause.
	Message string `json:"message"`
}

// NewProblem returns a problem with a formatted message.
func NewProblem(code string, severity Severity, format string, arguments ...any) Problem {
	return Problem{Code: code, Severity: severity, Message: fmt.Sprintf(format, arguments...)}
}

// IsHealthy reports whether no problem has SeverityError.
func (s ClusterStatus) IsHealthy() bool {
	return !slices.ContainsFunc(s.Problems, func(p Problem) bool { return p.Severity == SeverityError })
}
