package postgres

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/value"
)

// An average is described as a float before its statement runs, and can turn out to be an interval or a time.
func TestOnlyNumbersAreSentAsFloats(t *testing.T) {
	c, field := &session{types: pgtype.NewMap()}, &pgproto3.FieldDescription{DataTypeOID: pgtype.Float8OID}
	for expected, cell := range map[string]value.Value{"3": value.NewInt(3), "0.5": value.NewFloat(0.5)} {
		text, err := c.appendCell(nil, field, cell)
		require.NoError(t, err)
		require.Equal(t, expected, string(text))
	}
	for _, cell := range []value.Value{{Kind: value.Interval, Bits: 3601e9}, value.NewTime(1e9), value.NewString("text")} {
		_, err := c.appendCell(nil, field, cell)
		require.Error(t, err, cell.Kind)
	}
}
