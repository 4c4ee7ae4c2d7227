// Package postgres serves the query language over the PostgreSQL protocol. It holds no tenant state: every statement is authenticated
// and admitted by the Backend.
package postgres

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"runtime/debug"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/net/netutil"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	maxConnections       = 8192
	maxTenantConnections = 128
	startupTimeout       = 10 * time.Second
	maxPasswordBytes     = 1 << 10
	maxMessageBytes      = sql.MaxLength + 1<<10
)

// Backend runs statements.
type Backend interface {
	// Authenticate returns the ID of the tenant of an API key that may query.
	Authenticate(ctx context.Context, key string) (tenantID string, err error)
	// ListTables returns the tables that an API key may query.
	ListTables(ctx context.Context, key string) ([]tenant.Table, error)
	// Query returns a result that is charged to the tenant until release is called.
	Query(ctx context.Context, key string, request plan.Request) (result *queryresult.Result, release func(), err error)
}

// Server serves the connections of one listener.
type Server struct {
	Backend Backend
	// TLSConfig, if set, makes TLS mandatory.
	TLSConfig   *tls.Config
	IdleTimeout time.Duration

	// sessions maps a cancelKey to its *session.
	sessions sync.Map

	mutex            sync.Mutex // guards connectionCounts
	connectionCounts map[string]int
}

// cancelKey identifies a session in a request to cancel its statement.
type cancelKey struct {
	processID uint32
	secret    string
}

// Serve accepts connections until ctx ends. It then ends each after its current statement, or after drainTimeout.
func (s *Server) Serve(ctx context.Context, listener net.Listener, drainTimeout time.Duration) {
	s.connectionCounts, listener = map[string]int{}, netutil.LimitListener(listener, maxConnections)
	queryCtx, cancelQueries := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelQueries()
	context.AfterFunc(ctx, func() {
		_ = listener.Close()
		time.AfterFunc(drainTimeout, cancelQueries)
	})
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for delay := (retry.Backoff{}); ; {
		if connection, err := listener.Accept(); err == nil {
			delay = retry.Backoff{}
			sessions.Go(func() { s.serveConnection(ctx, queryCtx, connection) })
		} else if ctx.Err() != nil || !delay.Wait(ctx) {
			return
		}
	}
}

func (s *Server) serveConnection(ctx, queryCtx context.Context, connection net.Conn) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("PostgreSQL session panicked", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	defer connection.Close()
	defer context.AfterFunc(queryCtx, func() { _ = connection.Close() })()
	c := newSession(s.Backend, connection)
	defer func() { _ = c.connection.Close() }() // With TLS, this sends close_notify, which libpq requires after a cancel request.
	defer c.closePortals()
	if err := s.runSession(ctx, queryCtx, c); err != nil {
		c.sendError("FATAL", err)
		_ = c.flush()
	}
}

func (s *Server) runSession(ctx, queryCtx context.Context, c *session) error {
	_ = c.connection.SetDeadline(time.Now().Add(startupTimeout))
	if isSession, err := s.negotiate(c); !isSession {
		return err
	}
	tenantID, err := s.authenticate(queryCtx, c)
	if err != nil {
		return err
	}
	defer s.addConnections(tenantID, -1)
	if s.addConnections(tenantID, 1) > maxTenantConnections {
		return apierror.New(apierror.Throttled, "connection_limit", "tenant %q has the limit of %d connections to this gateway", tenantID, maxTenantConnections)
	}
	var random [8]byte
	_, _ = rand.Read(random[:])
	key := cancelKey{binary.BigEndian.Uint32(random[:]) >> 1, string(random[4:])}
	s.sessions.Store(key, c)
	defer s.sessions.Delete(key)
	c.wire.Send(&pgproto3.AuthenticationOk{})
	for name, setting := range settings {
		c.wire.Send(&pgproto3.ParameterStatus{Name: name, Value: setting})
	}
	c.wire.Send(&pgproto3.BackendKeyData{ProcessID: key.processID, SecretKey: []byte(key.secret)})
	c.wire.SetMaxBodyLen(maxMessageBytes)
	return c.serveMessages(ctx, queryCtx, s.IdleTimeout)
}

func (s *Server) addConnections(tenantID string, count int) (total int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total = s.connectionCounts[tenantID] + count
	if s.connectionCounts[tenantID] = total; total == 0 {
		delete(s.connectionCounts, tenantID)
	}
	return total
}

// negotiate handles the messages up to the startup message, or a request to cancel.
func (s *Server) negotiate(c *session) (isSession bool, err error) {
	for isEncrypted := false; err == nil; {
		var received pgproto3.FrontendMessage
		received, err = c.wire.ReceiveStartupMessage()
		switch message := received.(type) {
		case *pgproto3.StartupMessage:
			if s.TLSConfig != nil && !isEncrypted {
				return false, apierror.New(apierror.Unauthenticated, "tls_required", "the connection is not encrypted; set sslmode to require or verify-full")
			} else if err := checkStartupZone(message.Parameters); err != nil {
				return false, err
			} else if message.ProtocolVersion != pgproto3.ProtocolVersion30 {
				c.wire.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30})
			}
			return true, nil
		case *pgproto3.CancelRequest:
			if target, exists := s.sessions.Load(cancelKey{message.ProcessID, string(message.SecretKey)}); exists {
				target.(*session).cancelStatement()
			}
			return false, nil
		case *pgproto3.GSSEncRequest:
			_, err = c.connection.Write([]byte("N"))
		case *pgproto3.SSLRequest:
			if s.TLSConfig == nil || isEncrypted {
				_, err = c.connection.Write([]byte("N"))
			} else {
				_, err = c.connection.Write([]byte("S"))
				c.attach(tls.Server(c.connection, s.TLSConfig))
				isEncrypted = true
			}
		}
	}
	return false, err
}

// authenticate requests the password in clear text, because only the hash of a key is stored.
func (s *Server) authenticate(ctx context.Context, c *session) (tenantID string, err error) {
	c.wire.SetMaxBodyLen(maxPasswordBytes)
	c.wire.Send(&pgproto3.AuthenticationCleartextPassword{})
	if err := errors.Join(c.wire.SetAuthType(pgproto3.AuthTypeCleartextPassword), c.flush()); err != nil {
		return "", err
	}
	message, err := c.wire.Receive()
	if err != nil {
		return "", err
	}
	if password, isPassword := message.(*pgproto3.PasswordMessage); isPassword {
		c.key = password.Password
	}
	return s.Backend.Authenticate(ctx, c.key)
}
