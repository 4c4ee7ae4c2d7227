package postgres

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// maxRetainedBytes bounds the statements and portals of a session, each of which counts entryBytes more than its text.
	maxRetainedBytes = 4 << 20
	entryBytes       = 2 << 10
	// maxRecentStatements bounds session.recentOIDs.
	maxRecentStatements = 256
)

// statement is a prepared statement.
type statement struct {
	sql.Command
	parameterOIDs []uint32
	// describedOIDs, if set, are the column types that the client was told before any execution. Results then keep to them.
	describedOIDs []uint32
	// portalOIDs are the column types of the last described portal. A driver may decode later results with them.
	portalOIDs []uint32
	byteCount  int
}

// portal is a statement with its parameters. It runs when it is first described or executed, because the data decides the types.
type portal struct {
	statement  *statement
	parameters []*string
	formats    []int16
	byteCount  int
	// areTypesKnown is set once the client is known to have the types of fields.
	areTypesKnown bool

	result   *result
	fields   []pgproto3.FieldDescription
	pullCell func() (value.Value, bool)
	stop     func()
}

func (p *portal) close() {
	if p.result != nil {
		p.stop()
		p.result.release()
	}
}

// releaseRows replaces a delivered result with an empty one, because a portal stays open until its transaction ends.
func (p *portal) releaseRows() {
	p.close()
	p.result = newLocalResult(nil)
	p.pullCell, p.stop = func() (value.Value, bool) { return value.Value{}, false }, func() {}
}

func (c *session) closePortal(name string) {
	if p := c.portals[name]; p != nil {
		p.close()
		c.retainedBytes -= p.byteCount
		delete(c.portals, name)
	}
}

func (c *session) closePortals() {
	for name := range c.portals {
		c.closePortal(name)
	}
}

func (c *session) closeStatement(name string) {
	if prepared := c.statements[name]; prepared != nil {
		c.retainedBytes -= prepared.byteCount
		delete(c.statements, name)
	}
}

func (c *session) retain(byteCount int) error {
	if c.retainedBytes+byteCount > maxRetainedBytes {
		return apierror.New(apierror.Throttled, "statement_limit", "the connection's prepared statements and portals exceed the limit of %d bytes", maxRetainedBytes)
	}
	c.retainedBytes += byteCount
	return nil
}

func lookUp[T any](objects map[string]*T, name string) (*T, error) {
	if objects[name] == nil {
		return nil, newProtocolError("the statement or portal %.60q does not exist", name)
	}
	return objects[name], nil
}

func (c *session) handleExtended(ctx context.Context, received pgproto3.FrontendMessage) error {
	switch message := received.(type) {
	case *pgproto3.Parse:
		return c.prepareStatement(message)
	case *pgproto3.Bind:
		return c.bindPortal(message)
	case *pgproto3.Describe:
		if message.ObjectType == 'S' {
			return c.describeStatement(ctx, message.Name)
		}
		return c.describePortal(ctx, message.Name)
	case *pgproto3.Execute:
		return c.executePortal(ctx, message)
	case *pgproto3.Close:
		if c.wire.Send(&pgproto3.CloseComplete{}); message.ObjectType == 'S' {
			c.closeStatement(message.Name)
		} else {
			c.closePortal(message.Name)
		}
		return nil
	}
	return newProtocolError("unsupported message %T", received)
}

func (c *session) prepareStatement(message *pgproto3.Parse) error {
	commands, err := splitScript(message.Query)
	if err != nil {
		return err
	} else if len(commands) > 1 {
		return newProtocolError("a prepared statement has %d commands; expected 1", len(commands))
	}
	prepared := &statement{Command: commands[0], parameterOIDs: make([]uint32, max(commands[0].ParameterCount, len(message.ParameterOIDs)))}
	copy(prepared.parameterOIDs, message.ParameterOIDs)
	prepared.byteCount = entryBytes + len(message.Name) + len(message.Query) + 4*len(prepared.parameterOIDs)
	c.closeStatement(message.Name)
	if err := c.retain(prepared.byteCount); err != nil {
		return err
	}
	c.statements[message.Name] = prepared
	c.wire.Send(&pgproto3.ParseComplete{})
	return nil
}

// getFormat returns the format of item index: formats has one element for each item, one for all, or none for text.
func getFormat(formats []int16, index int) int16 {
	if len(formats) == 0 {
		return pgtype.TextFormatCode
	}
	return formats[min(index, len(formats)-1)]
}

func (c *session) bindPortal(message *pgproto3.Bind) error {
	prepared, err := lookUp(c.statements, message.PreparedStatement)
	if err != nil {
		return err
	} else if len(message.Parameters) != len(prepared.parameterOIDs) {
		return newProtocolError("the statement got %d parameters; expected %d", len(message.Parameters), len(prepared.parameterOIDs))
	}
	for _, format := range slices.Concat(message.ParameterFormatCodes, message.ResultFormatCodes) {
		if format != pgtype.TextFormatCode && format != pgtype.BinaryFormatCode {
			return newProtocolError("unknown format code %d; expected 0 or 1", format)
		}
	}
	p := &portal{statement: prepared, formats: slices.Clone(message.ResultFormatCodes)}
	p.byteCount = prepared.byteCount + len(message.DestinationPortal) + 2*len(p.formats)
	// The text of a binary number can be 13,000 times its size, so decoding stops at the limit that retain enforces.
	for index := 0; index < len(message.Parameters) && p.byteCount <= maxRetainedBytes; index++ {
		text, err := c.decodeParameter(prepared.parameterOIDs[index], getFormat(message.ParameterFormatCodes, index), message.Parameters[index])
		if err != nil {
			return newProtocolError("parameter $%d: %v", index+1, err)
		}
		if p.parameters, p.byteCount = append(p.parameters, text), p.byteCount+32; text != nil {
			p.byteCount += len(*text)
		}
	}
	c.closePortal(message.DestinationPortal)
	if err := c.retain(p.byteCount); err != nil {
		return err
	}
	c.portals[message.DestinationPortal] = p
	c.wire.Send(&pgproto3.BindComplete{})
	return nil
}

func (c *session) describeStatement(ctx context.Context, name string) error {
	prepared, err := lookUp(c.statements, name)
	if err != nil {
		return err
	}
	sample, err := c.runCommand(ctx, prepared.Command, plan.Request{DescribesColumns: true, Parameters: make([]*string, len(prepared.parameterOIDs))})
	if err != nil {
		return err
	}
	defer sample.release()
	// JDBC describes a statement only after it has described four portals with its text, and its callers expect their types.
	oids := c.recentOIDs[hashText(prepared)]
	if prepared.portalOIDs, prepared.describedOIDs = oids, nil; oids == nil {
		oids = sample.inferTypes(untypedOID)
		prepared.describedOIDs = oids
	}
	prepared.resolveParameterTypes()
	c.wire.Send(&pgproto3.ParameterDescription{ParameterOIDs: prepared.parameterOIDs})
	c.sendDescription(describeFields(sample.columns, oids, nil))
	return nil
}

func hashText(s *statement) [sha256.Size]byte { return sha256.Sum256([]byte(s.Text)) }

// recordTypes returns the column types of p, and keeps them for the next description of a statement with its text.
func (c *session) recordTypes(p *portal) (oids []uint32) {
	for _, field := range p.fields {
		oids = append(oids, field.DataTypeOID)
	}
	if len(c.recentOIDs) == maxRecentStatements {
		clear(c.recentOIDs)
	}
	if p.statement.describedOIDs == nil {
		c.recentOIDs[hashText(p.statement)] = oids
	}
	return oids
}

func (c *session) describePortal(ctx context.Context, name string) error {
	p, err := c.findAndRunPortal(ctx, name)
	if err != nil {
		return err
	}
	p.areTypesKnown, p.statement.portalOIDs = true, c.recordTypes(p)
	c.sendDescription(p.fields)
	return nil
}

func (c *session) executePortal(ctx context.Context, message *pgproto3.Execute) error {
	p, err := c.findAndRunPortal(ctx, message.Portal)
	if err != nil {
		return err
	}
	if prepared := p.statement; !p.areTypesKnown && prepared.describedOIDs == nil && prepared.portalOIDs != nil && !p.result.hasTypes(prepared.portalOIDs) {
		c.recordTypes(p)
		c.closePortal(message.Portal)
		return errResultTypeChanged
	}
	p.areTypesKnown = true
	if err = c.sendRows(p, message.MaxRows); err != nil {
		c.closePortal(message.Portal)
	}
	return err
}

func (c *session) findAndRunPortal(ctx context.Context, name string) (*portal, error) {
	p, err := lookUp(c.portals, name)
	if err == nil && p.result == nil {
		err = c.runPortal(ctx, p)
	}
	return p, err
}
