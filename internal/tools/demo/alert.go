package demo

import (
	"context"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

// shopAlert fires while faultyVersion is deployed. The frontend then logs about 46 errors in its range, and otherwise about 8.
var shopAlert = api.AlertRule{
	ID: "service-errors", Title: "A service is failing",
	Description: "The page Services shows that the failures start at payments. Open its Events here, and then their Differences. " +
		"The table events has the deploys: search it for name:deploy.",
	SQL:   "SELECT service, count(*) AS errors FROM logs WHERE search('level:error') GROUP BY service HAVING errors >= 20",
	Range: tenant.Duration(2 * time.Minute), Every: tenant.Duration(10 * time.Second),
}

// saveAlert creates shopAlert. One that exists is kept, because the user may have edited it.
func saveAlert(ctx context.Context, owner *client.Client) error {
	_, err := owner.GetAlert(ctx, shopAlert.ID)
	if client.GetStatus(err) == http.StatusNotFound {
		_, err = owner.PutAlert(ctx, shopAlert)
	}
	return err
}
