package queryapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/platform/rpc"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/tenant"
)

// filterQuery is a statement generated around an [api.EventFilter].
type filterQuery struct {
	*queryclient.Request
	// whereOffset and whereLength locate the client's predicate in the statement, in characters.
	whereOffset, whereLength int
}

// newFilterQuery returns the statement "prefix TABLE WHERE filter suffix".
func newFilterQuery(caller auth.Caller, prefix string, filter api.EventFilter, suffix string, options api.ReadOptions) (*filterQuery, error) {
	table, err := findQueriedTable(caller, cmp.Or(filter.Table, tenant.Logs.String()))
	if err != nil {
		return nil, err
	}
	if mistake, isInvalid := errors.AsType[*sql.Error](sql.CheckParentheses(filter.Where)); isInvalid {
		failure := apierror.New(apierror.Invalid, "invalid_sql", "%s", mistake.Message)
		failure.Position = utf8.RuneCountInString(filter.Where[:mistake.Offset]) + 1
		return nil, failure
	}
	statement := fmt.Sprintf("%s %s WHERE (", prefix, table.FormatSQL())
	query := &filterQuery{whereOffset: utf8.RuneCountInString(statement), whereLength: utf8.RuneCountInString(filter.Where)}
	if strings.TrimSpace(filter.Where) == "" {
		filter.Where = "true"
	}
	// The newline ends a comment at the end of the predicate.
	statement += filter.Where + "\n)"
	if strings.TrimSpace(filter.Search) != "" {
		statement += " AND search(" + quoteSQL(filter.Search, `'`) + ")"
	}
	query.Request, err = newQueryRequest(caller, statement+" "+suffix, filter.TimeRange, options)
	return query, err
}

// quoteSQL returns text as a string literal or an identifier, depending on quote.
func quoteSQL(text, quote string) string {
	return quote + strings.ReplaceAll(text, quote, quote+quote) + quote
}

// runFilterQuery returns the query's rows, which have columnCount values each.
func (q *API) runFilterQuery(ctx context.Context, query *filterQuery, columnCount int, memory *replyMemory) ([][]json.RawMessage, *queryclient.Response, error) {
	response, err := q.sendFilterQuery(ctx, query, memory)
	if err != nil {
		return nil, nil, err
	}
	rows, err := splitRows(response, columnCount)
	return rows, response, err
}

// sendFilterQuery makes the position of an SQL error relative to the client's predicate.
func (q *API) sendFilterQuery(ctx context.Context, query *filterQuery, memory *replyMemory) (*queryclient.Response, error) {
	response, err := q.runQuery(ctx, query.Request, memory)
	if err != nil {
		relocated := *apierror.From(err)
		if relocated.Position == 0 {
			return nil, err
		}
		if relocated.Position -= query.whereOffset; query.whereLength == 0 || relocated.Position < 0 || relocated.Position > query.whereLength+2 {
			relocated.Position = 0
		}
		if index := strings.LastIndex(relocated.Message, ", at position "); index >= 0 {
			relocated.Message = relocated.Message[:index] // It refers to the generated statement.
		}
		return nil, &relocated
	}
	return response, nil
}

// splitRows returns the rows of a generated query, which have columnCount values each.
func splitRows(response *queryclient.Response, columnCount int) ([][]json.RawMessage, error) {
	if actual := len(response.Result.Columns); actual != columnCount {
		return nil, fmt.Errorf("generated query returned %d columns, expected %d", actual, columnCount)
	}
	cells := splitCells(response.Result.Rows)
	if expected := response.Result.RowCount * columnCount; len(cells) != expected {
		return nil, fmt.Errorf("generated query returned %d values, expected %d", len(cells), expected)
	}
	return slices.Collect(slices.Chunk(cells, columnCount)), nil
}

// splitCells returns the elements of a JSON array of arrays that the engine rendered. They alias rows.
// Package json would validate and copy them, which costs several times as much as rendering.
func splitCells(rows []byte) (cells []json.RawMessage) {
	const cellDepth = 2
	depth, start := 0, 0
	for index := 0; index < len(rows); index++ {
		switch character := rows[index]; character {
		case '"':
			for index++; index < len(rows) && rows[index] != '"'; index++ {
				if rows[index] == '\\' {
					index++
				}
			}
		case '[', '{':
			if depth++; depth == cellDepth {
				start = index + 1
			}
		case ',', ']', '}':
			if depth == cellDepth {
				cells, start = append(cells, rows[start:index:index]), index+1
			}
			if character != ',' {
				depth--
			}
		}
	}
	return cells
}

// listEvents runs a SELECT * query.
func (q *API) listEvents(ctx context.Context, query *filterQuery, memory *replyMemory) ([]api.Event, *queryclient.Response, error) {
	response, err := q.sendFilterQuery(ctx, query, memory)
	if err != nil {
		return nil, nil, err
	}
	var events []api.Event
	err = q.runInSlot(ctx, memory.owner, func() error {
		rows, err := splitRows(response, 2)
		events = make([]api.Event, len(rows))
		for i, row := range rows {
			if err := events[i].Time.UnmarshalJSON(row[0]); err != nil {
				return fmt.Errorf("decode _time of generated query: %w", err)
			}
			events[i].Fields = row[1]
		}
		return err
	})
	return events, response, err
}

// truncateOnOverflow calls runQuery, which runs query. If the result has too many rows, it limits query to the first ones by sortKey,
// calls runQuery again, and returns a warning that names them as rowDescription.
func truncateOnOverflow(query *filterQuery, sortKey, rowDescription string, runQuery func() error) (warnings []string, err error) {
	if err := runQuery(); !apierror.HasCode(err, rpc.CodeResultTooLarge) {
		return nil, err
	}
	query.Query.SQL += fmt.Sprintf(" ORDER BY %s LIMIT %d", sortKey, plan.MaxResultRows)
	return []string{fmt.Sprintf("the reply has only the %d %s", plan.MaxResultRows, rowDescription)}, runQuery()
}

// pageShrinkFactor divides the row count of a page for which isPageTooLarge.
const pageShrinkFactor = 8

// isPageTooLarge reports whether a query that failed with err may succeed with a smaller LIMIT.
func isPageTooLarge(err error) bool {
	return apierror.HasCode(err, queryclient.CodeMemoryLimit) || apierror.HasCode(err, rpc.CodeResultTooLarge)
}

// resolveLimit returns limit, or defaultLimit if it is zero.
func resolveLimit(limit, defaultLimit, maxLimit int) (int, error) {
	if limit < 0 || limit > maxLimit {
		return 0, apierror.New(apierror.Invalid, codeInvalidQueryRequest, "limit is %d: expected a value from 1 to %d", limit, maxLimit)
	}
	return cmp.Or(limit, defaultLimit), nil
}
