package api

import (
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// DeletionRequest is the body of POST /v1/deletions. It needs a table, and Where or Search. End defaults to the greatest _time.
type DeletionRequest struct {
	EventFilter
	// DryRun only counts the matching events.
	DryRun bool `json:"dry_run,omitempty"`
	// Reference, such as the number of a ticket, is kept with the deletion. The predicate is not.
	Reference string `json:"reference,omitempty"`
}

// DeletionState is how far a deletion has come.
type DeletionState string

// The values of DeletionState.
const (
	// DeletionDryRun is the state of a request that has deleted nothing.
	DeletionDryRun DeletionState = "dry_run"
	// DeletionHidden means that no query returns the events.
	DeletionHidden DeletionState = "hidden"
	// DeletionErased means that no disk has them, nor the predicate.
	DeletionErased DeletionState = "erased"
)

// ErasureStage names a location that may still have deleted events.
type ErasureStage string

// The values of ErasureStage, in the order in which an erasure passes them.
const (
	StageFiles         ErasureStage = "files"
	StageQuarantine    ErasureStage = "quarantine"
	StageSharedPacks   ErasureStage = "shared_packs"
	StageQueue         ErasureStage = "queue"
	StageAlerts        ErasureStage = "alerts"
	StageReplacedPacks ErasureStage = "replaced_packs"
	StageOrphans       ErasureStage = "orphans"
	StagePayloads      ErasureStage = "payloads"
	StageCheckpoints   ErasureStage = "checkpoints"
	StageIndexes       ErasureStage = "indexes"
)

// Deletion describes a request to delete events, without its predicate.
type Deletion struct {
	// ID is empty for a dry run.
	ID    string        `json:"id,omitempty"`
	State DeletionState `json:"state"`
	// WaitingFor is set while State is DeletionHidden.
	WaitingFor ErasureStage `json:"waiting_for,omitempty"`
	// Matched counts the events that queries returned before the deletion, and no longer do.
	Matched int64        `json:"matched"`
	Table   tenant.Table `json:"table"`
	TimeRange
	Reference string `json:"reference,omitempty"`
	// Key is the ID of the API key that made the request.
	Key       string    `json:"key"`
	CreatedAt time.Time `json:"created_at"`
	ErasedAt  time.Time `json:"erased_at,omitzero"`
	// Warnings are those of the count. They can quote the predicate, so only the reply to the POST has them.
	Warnings []string `json:"warnings,omitempty"`
}

// DeletionList is the reply to GET /v1/deletions.
type DeletionList struct {
	// Deletions is ordered newest first.
	Deletions []Deletion `json:"deletions"`
}
