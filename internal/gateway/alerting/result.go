package alerting

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/tenant"
)

// maxTextBytes bounds a label or a value.
const maxTextBytes = 256

// row is one row of a result.
type row struct {
	fingerprint    string
	labels, values map[string]string
}

// result is the outcome of a rule's query over one window.
type result struct {
	// rows has the first row with each fingerprint.
	rows []row
	// mergedCount is the number of other rows that have values, which no instance reports.
	mergedCount int
	snapshot    int64
	warnings    []string
}

// queryWindow runs rule over the window that ends at end, on a snapshot of at least minSnapshot.
func (e *Evaluator) queryWindow(ctx context.Context, query QueryFunc, owner *tenant.Tenant, rule *Rule, end time.Time, minSnapshot int64) (*result, error) {
	reserve, release := e.openResultMemory(owner)
	defer release()
	response, err := query(ctx, &queryclient.Request{
		Tenant: *owner, AllowedTables: rule.KeyTables, Query: newQuery(&rule.AlertRule, end), MinSnapshot: minSnapshot, ReserveResponse: reserve,
		ChecksStoreOnTimeout: true,
	})
	if err != nil {
		return nil, err
	}
	decoded := &result{snapshot: response.Snapshot, warnings: response.Result.Warnings}
	if response.Result.RowCount == 0 {
		return decoded, nil
	}
	slot, err := e.cpuSlots.NewJob(owner.ID, owner.Limits.Weight).Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	decoded.rows, decoded.mergedCount = decodeRows(owner.ID, rule, response)
	return decoded, nil
}

func decodeRows(tenantID string, rule *Rule, response *queryclient.Response) (rows []row, mergedCount int) {
	fingerprints := map[string]bool{}
	for _, cells := range gjson.ParseBytes(response.Result.Rows).ForEach {
		decoded := row{labels: map[string]string{}, values: map[string]string{}}
		maps.Copy(decoded.labels, rule.Labels)
		for index, cell := range cells.Array() {
			// As in Prometheus, an empty label is the same as an absent one.
			if text := formatCell(cell); text != "" && slices.Contains(rule.MeasureColumns, index) {
				decoded.values[response.Result.Columns[index]] = text
			} else if text != "" {
				decoded.labels[response.Result.Columns[index]] = text
			}
		}
		if decoded.fingerprint = computeFingerprint(tenantID, rule.ID, decoded.labels); !fingerprints[decoded.fingerprint] {
			rows, fingerprints[decoded.fingerprint] = append(rows, decoded), true
		} else if len(rule.MeasureColumns) > 0 { // Without values, the rows are equal.
			mergedCount++
		}
	}
	return rows, mergedCount
}

// formatCell returns a copy of the cell's text. A long one is shortened, and ends with its hash, so that it stays distinct.
func formatCell(cell gjson.Result) string {
	text := cell.Raw
	if cell.Type == gjson.String || cell.Type == gjson.Null {
		text = cell.Str
	}
	if len(text) <= maxTextBytes {
		return strings.Clone(text)
	}
	suffix := fmt.Sprintf("... %016x", xxh3.HashString(text))
	return strings.ToValidUTF8(text[:maxTextBytes-len(suffix)], "") + suffix
}

func computeFingerprint(tenantID, ruleID string, labels map[string]string) string {
	data := fmt.Appendf(nil, "%s/%s", tenantID, ruleID)
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		data = fmt.Appendf(data, "/%d:%s%d:%s", len(name), name, len(labels[name]), labels[name])
	}
	return fmt.Sprintf("%016x", xxh3.Hash(data))
}
