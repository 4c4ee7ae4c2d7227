package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/client"
	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	// requestNumbersPerDriver separates the request numbers of drivers.
	requestNumbersPerDriver = 10_000_000_000
	adminConcurrency        = 64
	// creationConcurrency is high because the first key of a tenant waits for an upload of the change log.
	creationConcurrency = 1024
	// maxViolations applies to each kind, so that many wrong counts of panels cannot hide a lost request.
	maxViolations = 20
	// connectionsPerGateway keeps a driver within its file descriptors and ports. A request that finds all of them busy waits
	// for one, which counts in its latency.
	connectionsPerGateway = 4000
	// attemptTimeout moves a request on from a frozen gateway.
	attemptTimeout = 10 * time.Second
)

// Driver sends load to one cluster and records it.
type Driver struct {
	config       Config
	tenantPrefix string
	// admin retries by itself. The gateway clients make one attempt, so that each is recorded.
	admin       *client.Client
	gateways    []*client.Client
	gatewayURLs []string
	// inFlightCounts has the ingest attempts of each of gatewayURLs.
	inFlightCounts []atomic.Int64
	// monitor is nil unless config.Failover is set.
	monitor *client.Monitor
	// anyGateway tries each gateway once. It is nil without Config.Failover.
	anyGateway *client.Client

	requestCount, sourceCount atomic.Uint64
	// newestSnapshot is the highest snapshot of any finished query.
	newestSnapshot atomic.Int64
	// lastVerifiedNumber is the highest request number that verifyBeforeExpiry has checked.
	lastVerifiedNumber atomic.Int64
	// quorumLoss is nil, or the period whose requests meet a metastore without quorum.
	quorumLoss atomic.Pointer[period]
	// runningProbes is a set of *Request.
	runningProbes sync.Map

	mutex      sync.Mutex
	violations []string
	// violationCounts is by format string.
	violationCounts map[string]int
}

// NewDriver returns a driver that has sent nothing.
func NewDriver(config Config, target Target) *Driver {
	config.Seed = cmp.Or(config.Seed, rand.Uint64N(1e9)+1)
	config.CheckConcurrency = cmp.Or(config.CheckConcurrency, adminConcurrency)
	d := &Driver{
		config:          config,
		violationCounts: map[string]int{},
		gatewayURLs:     target.GatewayURLs,
		inFlightCounts:  make([]atomic.Int64, len(target.GatewayURLs)),
		tenantPrefix:    "bench-" + strconv.FormatInt(cmp.Or(config.StartAt, time.Now().UnixMilli()), 36) + "-",
		admin:           client.New(client.Config{URLs: target.GatewayURLs, Token: target.AdminToken}),
	}
	if config.Failover {
		d.monitor = client.NewMonitor(target.GatewayURLs, http.DefaultClient)
		d.anyGateway = client.New(client.Config{URLs: target.GatewayURLs, MaxAttempts: len(target.GatewayURLs), Monitor: d.monitor})
	}
	d.gateways = d.newGatewayClients(connectionsPerGateway)
	return d
}

// newGatewayClients returns a client of each gateway, with connections of its own.
func (d *Driver) newGatewayClients(maxConnections int) (clients []*client.Client) {
	for _, url := range d.gatewayURLs {
		clients = append(clients, client.New(client.Config{
			URLs: []string{url}, MaxAttempts: 1, IngestTimeout: attemptTimeout, Monitor: d.monitor,
			HTTPClient: newHTTPClient(maxConnections, d.config.HTTP2Connections),
		}))
	}
	return clients
}

// CreateTenants creates count tenants with limits, each with a key. group makes their IDs unique within the run.
func (d *Driver) CreateTenants(ctx context.Context, group string, count int, limits map[string]any) ([]*Tenant, error) {
	tenants := d.newTenants(group, count)
	if d.config.DriverCount > 1 && count > 1 {
		return tenants, d.createSharedTenants(ctx, group, tenants, limits)
	}
	return tenants, d.putTenants(ctx, tenants, limits)
}

func (d *Driver) newTenants(group string, count int) []*Tenant {
	tenants := make([]*Tenant, count)
	for index := range tenants {
		tenants[index] = &Tenant{ID: fmt.Sprint(d.tenantPrefix, group, index)}
	}
	return tenants
}

// addDefaultLimits returns limits together with those that the driver's flags give every tenant.
func (d *Driver) addDefaultLimits(limits map[string]any) map[string]any {
	merged := map[string]any{}
	for name, duration := range map[string]time.Duration{"query_timeout": d.config.QueryTimeout, "retention": d.config.Retention} {
		if duration != 0 {
			merged[name] = duration.String()
		}
	}
	maps.Copy(merged, limits)
	return merged
}

func (d *Driver) putTenants(ctx context.Context, tenants []*Tenant, limits map[string]any) error {
	limits = d.addDefaultLimits(limits)
	return forEachTenant(ctx, tenants, creationConcurrency, func(ctx context.Context, t *Tenant) error {
		if _, err := d.admin.PutTenant(ctx, t.ID, limits); err != nil {
			return err
		}
		key, err := d.admin.CreateKey(ctx, t.ID, tenant.ScopeIngest, tenant.ScopeQuery)
		t.Key = key.Secret
		return err
	})
}

func forEachTenant(ctx context.Context, tenants []*Tenant, concurrency int, visit func(context.Context, *Tenant) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, t := range tenants {
		group.Go(func() error {
			if err := visit(ctx, t); err != nil {
				return fmt.Errorf("tenant %s: %w", t.ID, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// query sends one query through c, and checks that its snapshot is not older than that of any query that finished before.
func (d *Driver) query(ctx context.Context, c *client.Client, t *Tenant, request api.QueryRequest) (api.QueryResponse, error) {
	minSnapshot := d.newestSnapshot.Load()
	response, err := c.WithToken(t.Key).Query(ctx, request)
	if err != nil || response.Stats.Stale {
		return response, err
	}
	snapshot := response.Stats.Snapshot
	if snapshot < minSnapshot {
		d.addViolation("tenant %s: snapshot %d follows snapshot %d", t.ID, snapshot, minSnapshot)
	}
	for newest := minSnapshot; snapshot > newest && !d.newestSnapshot.CompareAndSwap(newest, snapshot); {
		newest = d.newestSnapshot.Load()
	}
	return response, nil
}

// isStaleAllowed reports whether a query that is scheduled at that time may use a stale snapshot. That includes the promised
// freshness after the quorum's return, in which the events of the outage become visible.
func (d *Driver) isStaleAllowed(scheduled time.Time) bool {
	loss := d.quorumLoss.Load()
	return d.config.AllowStale || loss != nil && period{loss.start, loss.end.Add(promisedFreshness)}.containsTime(scheduled)
}

func (d *Driver) pickGateway() *client.Client {
	return cmp.Or(d.anyGateway, d.gateways[rand.IntN(len(d.gateways))])
}

// getOwnNumbers returns the request numbers of this driver.
func (d *Driver) getOwnNumbers() numberRange {
	first := int64(d.config.DriverIndex) * requestNumbersPerDriver
	return numberRange{first, first + requestNumbersPerDriver - 1}
}

func (d *Driver) addViolation(format string, arguments ...any) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.violationCounts[format]++; d.violationCounts[format] <= maxViolations {
		d.violations = append(d.violations, fmt.Sprintf(format, arguments...))
	}
}

// ListViolations returns the first wrong answers of each kind that the driver has seen.
func (d *Driver) ListViolations() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.violations)
}
