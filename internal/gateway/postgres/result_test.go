package postgres

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryresult"
	"github.com/zorvane/zorvane/internal/query/value"
)

// columnBackend returns one column, whose cells the first parameter selects.
type columnBackend struct {
	echoBackend
	cellsByParameter map[string][]value.Value
}

func (b columnBackend) Query(_ context.Context, _ string, request plan.Request) (*queryresult.Result, func(), error) {
	rows, parameter := []byte("["), cmp.Or(request.Parameters[0], new(""))
	for _, cell := range b.cellsByParameter[*parameter] {
		rows = append(cell.AppendEncoded(append(rows, '[')), "],"...)
	}
	rows[len(rows)-1] = ']'
	return &queryresult.Result{Columns: []string{"n"}, Rows: rows}, func() {}, nil
}

// connectToColumns returns a connection that has prepared the statement "column".
func connectToColumns(t *testing.T, cellsByParameter map[string][]value.Value) *pgconn.PgConn {
	connection, err := pgconn.ConnectConfig(t.Context(), startServer(t, columnBackend{cellsByParameter: cellsByParameter}, nil))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Conn().Close() })
	connection.Frontend().Send(&pgproto3.Parse{Name: "column", Query: "SELECT $1"})
	_, failure := exchangeMessages(t, connection)
	require.Nil(t, failure)
	return connection
}

// exchangeMessages sends messages and a Sync, and returns the first cell of each row of the reply.
func exchangeMessages(t *testing.T, connection *pgconn.PgConn, messages ...pgproto3.FrontendMessage) (cells []string, failure *pgconn.PgError) {
	for _, message := range append(messages, &pgproto3.Sync{}) {
		connection.Frontend().Send(message)
	}
	require.NoError(t, connection.Frontend().Flush())
	for {
		received, err := connection.ReceiveMessage(t.Context())
		require.NoError(t, err)
		switch message := received.(type) {
		case *pgproto3.DataRow:
			cells = append(cells, string(message.Values[0]))
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			return cells, failure
		}
	}
}

func newColumnBind(parameter string) *pgproto3.Bind {
	return &pgproto3.Bind{PreparedStatement: "column", Parameters: [][]byte{[]byte(parameter)}}
}

func TestUndescribedPortalKeepsTheLastDescribedTypesOrFails(t *testing.T) {
	t.Parallel()
	cellsByParameter := map[string][]value.Value{"120": {value.NewInt(120)}, "12.5": {value.NewFloat(12.5)}, "timeouts": {value.NewString("timeouts")}, "": {{}}}
	connection := connectToColumns(t, cellsByParameter)
	for _, described := range []string{"120", "12.5", "timeouts"} {
		cells, _ := exchangeMessages(t, connection, newColumnBind(described), &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
		require.Equal(t, []string{described}, cells)
		for parameter := range cellsByParameter {
			cells, failure := exchangeMessages(t, connection, newColumnBind(parameter), &pgproto3.Execute{})
			if parameter == described || parameter == "" {
				require.Equal(t, []string{parameter}, cells)
				continue
			}
			require.Empty(t, cells, "after the description of %s", described)
			require.Equal(t, []string{"0A000", "RevalidateCachedQuery"}, []string{failure.Code, failure.Routine})
		}
	}
}

func TestCellsInTextFormat(t *testing.T) {
	t.Parallel()
	cellsByFirstText := map[string][]value.Value{
		"1970-01-01 00:00:01+00":     {value.NewTime(1e9)},
		"1970-01-01 00:00:00.085+00": {value.NewTime(85e6), value.NewString("mixed")},
		"9007199254740993":           {value.NewInt(1<<53 + 1), value.NewFloat(0.5)},
	}
	connection := connectToColumns(t, cellsByFirstText)
	for expected := range cellsByFirstText {
		result := connection.ExecPrepared(t.Context(), "column", [][]byte{[]byte(expected)}, nil, []int16{pgtype.TextFormatCode}).Read()
		require.NoError(t, result.Err)
		assert.Equal(t, expected, string(result.Rows[0][0]))
	}
}

func TestDiscardAllClosesPreparedStatements(t *testing.T) {
	t.Parallel()
	connection := connectToColumns(t, nil)
	for _, target := range []string{"TEMP", "ALL"} {
		require.NoError(t, connection.Exec(t.Context(), "DISCARD "+target).Close())
		_, failure := exchangeMessages(t, connection, newColumnBind(""))
		require.Equal(t, target == "ALL", failure != nil, target)
	}
}

func TestTimeZoneWithAnOffsetFromUTCIsRefused(t *testing.T) {
	t.Parallel()
	connection := connectToColumns(t, nil)
	for zone, isAccepted := range map[string]bool{
		"utc": true, "'Etc/UTC'": true, "'posix/UTC'": true, "'posix/Asia/Tokyo'": false, "'UTC+00:00'": true, "'UTC+3'": false, "'UTC-00:30'": false,
		"E'UTC'": true, "'UTC +0'": true, "'UTC +3'": false, "'UTC 3'": false, "'UTC+0.5'": false, "'Asia/Tokyo' -- not UTC": false, "'UTC0CEST'": false,
		"INTERVAL '+00:00' HOUR TO MINUTE": true, "INTERVAL '00:00'": true, "INTERVAL '+00:30' HOUR TO MINUTE": false, "INTERVAL '-08:00' HOUR TO MINUTE": false,
	} {
		for _, command := range []string{"SET TIME ZONE ", "SET SESSION TIME ZONE ", "SET LOCAL timezone TO ", `SET "TimeZone" = `} {
			assert.Equal(t, isAccepted, connection.Exec(t.Context(), command+zone).Close() == nil, command+zone)
		}
	}
	assert.NoError(t, connection.Exec(t.Context(), "SET application_name = 'time zone report'").Close())
}

// requestBackend returns no rows, and columns that are named by the statement and by the time type of its first parameter.
type requestBackend struct{ echoBackend }

func (requestBackend) Query(_ context.Context, _ string, request plan.Request) (*queryresult.Result, func(), error) {
	return &queryresult.Result{Columns: []string{request.SQL, request.ParameterTypes[1]}, Rows: []byte("[]")}, func() {}, nil
}

func TestStatementAndDeclaredTypesReachTheBackend(t *testing.T) {
	t.Parallel()
	connection, err := pgconn.ConnectConfig(t.Context(), startServer(t, requestBackend{}, nil))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Conn().Close() })
	const sql = `SELECT $1 FROM logs WHERE query = 'SELECT a AS "table" FROM information_schema.tables t'`
	for oid, typeName := range map[uint32]string{
		pgtype.TimestamptzOID: "timestamptz", pgtype.TimestampOID: "timestamp", pgtype.DateOID: "date", pgtype.TextArrayOID: "", pgtype.ByteaOID: "",
	} {
		reader := connection.ExecParams(t.Context(), sql, [][]byte{[]byte("2027-01-05")}, []uint32{oid}, nil, nil)
		var names []string
		for _, field := range reader.FieldDescriptions() {
			names = append(names, field.Name)
		}
		if _, err := reader.Close(); typeName == "" {
			assert.ErrorContains(t, err, "not supported", oid)
		} else {
			assert.Equal(t, []string{sql, typeName}, names)
		}
	}
}

// countingBackend returns two strings, or a time as the sample for a description. It counts the results that are not released.
type countingBackend struct {
	echoBackend
	chargedCount *atomic.Int32
}

func (b countingBackend) Query(ctx context.Context, key string, request plan.Request) (*queryresult.Result, func(), error) {
	b.chargedCount.Add(1)
	cells := []value.Value{value.NewString("1"), value.NewString("2")}
	if request.DescribesColumns {
		cells, request.Parameters = []value.Value{value.NewTime(0)}, []*string{new("")}
	}
	result, _, err := columnBackend{cellsByParameter: map[string][]value.Value{"": cells}}.Query(ctx, key, request)
	return result, func() { b.chargedCount.Add(-1) }, err
}

func TestResultInTransactionIsReleasedOnceDeliveredOrFailed(t *testing.T) {
	t.Parallel()
	var chargedCount atomic.Int32
	connection, err := pgconn.ConnectConfig(t.Context(), startServer(t, countingBackend{chargedCount: &chargedCount}, nil))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Conn().Close() })
	require.NoError(t, connection.Exec(t.Context(), "BEGIN").Close())
	cells, _ := exchangeMessages(t, connection, &pgproto3.Parse{Name: "column", Query: "SELECT $1"}, newColumnBind(""), &pgproto3.Execute{MaxRows: 1})
	require.Equal(t, []string{"1"}, cells)
	require.EqualValues(t, 1, chargedCount.Load())
	for _, expected := range [][]string{{"2"}, nil} {
		cells, failure := exchangeMessages(t, connection, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
		require.Nil(t, failure)
		require.Equal(t, expected, cells)
		require.Zero(t, chargedCount.Load())
	}

	_, failure := exchangeMessages(t, connection,
		&pgproto3.Parse{Name: "column", Query: "SELECT $1 AS other"}, &pgproto3.Describe{ObjectType: 'S', Name: "column"}, newColumnBind(""), &pgproto3.Execute{})
	require.ErrorContains(t, failure, "unlike its description")
	require.Zero(t, chargedCount.Load())
	require.NoError(t, connection.Exec(t.Context(), "COMMIT").Close())
	require.Zero(t, chargedCount.Load())
}

func TestUnknownFormatCodeIsRefused(t *testing.T) {
	t.Parallel()
	connection := connectToColumns(t, map[string][]value.Value{"1": {value.NewInt(1)}})
	bind := newColumnBind("1")
	bind.ResultFormatCodes = []int16{2}
	_, failure := exchangeMessages(t, connection, bind, &pgproto3.Execute{})
	require.ErrorContains(t, failure, "unknown format code 2")
}

func TestNonFiniteFloatIsNull(t *testing.T) {
	t.Parallel()
	cells := []value.Value{value.NewFloat(math.Inf(1)), value.NewFloat(math.Inf(-1)), value.NewFloat(math.NaN()), value.NewFloat(0.5)}
	connection := connectToColumns(t, map[string][]value.Value{"floats": cells, "mixed": append(cells, value.NewString("text"))})
	for _, parameter := range []string{"floats", "mixed"} {
		for _, format := range []int16{pgtype.TextFormatCode, pgtype.BinaryFormatCode} {
			result := connection.ExecPrepared(t.Context(), "column", [][]byte{[]byte(parameter)}, nil, []int16{format}).Read()
			require.NoError(t, result.Err)
			assert.Equal(t, [][][]byte{{nil}, {nil}, {nil}}, result.Rows[:3], "%s in format %d", parameter, format)
			assert.NotNil(t, result.Rows[3][0])
		}
	}
}

func TestDescribedStatementHasTheTypesOfItsLastPortal(t *testing.T) {
	t.Parallel()
	connection := connectToColumns(t, map[string][]value.Value{"120": {value.NewInt(120)}, "12.5": {value.NewFloat(12.5)}, "": {{}}})
	describeColumn := func() uint32 {
		description, err := connection.Prepare(t.Context(), "column", "SELECT $1", nil)
		require.NoError(t, err)
		return description.Fields[0].DataTypeOID
	}
	_, failure := exchangeMessages(t, connection, newColumnBind("120"), &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{})
	require.Nil(t, failure)
	require.EqualValues(t, pgtype.Int8OID, describeColumn())
	_, failure = exchangeMessages(t, connection, newColumnBind("12.5"), &pgproto3.Execute{})
	require.Equal(t, "RevalidateCachedQuery", failure.Routine)
	require.EqualValues(t, pgtype.Float8OID, describeColumn())
	cells, _ := exchangeMessages(t, connection, newColumnBind("12.5"), &pgproto3.Execute{})
	require.Equal(t, []string{"12.5"}, cells)
}

func TestParameterIsDescribedByItsCast(t *testing.T) {
	t.Parallel()
	const sql = "SELECT $1::INT, CAST($2 AS DOUBLE PRECISION), $3::TIMESTAMP, $4::INT, $4, $5::TEXT, $6::INT LIMIT $7"
	connection := connectToColumns(t, map[string][]value.Value{"": {{}}})
	description, err := connection.Prepare(t.Context(), "", sql, []uint32{5: pgtype.VarcharOID})
	require.NoError(t, err)
	assert.Equal(t, []uint32{pgtype.Int8OID, pgtype.Float8OID, pgtype.TimestamptzOID, untypedOID, untypedOID, pgtype.VarcharOID, pgtype.Int8OID}, description.ParamOIDs)
}
