package demo

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

const (
	meanRequestsPerSecond = 8
	// Every incidentPeriod, faultyVersion of faultyService runs in faultyRegion for incidentDuration. The history ends in the middle of that.
	incidentPeriod   = history / 2
	incidentDuration = 5 * time.Minute
	faultyService    = "payments"
	faultyRegion     = "us-east-1"
	faultyVersion    = "2.14.0"
	stableVersion    = "2.13.4"
	// In faultyVersion, a fragile operation is slower by incidentSlowdown and fails with incidentFailureRate.
	incidentSlowdown    = 6
	incidentFailureRate = 0.6
)

type fields = map[string]any

// operation is a node of a request's call tree. Its children run in sequence, and the first failure ends it.
type operation struct {
	service, name string
	// medianMS is the operation's own time, without its children.
	medianMS float64
	// message, if set, is logged on success. Its argument is an ID from 1 to 999.
	level, message string
	// failure is logged with probability failureRate.
	failure     string
	failureRate float64
	isFragile   bool
	children    []operation
}

var (
	verifySession = operation{service: "auth", name: "VerifySession", medianMS: 2, failure: "session store: connection reset by peer", failureRate: 0.002,
		children: []operation{{service: "auth", name: "redis GET", medianMS: 0.7}}}
	loadCart = operation{service: "cart", name: "GetCart", medianMS: 3, level: "debug", message: "loaded cart %d from cache",
		children: []operation{{service: "cart", name: "redis HGETALL", medianMS: 0.9}}}
	loadProduct = operation{service: "catalog", name: "GetProduct", medianMS: 4, level: "info", message: "cache miss for product %d, reading from the database",
		children: []operation{{service: "catalog", name: "SELECT products", medianMS: 9, failure: "pq: canceling statement due to statement timeout", failureRate: 0.004}}}

	browseRoute = operation{service: "frontend", name: "GET /products/{id}", medianMS: 6, children: []operation{verifySession, loadProduct}}
	cartRoute   = operation{service: "frontend", name: "GET /cart", medianMS: 5, children: []operation{verifySession, loadCart, loadProduct}}
	orderRoute  = operation{service: "frontend", name: "POST /checkout", medianMS: 7, children: []operation{verifySession, {
		service: "checkout", name: "PlaceOrder", medianMS: 8, level: "info", message: "order %d confirmed", children: []operation{
			loadCart,
			{service: "inventory", name: "ReserveItems", medianMS: 6, level: "info", message: "reserved items in warehouse %d",
				children: []operation{{service: "inventory", name: "UPDATE stock", medianMS: 14, failure: "pq: deadlock detected", failureRate: 0.01}}},
			{service: "payments", name: "Charge", medianMS: 5, level: "info", message: "payment %d authorized", children: []operation{
				{service: "payments", name: "ScoreRisk", medianMS: 18},
				{service: "payments", name: "POST card-processor", medianMS: 70, isFragile: true, failureRate: 0.005,
					failure: "read tcp 10.4.1.17:52114->10.9.0.3:443: i/o timeout"},
			}},
			{service: "checkout", name: "INSERT orders", medianMS: 8},
		},
	}}}
	// routes lists each route in proportion to its share of requests.
	routes = []*operation{&browseRoute, &browseRoute, &browseRoute, &cartRoute, &orderRoute}
)

// shop simulates the services of a web shop. Every log line has the IDs of the span that wrote it.
type shop struct {
	random             *rand.Rand
	start, nextRequest time.Time
	isFaultDeployed    bool
	events             map[tenant.Table][]fields
}

func newShop(seed uint64, start time.Time) *shop {
	return &shop{random: rand.New(rand.NewPCG(seed, 0)), start: start, nextRequest: start}
}

// generateUntil returns, as NDJSON, the events of the requests that start before end.
func (s *shop) generateUntil(end time.Time) (map[tenant.Table][]byte, error) {
	s.events = map[tenant.Table][]fields{}
	for s.nextRequest.Before(end) {
		s.simulateDeploy(s.nextRequest)
		s.simulateRequest(s.nextRequest)
		rate := meanRequestsPerSecond * (1 + 0.3*math.Sin(s.nextRequest.Sub(s.start).Seconds()/70))
		s.nextRequest = s.nextRequest.Add(time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)))
	}
	bodies := map[tenant.Table][]byte{}
	for table, events := range s.events {
		for _, event := range events {
			line, err := json.Marshal(event)
			if err != nil {
				return nil, err
			}
			bodies[table] = append(append(bodies[table], line...), '\n')
		}
	}
	return bodies, nil
}

func (s *shop) addEvent(table tenant.Table, eventTime time.Time, common, event fields) {
	maps.Copy(event, common)
	event["_time"] = eventTime
	s.events[table] = append(s.events[table], event)
}

// simulateDeploy deploys faultyVersion or rolls it back, if that is due at now.
func (s *shop) simulateDeploy(now time.Time) {
	isDue := (now.Sub(s.start)+incidentDuration/2)%incidentPeriod < incidentDuration
	if isDue == s.isFaultDeployed {
		return
	}
	event := fields{"name": "rollback", "version": stableVersion, "message": "roll back to " + stableVersion}
	if s.isFaultDeployed = isDue; isDue {
		event = fields{"name": "deploy", "version": faultyVersion, "message": "shrink the connection pool of the card processor"}
	}
	s.addEvent(tenant.Events, now, fields{"service": faultyService, "region": faultyRegion}, event)
}

func (s *shop) simulateRequest(start time.Time) {
	route := routes[s.random.IntN(len(routes))]
	request := fields{
		"trace_id": fmt.Sprintf("%016x%016x", s.random.Uint64(), s.random.Uint64()),
		"region":   []string{"eu-west-1", "eu-west-1", faultyRegion}[s.random.IntN(3)],
		"user.id":  1000 + s.random.IntN(4000),
	}
	if end, isFailed := s.simulateSpan(route, request, "", "", start); route == &orderRoute && !isFailed {
		s.addEvent(tenant.Events, end, request, fields{"name": "order_placed", "amount": float64(500+s.random.IntN(15000)) / 100})
	}
}

// simulateSpan adds the spans and logs of op and its children. parentID and parentService are empty for the root.
func (s *shop) simulateSpan(op *operation, request fields, parentID, parentService string, start time.Time) (end time.Time, isFailed bool) {
	spanID := fmt.Sprintf("%016x", s.random.Uint64())
	common := fields{"span_id": spanID, "service": op.service, "host": fmt.Sprintf("%s-%d", op.service, s.random.IntN(3))}
	maps.Copy(common, request)
	if common["version"] = stableVersion; s.isFaultDeployed && op.service == faultyService && request["region"] == faultyRegion {
		common["version"] = faultyVersion
	}
	ownTime := time.Duration(op.medianMS * math.Exp(0.45*s.random.NormFloat64()) * float64(time.Millisecond))
	failureRate := op.failureRate
	if op.isFragile && common["version"] == faultyVersion {
		ownTime, failureRate = ownTime*incidentSlowdown, incidentFailureRate
		s.addEvent(tenant.Logs, start.Add(ownTime/2), common, fields{"level": "warn", "message": "upstream is slow, retrying", "attempt": 2})
	}

	end = start.Add(ownTime / 2)
	failure := ""
	for index := 0; index < len(op.children) && !isFailed; index++ {
		if end, isFailed = s.simulateSpan(&op.children[index], request, spanID, op.service, end); isFailed {
			failure = fmt.Sprintf("%s failed: call to %s returned an error", op.name, op.children[index].name)
		}
	}
	end = end.Add(ownTime / 2)
	if !isFailed && s.random.Float64() < failureRate {
		isFailed, failure = true, op.failure
	}

	durationMS := float64(end.Sub(start).Microseconds()) / 1000
	span, log := fields{"name": op.name, "duration_ms": durationMS, "status.code": "ok"}, fields{"level": cmp.Or(op.level, "info")}
	if span["kind"] = "server"; op.service == parentService {
		span["kind"] = "internal"
	}
	status := http.StatusOK
	if op.message != "" {
		log["message"] = fmt.Sprintf(op.message, 1+s.random.IntN(999))
	}
	if isFailed {
		span["status.code"], log["level"], log["message"], status = "error", "error", failure, http.StatusBadGateway
	}
	if parentID == "" {
		span["http.status"] = status
		maps.Copy(log, fields{"message": fmt.Sprintf("%s %d in %.0f ms", op.name, status, durationMS), "http.route": op.name, "http.status": status, "duration_ms": durationMS})
	} else {
		span["parent_span_id"] = parentID
	}
	s.addEvent(tenant.Spans, start, common, span)
	if log["message"] != nil {
		s.addEvent(tenant.Logs, end, common, log)
	}
	return end, isFailed
}
