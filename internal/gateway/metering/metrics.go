package metering

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zorvane/zorvane/internal/api"
)

// ExportedTenantCount is the number of tenants with series of their own, by rate and again by throttles.
const ExportedTenantCount = 20

var (
	tenantRateDescription = prometheus.NewDesc("zorvane_gateway_tenant_events_per_second",
		"Admitted events per second of the tenants with the highest rate on this gateway.", []string{"tenant"}, nil)
	tenantThrottlesDescription = prometheus.NewDesc("zorvane_gateway_tenant_throttles_total",
		"Replies with status 429 to the tenants with the most on this gateway.", []string{"tenant", "reason"}, nil)
)

// tenantCollector exports series for the top tenants only. The status endpoint has all of them.
type tenantCollector struct {
	meters *Table[Meter]
}

// Describe implements prometheus.Collector.
func (tenantCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- tenantRateDescription
	descriptions <- tenantThrottlesDescription
}

// Collect implements prometheus.Collector.
func (c tenantCollector) Collect(output chan<- prometheus.Metric) {
	type tenantUsage struct {
		api.Usage
		id            string
		throttleCount int64
	}
	var usages []tenantUsage
	isListed := map[string]bool{} // A deleted incarnation can outlast its tenant by a second.
	for ref, meter := range c.meters.List() {
		usage := tenantUsage{Usage: meter.GetUsage(), id: ref.ID}
		for _, count := range usage.Throttles {
			usage.throttleCount += count
		}
		if !isListed[usage.id] {
			usages, isListed[usage.id] = append(usages, usage), true
		}
	}
	topCount := min(len(usages), ExportedTenantCount)
	slices.SortFunc(usages, func(a, b tenantUsage) int { return cmp.Compare(b.EventsPerSecond, a.EventsPerSecond) })
	for _, usage := range usages[:topCount] {
		output <- prometheus.MustNewConstMetric(tenantRateDescription, prometheus.GaugeValue, usage.EventsPerSecond, usage.id)
	}
	slices.SortFunc(usages, func(a, b tenantUsage) int { return cmp.Compare(b.throttleCount, a.throttleCount) })
	for _, usage := range usages[:topCount] {
		for reason, count := range usage.Throttles {
			output <- prometheus.MustNewConstMetric(tenantThrottlesDescription, prometheus.CounterValue, float64(count), usage.id, reason)
		}
	}
}
