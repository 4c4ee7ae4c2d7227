package quota

import (
	"math"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// Resource is one dimension of a quota.
type Resource int

// The resources that an ingest request consumes.
const (
	Events Resource = iota
	Bytes
	// EventIDs counts the events that take a claim of their own.
	EventIDs
	// PlacementBytes is a request's cost to a writer, in bytes of a typical body. It has no limit: only its rate is used.
	PlacementBytes
	resourceCount
)

// MinimumByteCharge is the least number of bytes charged for a request, which has a fixed cost whatever its size.
const MinimumByteCharge = 512

// unlimitedRate is above any real rate. It is finite, so that arithmetic on it gives no NaN.
const unlimitedRate = 1e15

// Amount holds one quantity per Resource.
type Amount [resourceCount]float64

// NewCost returns the charge for a request with eventCount events in byteCount decoded bytes.
func NewCost(eventCount, byteCount int) Amount {
	byteCharge := float64(max(byteCount, MinimumByteCharge))
	return Amount{Events: float64(eventCount), Bytes: byteCharge, PlacementBytes: byteCharge}
}

func (a Amount) add(b Amount) Amount {
	return Amount{a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3]}
}
func (a Amount) subtract(b Amount) Amount {
	return Amount{a[0] - b[0], a[1] - b[1], a[2] - b[2], a[3] - b[3]}
}
func (a Amount) scale(f float64) Amount { return Amount{a[0] * f, a[1] * f, a[2] * f, a[3] * f} }
func (a Amount) covers(b Amount) bool {
	return a[0] >= b[0] && a[1] >= b[1] && a[2] >= b[2] && a[3] >= b[3]
}

func (a Amount) atMost(b Amount) Amount {
	return Amount{min(a[0], b[0]), min(a[1], b[1]), min(a[2], b[2]), min(a[3], b[3])}
}

func (a Amount) atLeast(b Amount) Amount {
	return Amount{max(a[0], b[0]), max(a[1], b[1]), max(a[2], b[2]), max(a[3], b[3])}
}

// Quota is the refill rate per second and the capacity of a token bucket.
type Quota struct {
	Rate  Amount
	Burst Amount
}

// NewQuota returns the quota that limits define. Each other burst lasts as long as the event burst, and at least one second.
func NewQuota(limits tenant.Limits) Quota {
	rate := Amount{Events: float64(limits.IngestEventsPerSecond), Bytes: float64(limits.IngestBytesPerSecond), EventIDs: float64(limits.IngestEventIDsPerSecond)}
	rate[PlacementBytes] = unlimitedRate
	burstEvents := float64(limits.IngestBurstEvents)
	burst := rate.scale(max(burstEvents/rate[Events], 1))
	burst[Events] = burstEvents
	return Quota{Rate: rate, Burst: burst}
}

// Refusal explains why a request was not admitted. The zero value means that it was admitted.
type Refusal struct {
	// Resource is the resource that takes longest to refill.
	Resource Resource
	// Wait is the time until the bucket can pay for the request.
	Wait time.Duration
}

// IsRefused reports whether the request was refused.
func (r Refusal) IsRefused() bool { return r.Wait > 0 }

// maxWait bounds Refusal.Wait, so that any debt fits in a time.Duration.
const maxWait = time.Hour

// bucket is a token bucket whose balance is negative while a request larger than the burst is being paid off.
// Here and in the rest of the package, now is the time since an arbitrary origin on the local monotonic clock.
type bucket struct {
	quota     Quota
	balance   Amount
	updatedAt time.Duration
}

func newBucket(now time.Duration, quota Quota) bucket {
	return bucket{quota: quota, balance: quota.Burst, updatedAt: now}
}

func (b *bucket) refill(now time.Duration) {
	if now > b.updatedAt {
		b.balance = b.balance.add(b.quota.Rate.scale((now - b.updatedAt).Seconds())).atMost(b.quota.Burst)
		b.updatedAt = now
	}
}

// setQuota changes the quota. A larger burst is available at once. A debt keeps at most the time that it would have taken
// to pay off, so that lowering the rate does not extend it.
func (b *bucket) setQuota(now time.Duration, quota Quota) {
	b.refill(now)
	for resource, balance := range b.balance {
		if balance < 0 {
			balance *= min(quota.Rate[resource]/b.quota.Rate[resource], 1)
		}
		growth := max(quota.Burst[resource]-b.quota.Burst[resource], 0)
		b.balance[resource] = min(balance+growth, quota.Burst[resource])
	}
	b.quota = quota
}

// take pays for cost, of which the caller already holds the tokens in held. A cost above the burst needs a full bucket.
// A debt in a resource that cost does not use is no reason to refuse.
func (b *bucket) take(now time.Duration, cost, held Amount) Refusal {
	b.refill(now)
	var refusal Refusal
	for resource, missing := range cost.atMost(b.quota.Burst).subtract(held).subtract(b.balance) {
		seconds := min(missing/b.quota.Rate[resource], maxWait.Seconds())
		if wait := time.Duration(math.Ceil(seconds * float64(time.Second))); wait > refusal.Wait && cost[resource] > 0 {
			refusal = Refusal{Resource: Resource(resource), Wait: wait}
		}
	}
	if !refusal.IsRefused() {
		b.balance = b.balance.subtract(cost.subtract(held))
	}
	return refusal
}

// rateTimeConstant is the averaging period of a rateMeter.
const rateTimeConstant = 2 * time.Second

// rateMeter is an exponentially weighted moving average of an amount per second.
type rateMeter struct {
	rate      Amount
	updatedAt time.Duration
}

func (m *rateMeter) getRate(now time.Duration) Amount {
	return m.rate.scale(math.Exp(-max(now-m.updatedAt, 0).Seconds() / rateTimeConstant.Seconds()))
}

func (m *rateMeter) record(now time.Duration, amount Amount) {
	m.rate = m.getRate(now).add(amount.scale(1 / rateTimeConstant.Seconds()))
	m.updatedAt = max(m.updatedAt, now)
}
