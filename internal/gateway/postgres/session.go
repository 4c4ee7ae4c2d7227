package postgres

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
)

// writeTimeout bounds how long a client that does not read holds a result.
const writeTimeout = time.Minute

const codeResultTypeChanged = "result_type_changed"

var (
	errCancelled         = apierror.New(apierror.Invalid, "query_cancelled", "the statement was cancelled")
	errResultTypeChanged = apierror.New(apierror.Unsupported, codeResultTypeChanged, "the column types differ from their last description; prepare the statement again")
)

// session is one connection. Only cancelStatement is safe for concurrent use.
type session struct {
	backend    Backend
	key        string
	connection net.Conn
	reader     *bufio.Reader
	wire       *pgproto3.Backend
	types      *pgtype.Map
	cancel     atomic.Pointer[context.CancelFunc]

	statements map[string]*statement
	portals    map[string]*portal
	// recentOIDs has the column types of the last described portal, by the hash of its statement's text.
	recentOIDs map[[sha256.Size]byte][]uint32
	// retainedBytes is the size of statements and portals, without results.
	retainedBytes int
	// isInTransaction only keeps portals open. Each statement reads its own snapshot.
	isInTransaction bool
	// isSkipping is set from an error of the extended protocol until the next Sync.
	isSkipping bool
}

func newSession(backend Backend, connection net.Conn) *session {
	c := &session{backend: backend, types: pgtype.NewMap(), statements: map[string]*statement{}, portals: map[string]*portal{}, recentOIDs: map[[sha256.Size]byte][]uint32{}}
	c.attach(connection)
	return c
}

// attach discards buffered input, so that no plain text is taken as part of a TLS connection.
func (c *session) attach(connection net.Conn) {
	c.connection, c.reader = connection, bufio.NewReader(connection)
	c.wire = pgproto3.NewBackend(c.reader, connection)
}

func (c *session) flush() error {
	_ = c.connection.SetWriteDeadline(time.Now().Add(writeTimeout))
	err := c.wire.Flush()
	if err != nil {
		_ = c.connection.Close() // A message may be cut.
	}
	return err
}

// serveMessages returns why the session ends. Once ctx has ended, it waits for no further message.
func (c *session) serveMessages(ctx, queryCtx context.Context, idleTimeout time.Duration) error {
	for err := c.finishCycle(); ; {
		if err != nil {
			return err
		}
		_ = c.connection.SetReadDeadline(time.Now().Add(idleTimeout))
		stop := context.AfterFunc(ctx, func() { _ = c.connection.SetReadDeadline(time.Now()) })
		message, receiveErr := c.wire.Receive()
		if stop(); errors.Is(receiveErr, os.ErrDeadlineExceeded) {
			return apierror.New(apierror.Unavailable, "connection_closed", "the gateway is stopping, or the connection was idle for %v", idleTimeout)
		} else if receiveErr != nil {
			return newProtocolError("%v", receiveErr)
		}
		switch message := message.(type) {
		case *pgproto3.Terminate:
			return nil
		case *pgproto3.Flush:
			err = c.flush()
		case *pgproto3.Sync:
			err = c.finishCycle()
		case *pgproto3.Query:
			if err := c.runScript(queryCtx, message.String); err != nil {
				c.sendError("ERROR", err)
			}
			err = c.finishCycle()
		default:
			if c.isSkipping {
				continue
			}
			if err := c.handleExtended(queryCtx, message); err != nil {
				c.isSkipping = true
				c.sendError("ERROR", err)
			}
			err = c.flush()
		}
	}
}

func (c *session) finishCycle() error {
	status := byte('T')
	if c.isSkipping = false; !c.isInTransaction {
		status = 'I'
		c.closePortals()
	}
	c.wire.Send(&pgproto3.ReadyForQuery{TxStatus: status})
	return c.flush()
}

func splitScript(script string) ([]sql.Command, error) {
	commands, err := sql.SplitScript(script)
	if len(commands) == 0 {
		commands = []sql.Command{{}}
	}
	return commands, plan.ConvertError(script, err)
}

// runScript implements the simple protocol.
func (c *session) runScript(ctx context.Context, script string) error {
	commands, err := splitScript(script)
	for index := 0; index < len(commands) && err == nil; index++ {
		p := &portal{statement: &statement{Command: commands[index]}}
		if err = c.runPortal(ctx, p); err == nil {
			if len(p.fields) > 0 {
				c.sendDescription(p.fields)
			}
			err = c.sendRows(p, 0)
		}
		p.close()
	}
	return err
}

// runQuery stops the query if the client cancels it or disconnects.
func (c *session) runQuery(ctx context.Context, request plan.Request) (*result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.cancel.Store(&cancel)
	var watcher sync.WaitGroup
	_ = c.connection.SetReadDeadline(time.Time{})
	watcher.Go(func() {
		if _, err := c.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			cancel()
		}
	})
	request.EncodesValues = true
	rendered, release, err := c.backend.Query(ctx, c.key, request)
	_ = c.connection.SetReadDeadline(time.Now())
	if watcher.Wait(); err != nil && ctx.Err() != nil {
		return nil, errCancelled
	} else if err != nil {
		return nil, err
	}
	for _, warning := range rendered.Warnings {
		c.wire.Send(&pgproto3.NoticeResponse{Severity: "WARNING", Code: "01000", Message: warning})
	}
	return newQueryResult(rendered, release), nil
}

func (c *session) cancelStatement() {
	if cancel := c.cancel.Load(); cancel != nil {
		(*cancel)()
	}
}

func newProtocolError(format string, arguments ...any) error {
	return apierror.New(apierror.Invalid, "protocol_violation", format, arguments...)
}

// The SQLSTATE of an error is that of its code, or else that of its class.
var (
	statesByCode = map[string]string{
		"invalid_sql": "42601", "protocol_violation": "08P01", "query_cancelled": "57014", "query_timeout": "57014",
		"connection_limit": "53300", "connection_closed": "57P01",
	}
	statesByClass = map[apierror.Class]string{
		apierror.Invalid: "22000", apierror.Unsupported: "0A000", apierror.Unauthenticated: "28P01", apierror.Forbidden: "42501",
		apierror.Throttled: "53000", apierror.Unavailable: "58000",
	}
)

// routinesByCode has the names of PostgreSQL's functions by which drivers recognize an error that they can retry.
var routinesByCode = map[string]string{codeResultTypeChanged: "RevalidateCachedQuery"}

func (c *session) sendError(severity string, err error) {
	failure := apierror.From(err)
	c.wire.Send(&pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: cmp.Or(statesByCode[failure.Code], statesByClass[failure.Class], "XX000"),
		Message: failure.Message, Position: int32(failure.Position), Routine: routinesByCode[failure.Code],
	})
}
