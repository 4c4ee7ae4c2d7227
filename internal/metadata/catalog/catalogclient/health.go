package catalogclient

import (
	"context"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

// HealthTimeout is the timeout of [ReadHealth].
const HealthTimeout = 3 * time.Second

// GetHealth is the procedure behind [ReadHealth]. The controller serves it.
var GetHealth = rpc.Procedure[struct{}, Health]("catalog/GetHealth")

// Health is the controller's part of the cluster's status.
type Health struct {
	Problems            []api.Problem
	ObjectStores        []string
	ObjectCopies        int
	ObjectStoreReleases map[string]string
	ObjectStoreZones    map[string]string
	FullObjectStores    []string
	UnreadyObjectStores map[string]string
	// BacklogAges maps the ID of a data partition to a lower bound of the age of its oldest record that is not trimmed.
	BacklogAges map[uint32]time.Duration
}

// ReadHealth calls the elected controller once.
func ReadHealth(ctx context.Context, client *rpc.Client, getView func() *clusterview.View) (health Health, err error) {
	ctx, cancel := context.WithTimeout(ctx, HealthTimeout)
	defer cancel()
	err = clusterview.CallController(ctx, getView, func(ctx context.Context, url string) error {
		response, err := GetHealth.Call(ctx, client, url, &struct{}{})
		if err == nil {
			health = *response
		}
		return err
	})
	return health, err
}
