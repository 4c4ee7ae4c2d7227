package clusterview

import (
	"context"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// ViewSource supplies the newest known view. [metastore.Watcher] implements it.
type ViewSource interface {
	GetView() *View
}

// CallController runs call with the URL of the elected controller. The context of call ends when the view names another
// controller, as it does after one froze.
func CallController(ctx context.Context, getView func() *View, call func(ctx context.Context, url string) error) error {
	view := getView()
	controller, exists := view.GetNode(view.Controller)
	if !exists {
		return apierror.New(apierror.Unavailable, metaapi.ErrNotController.Code, "no controller is elected")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for view := getView(); view.Controller == controller.Name; view = getView() {
			select {
			case <-view.Changed():
			case <-ctx.Done():
				return
			}
		}
	}()
	return call(ctx, controller.URL)
}
