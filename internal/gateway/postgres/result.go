package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

const (
	// untypedOID is the pseudo-type cstring. Drivers exchange it as text, and Go's convert that from and to the caller's type.
	untypedOID = 2275
	flushBytes = 64 << 10
	// timestampLayout is the output of PostgreSQL in UTC. pgtype writes the offset as "Z", which JDBC does not parse.
	timestampLayout = "2006-01-02 15:04:05.999999-07"
)

var oidsByKind = map[value.Kind]uint32{
	value.Bool: pgtype.BoolOID, value.Int: pgtype.Int8OID, value.Float: pgtype.Float8OID, value.String: pgtype.TextOID, value.Array: pgtype.JSONOID,
	value.Time: pgtype.TimestamptzOID, value.Date: pgtype.DateOID, value.Interval: pgtype.IntervalOID,
}

// result is the outcome of a command.
type result struct {
	// tag is the name of a command without columns. It is empty for the empty command.
	tag     string
	columns []string
	// cells yields the values row by row.
	cells   iter.Seq[value.Value]
	release func()
}

func newQueryResult(rendered *queryresult.Result, release func()) *result {
	cells := func(yield func(value.Value) bool) {
		for cell := range value.DecodeRows(rendered.Rows, len(rendered.Columns)) {
			// A non-finite result is NULL, as in JSON.
			if cell.Kind == value.Float && (math.IsInf(cell.Float(), 0) || math.IsNaN(cell.Float())) {
				cell = value.Value{}
			}
			if !yield(cell) {
				return
			}
		}
	}
	return &result{columns: rendered.Columns, cells: cells, release: release}
}

// inferTypes returns, for each column, the type that holds all of its values, or fallback if those are NULL.
func (r *result) inferTypes(fallback uint32) []uint32 {
	kinds, index := make([]value.Kind, len(r.columns)), 0
	hasWideInteger := make([]bool, len(kinds))
	for cell := range r.cells {
		if cell.Kind == value.Int && value.Compare(cell, value.NewFloat(cell.Float())) != 0 {
			hasWideInteger[index%len(kinds)] = true
		}
		if kind := &kinds[index%len(kinds)]; *kind == value.Null || cell.Kind == value.Null || kind.Class() == value.Int && cell.Kind.Class() == value.Int {
			*kind = max(*kind, cell.Kind)
		} else if *kind != cell.Kind {
			*kind = value.String
		}
		index++
	}
	oids := make([]uint32, len(kinds))
	for index, kind := range kinds {
		if kind == value.Float && hasWideInteger[index] {
			kind = value.String // A float8 would round the integer.
		}
		oids[index] = cmp.Or(oidsByKind[kind], fallback)
	}
	return oids
}

// hasTypes reports whether each column has the type in oids, or only NULLs.
func (r *result) hasTypes(oids []uint32) bool {
	return slices.EqualFunc(r.inferTypes(untypedOID), oids, func(actual, expected uint32) bool { return actual == expected || actual == untypedOID })
}

func describeFields(names []string, oids []uint32, formats []int16) (fields []pgproto3.FieldDescription) {
	for index, name := range names {
		fields = append(fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: oids[index], DataTypeSize: -1, TypeModifier: -1, Format: getFormat(formats, index)})
	}
	return fields
}

func (c *session) sendDescription(fields []pgproto3.FieldDescription) {
	if len(fields) == 0 {
		c.wire.Send(&pgproto3.NoData{})
	} else {
		c.wire.Send(&pgproto3.RowDescription{Fields: fields})
	}
}

func (c *session) runPortal(ctx context.Context, p *portal) (err error) {
	request := plan.Request{Parameters: p.parameters}
	request.SetParameterTypes(p.statement.listParameterTypes())
	if p.result, err = c.runCommand(ctx, p.statement.Command, request); err != nil {
		return err
	}
	oids := p.statement.describedOIDs
	if oids == nil {
		oids = p.result.inferTypes(pgtype.TextOID)
	}
	p.fields = describeFields(p.result.columns, oids, p.formats)
	p.pullCell, p.stop = iter.Pull(p.result.cells)
	return nil
}

// sendRows sends the portal's next rows: at most maxRowCount, unless that is 0.
func (c *session) sendRows(p *portal, maxRowCount uint32) error {
	if len(p.fields) == 0 && p.result.tag == "" {
		c.wire.Send(&pgproto3.EmptyQueryResponse{})
		return nil
	} else if len(p.fields) == 0 {
		c.wire.Send(&pgproto3.CommandComplete{CommandTag: []byte(p.result.tag)})
		return nil
	}
	row, buffer := &pgproto3.DataRow{Values: make([][]byte, len(p.fields))}, make([]byte, 0, 1<<10)
	for rowCount := uint32(0); rowCount < maxRowCount || maxRowCount == 0; rowCount++ {
		for index := range p.fields {
			cell, exists := p.pullCell()
			if !exists {
				p.releaseRows()
				c.wire.Send(&pgproto3.CommandComplete{CommandTag: fmt.Append(nil, "SELECT ", rowCount)})
				return c.flush()
			} else if row.Values[index] = nil; cell.Kind == value.Null {
				continue
			}
			extended, err := c.appendCell(buffer, &p.fields[index], cell)
			if err != nil {
				return apierror.New(apierror.Invalid, "invalid_type", "column %q has a value of kind %s, unlike its description; cast it", p.fields[index].Name, cell.Kind)
			}
			row.Values[index], buffer = extended[len(buffer):], extended
		}
		if c.wire.Send(row); len(buffer) > flushBytes || rowCount%1024 == 1023 {
			if err := c.flush(); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	c.wire.Send(&pgproto3.PortalSuspended{})
	return nil
}

func (c *session) appendCell(buffer []byte, field *pgproto3.FieldDescription, cell value.Value) ([]byte, error) {
	var native any
	switch oid := field.DataTypeOID; {
	case (oid == untypedOID || oid == pgtype.TextOID) && cell.Kind == value.Time,
		oid == pgtype.TimestamptzOID && field.Format == pgtype.TextFormatCode && cell.Kind.Class() == value.Time:
		return cell.Time().UTC().AppendFormat(buffer, timestampLayout), nil
	case oid == untypedOID && cell.Kind == value.Float:
		return append(buffer, cell.Normalize().String()...), nil
	case oid == untypedOID || oid == pgtype.TextOID || oid == pgtype.JSONOID:
		// Clients in C would end the text at a NUL.
		return append(buffer, strings.ReplaceAll(cell.String(), "\x00", "\ufffd")...), nil
	case cell.Kind == value.Bool:
		native = cell.IsTrue()
	case oid == pgtype.Float8OID && cell.Kind.Class() != value.Int:
		return nil, errors.ErrUnsupported
	case oid == pgtype.Float8OID:
		native = cell.Float()
	case cell.Kind == value.Int:
		native = cell.Bits
	case cell.Kind == value.Interval:
		native = pgtype.Interval{Months: cell.Months, Days: int32(cell.Bits / value.Day), Microseconds: cell.Bits % value.Day / 1e3, Valid: true}
	case cell.Kind.Class() == value.Time:
		native = cell.Time()
	default:
		return nil, errors.ErrUnsupported
	}
	return c.types.Encode(field.DataTypeOID, field.Format, native, buffer)
}
