package queryapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/gateway/auth"
	"github.com/zorvane/zorvane/internal/gateway/httpapi"
	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	defaultFieldValueLimit = 10
	maxFieldValueLimit     = 1000
)

func (q *API) handleFields(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.FieldsRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	query, err := newFilterQuery(caller, "DESCRIBE", body.EventFilter, "", body.ReadOptions)
	if err != nil {
		return err
	}
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	var rows [][]json.RawMessage
	var response *queryclient.Response
	warnings, err := truncateOnOverflow(query, "3 DESC, 1, 2", "most frequent fields", func() (err error) {
		rows, response, err = q.runFilterQuery(r.Context(), query, 3, memory)
		return err
	})
	if err != nil {
		return err
	}
	fields := make([]api.Field, len(rows))
	for i, row := range rows {
		field := &fields[i]
		if err := errors.Join(json.Unmarshal(row[0], &field.Name), json.Unmarshal(row[1], &field.Kind), json.Unmarshal(row[2], &field.Count)); err != nil {
			return fmt.Errorf("decode row of DESCRIBE: %w", err)
		}
	}
	return writeChargedJSON(w, api.FieldsResponse{Fields: fields, Warnings: warnings, Stats: summarizeQueries(start, response)})
}

func (q *API) handleFieldValues(w http.ResponseWriter, r *http.Request, caller auth.Caller) error {
	start := time.Now()
	var body api.FieldValuesRequest
	if err := httpapi.ReadJSON(r, &body); err != nil {
		return err
	}
	if body.Field == "" {
		return apierror.New(apierror.Invalid, codeInvalidQueryRequest, `the request has no "field"`)
	}
	limit, err := resolveLimit(body.Limit, defaultFieldValueLimit, maxFieldValueLimit)
	if err != nil {
		return err
	}
	field := quoteSQL(body.Field, `"`)
	query, err := newFilterQuery(caller, "SELECT "+field+", count(*) FROM", body.EventFilter,
		fmt.Sprintf("AND %s IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT %d", field, limit), body.ReadOptions)
	if err != nil {
		return err
	}
	memory := q.replyBudget.newMemory(caller.Tenant, reencodedFactor)
	defer memory.release()
	rows, response, err := q.runFilterQuery(r.Context(), query, 2, memory)
	if err != nil {
		return err
	}
	values := make([]api.FieldValue, len(rows))
	for i, row := range rows {
		values[i].Value = row[0]
		if err := json.Unmarshal(row[1], &values[i].Count); err != nil {
			return fmt.Errorf("decode count of field value: %w", err)
		}
	}
	return writeChargedJSON(w, api.FieldValuesResponse{Values: values, Stats: summarizeQueries(start, response)})
}
