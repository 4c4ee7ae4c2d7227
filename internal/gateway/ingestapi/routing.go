package ingestapi

import (
	"fmt"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/zorvane/zorvane/internal/gateway/metering"
	"github.com/zorvane/zorvane/internal/ingest/quota"
	"github.com/zorvane/zorvane/internal/platform/apierror"
)

// routingHeader in an ingest request queries the tenant's gateway shard, which the reply then has in the same header. A load
// balancer uses it to route the tenant's next requests; deploy/haproxy.cfg does. Scheduling cannot contain what a
// request costs before it is admitted, and a map in the metastore would not change without quorum.
const routingHeader = "Zorvane-Routing"

const (
	// A shard is minShardPoints on a consistent-hash ring of the gateways, and one more for each bytesPerSecondPerPoint that the
	// tenant has admitted. So refused requests do not widen it.
	minShardPoints         = 3
	bytesPerSecondPerPoint = 1 << 20

	// A request is in excess if it gets 429 or waits minExcessWait for admission. A tenant belongs in the isolation pool while it
	// has had minExcessPerSecond of them on a gateway in each of the last minExcessSeconds.
	minExcessWait      = 100 * time.Millisecond
	minExcessPerSecond = 100
	minExcessSeconds   = 3
)

// excessCounter distinguishes a lasting excess from a short stall or burst. Times are uptimes.
type excessCounter struct {
	second int64
	count  int
	// secondCount is the number of consecutive seconds before second that reached minExcessPerSecond.
	secondCount int
}

// addRequests reports whether the excess has lasted for minExcessSeconds.
func (c *excessCounter) addRequests(now time.Duration, count int) (isLasting bool) {
	if second := int64(now / time.Second); second > c.second {
		if c.secondCount++; second > c.second+1 || c.count < minExcessPerSecond {
			c.secondCount = 0
		}
		c.second, c.count = second, 0
	}
	c.count += count
	return c.secondCount >= minExcessSeconds
}

// setRoutingHeader answers a load balancer's routingHeader with the first point of the tenant's shard, the number of its points,
// whether it belongs in the isolation pool, whether it exceeds its fair share of this gateway, and whether it had to wait here and
// so would gain from gateways outside its shard. err is the request's outcome.
func (r *ingestRequest) setRoutingHeader(w http.ResponseWriter, now time.Duration, err error) {
	t, excessCount, isolationFlag, refusalFlag, balancingFlag := r.state, 0, 0, 0, 0
	if err != nil && apierror.From(err).Code == metering.FairShareCode {
		refusalFlag = 1
	}
	if r.admissionWait >= targetQueueingDelay {
		balancingFlag = 1
	}
	if r.admissionWait >= minExcessWait || err != nil && apierror.From(err).Class == apierror.Throttled {
		excessCount = 1
	}
	t.mutex.Lock()
	if t.excess.addRequests(now, excessCount) {
		isolationFlag = 1
	}
	t.mutex.Unlock()
	_, clusterRate := t.account.GetRates()
	pointCount := minShardPoints + int(clusterRate[quota.Bytes]/bytesPerSecondPerPoint)
	w.Header()[routingHeader] = []string{
		fmt.Sprintf("%d, %d, %d, %d, %d", xxh3.HashString(t.ref.ID)>>33, pointCount, isolationFlag, refusalFlag, balancingFlag),
	}
}
