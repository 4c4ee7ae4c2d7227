package gateway

import (
	"context"
	"errors"

	"github.com/zorvane/zorvane/internal/metadata/catalog/catalogclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

func (fakeCatalog) WaitForCommits(context.Context, tenant.Ref) (int64, error) { return 1, nil }

func (fakeCatalog) CreateDeletion(context.Context, *catalogclient.DeletionRequest) (int64, error) {
	return 0, errors.New("the fake catalog has no controller")
}
