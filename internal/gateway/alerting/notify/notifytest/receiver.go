// Package notifytest is a webhook for tests.
package notifytest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/zorvane/zorvane/internal/gateway/alerting/notify"
)

// Notification is one accepted request.
type Notification struct {
	notify.Alert
	Message    notify.WebhookMessage
	Key        string
	ReceivedAt time.Time
}

// Receiver records the messages that it gets on loopback. It is safe for concurrent use.
type Receiver struct {
	URL string
	// IsDead makes requests wait for their timeout, or until it is false again, and fail.
	IsDead atomic.Bool

	mutex         sync.Mutex // Guards notifications.
	notifications []Notification
}

// Start returns a receiver that runs until the test ends.
func Start(t testing.TB) *Receiver {
	r := &Receiver{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var message notify.WebhookMessage
		if err := json.NewDecoder(request.Body).Decode(&message); err != nil { // The sender was killed.
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		if r.IsDead.Load() {
			for r.IsDead.Load() && request.Context().Err() == nil && t.Context().Err() == nil {
				time.Sleep(50 * time.Millisecond)
			}
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		if assert.Len(t, message.Alerts, 1) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.notifications = append(r.notifications, Notification{message.Alerts[0], message, request.Header.Get("Idempotency-Key"), time.Now()})
		}
	}))
	t.Cleanup(server.Close)
	r.URL = server.URL + "/secret"
	return r
}

// List returns the notifications so far, in the order of their arrival.
func (r *Receiver) List() []Notification {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.notifications)
}
