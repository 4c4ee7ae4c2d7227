package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/tenant"
)

// digestModulus is a prime small enough that a sum over 10^11 events fits an int64.
const digestModulus = 67_108_859

// digest summarizes the events of one driver in one table. weightSum adds the square of each event's request number modulo
// digestModulus, so a lost request beside a duplicated one changes it.
type digest struct {
	Stored
	weightSum int64
}

// computeDigest returns the digest of a table that has every acknowledged request as often as it must, and nothing else.
func (t *Tenant) computeDigest(table tenant.Table) (sum digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.requests {
		if r := &t.requests[index]; r.Table == table {
			copyCount, _ := t.getCopyBoundsLocked(index)
			stored, residue := r.getStored(), r.Number%digestModulus
			sum.EventCount += copyCount * stored.EventCount
			sum.UserIDSum += copyCount * stored.UserIDSum
			sum.weightSum += copyCount * stored.EventCount * (residue * residue % digestModulus)
		}
	}
	return sum
}

// queryDigest returns the digest of this driver's stored events. All drivers send the same statement, so the result cache
// answers all but the first. A query by request would read every file once per driver.
func (d *Driver) queryDigest(ctx context.Context, t *Tenant, table tenant.Table) (digest, error) {
	response, err := d.query(ctx, d.admin, t, api.QueryRequest{SQL: fmt.Sprintf(
		"SELECT %[1]s - %[1]s %% %[2]d, count(*), sum(user_id), sum((%[1]s %% %[3]d) * (%[1]s %% %[3]d) %% %[3]d) FROM %[4]s WHERE %[1]s >= 0 GROUP BY 1",
		RequestField, requestNumbersPerDriver, digestModulus, table)})
	for _, row := range response.Rows {
		if parseInteger(row[0]) == d.getOwnNumbers().first {
			return digest{Stored{parseInteger(row[1]), parseInteger(row[2])}, parseInteger(row[3])}, nil
		}
	}
	return digest{}, err
}

// listMismatchedTenants returns the tenants whose digests are not confirmed. Each driver starts with tenants of its own.
func (d *Driver) listMismatchedTenants(ctx context.Context, tenants []*Tenant) (mismatched []*Tenant, err error) {
	var own, others []*Tenant
	for index, t := range tenants {
		if index%d.config.DriverCount == d.config.DriverIndex {
			own = append(own, t)
		} else {
			others = append(others, t)
		}
	}
	slices.Reverse(others)
	var mutex sync.Mutex
	err = forEachTenant(ctx, append(own, others...), d.config.CheckConcurrency, func(ctx context.Context, t *Tenant) error {
		if slices.ContainsFunc(Tables, func(table tenant.Table) bool {
			actual, err := d.queryDigest(ctx, t, table)
			return err != nil || actual != t.computeDigest(table)
		}) {
			mutex.Lock()
			defer mutex.Unlock()
			mismatched = append(mismatched, t)
		}
		return ctx.Err()
	})
	return mismatched, err
}
