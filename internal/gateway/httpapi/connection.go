package httpapi

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// sharingMemory is the number of refusals for which a connection is remembered to serve tenants that are not refused.
const sharingMemory = 16

// Connection is the state of a client connection that outlasts its requests. It is safe for concurrent use.
type Connection struct {
	// socket is the layer below any TLS.
	socket net.Conn

	mutex        sync.Mutex // Guards the fields below.
	lastTenantID string
	// remainingCount counts down the refusals since the last accepted request.
	remainingCount int
}

type connectionKey struct{}

// WithConnection returns the context for the requests of a connection. socket is the layer below any TLS.
func WithConnection(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, &Connection{socket: socket})
}

// GetConnection returns the connection of r, or a new state if r did not come from a listener.
func GetConnection(r *http.Request) *Connection {
	if connection, exists := r.Context().Value(connectionKey{}).(*Connection); exists {
		return connection
	}
	return new(Connection)
}

// IsNew reports whether no request has been recorded.
func (c *Connection) IsNew() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastTenantID == ""
}

// RecordAcceptance notes an accepted request.
func (c *Connection) RecordAcceptance(tenantID string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastTenantID, c.remainingCount = tenantID, sharingMemory
}

// RecordRefusal notes a refused request, and reports whether other tenants need the connection, as in the pool of a proxy: the
// previous request was another tenant's, and a recent one was accepted. So a tenant that repeats a request ends that itself.
func (c *Connection) RecordRefusal(tenantID string) (isShared bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isShared = c.lastTenantID != tenantID && c.remainingCount > 0
	c.lastTenantID, c.remainingCount = tenantID, max(c.remainingCount-1, 0)
	return isShared
}
