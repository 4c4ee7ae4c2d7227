package operations

import (
	"context"
	"errors"
)

func (d *deployment) sendUntilPointerIsAppended(a *account) {
	waitUntil(d.t, "a pointer is appended", func(context.Context) error {
		if d.hasAppendedPointers() {
			return nil
		}
		a.sendEvents(1)
		return errors.New("every request was appended inline")
	})
}
