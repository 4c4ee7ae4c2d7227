package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
)

const (
	hostCount     = 200
	podsPerHost   = 4
	templateCount = 400
)

var (
	nouns = strings.Fields(`order cart payment invoice user session token shipment product review coupon account ledger
		report image index queue lease shard cache profile device webhook refund quote tax email search stock price`)
	verbs = strings.Fields(`created updated deleted loaded validated rejected scheduled retried expired published
		consumed refreshed resolved skipped merged flushed`)
	causes = []string{
		"connection reset by peer", "context deadline exceeded", "upstream returned 503",
		"duplicate key value violates unique constraint", "permission denied", "no such host", "too many open files", "i/o timeout",
	}
	regions    = []string{"us-east-1", "us-west-2", "eu-west-1", "ap-south-1"}
	methods    = []string{"GET", "GET", "GET", "GET", "POST", "POST", "PUT", "DELETE"}
	levels     = []string{"info", "info", "info", "debug", "debug", "warn"}
	countries  = strings.Fields("US DE IN BR GB FR JP CA AU MX ES IT NL SE PL KR ID TR NG ZA")
	plans      = []string{"free", "free", "free", "team", "team", "enterprise"}
	userAgents = []struct{ prefix, suffix string }{
		{"Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/", ".0.0.0 Safari/537.36"},
		{"Mozilla/5.0 (Macintosh; Intel Mac OS X 14.6; rv:", ".0) Gecko/20100101 Firefox/140.0"},
		{"okhttp/4.", ".0"},
	}
)

type pod struct {
	serviceIndex int
	// resource holds the JSON members that every event of the pod repeats.
	resource string
}

// corpus produces the fields of the reference events. The order of its random
// draws defines the corpus, and a test pins the result by checksum.
type corpus struct {
	random                          *rand.Rand
	templates, routes, users, hosts *rand.Zipf
	pods                            [hostCount][podsPerHost]pod

	hostIndex, podIndex int
	traceID             output
	// rootSpanID is empty until the first span of the trace.
	rootSpanID          output
	remainingTraceCount int
}

func newCorpus(seed uint64) *corpus {
	random := rand.New(rand.NewPCG(seed, 0x5eed))
	c := &corpus{
		random:    random,
		templates: rand.NewZipf(random, 1.3, 2, templateCount-1),
		routes:    rand.NewZipf(random, 1.2, 2, 119),
		users:     rand.NewZipf(random, 1.05, 20, 4_999_999),
		hosts:     rand.NewZipf(random, 1.1, 10, hostCount-1),
	}
	services := rand.NewZipf(random, 1.2, 2, uint64(len(nouns)-1))
	for host := range c.pods {
		for i := range c.pods[host] {
			service := draw(services)
			c.pods[host][i] = pod{serviceIndex: service, resource: fmt.Sprintf(
				`"service":"%[1]s-api","version":"1.%[2]d.%[3]d","env":"prod","region":"%[4]s","host":"node-%03[5]d",`+
					`"k8s":{"namespace":"%[6]s","pod":"%[1]s-api-%08[7]x-%05[8]x"}`,
				nouns[service], service+3, host%3, regions[host%len(regions)], host, nouns[service%6],
				uint32(service+1)*2654435761, random.Uint32()>>12)}
		}
	}
	return c
}

func draw(distribution *rand.Zipf) int { return int(distribution.Uint64()) }

func pick[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (c *corpus) selectHost() { c.hostIndex, c.remainingTraceCount = draw(c.hosts), 0 }

// selectPod keeps a few consecutive events on one pod and one trace.
func (c *corpus) selectPod() *pod {
	if c.remainingTraceCount == 0 {
		c.traceID = c.traceID[:0].addHex(c.random.Uint64(), 16).addHex(c.random.Uint64(), 16)
		c.rootSpanID = c.rootSpanID[:0]
		c.remainingTraceCount, c.podIndex = 1+c.random.IntN(8), c.random.IntN(podsPerHost)
	}
	c.remainingTraceCount--
	return &c.pods[c.hostIndex][c.podIndex]
}

func (c *corpus) drawDuration() float64 { return math.Exp(2.5 + 1.3*c.random.NormFloat64()) }

func (c *corpus) drawStatus() int {
	switch perMille := c.random.IntN(1000); {
	case perMille < 900:
		return 200
	case perMille < 940:
		return 201
	case perMille < 985:
		return pick(c.random, []int{400, 401, 404, 404, 429})
	default:
		return pick(c.random, []int{500, 502, 503})
	}
}

func hasPathParameter(route int) bool { return route/30%2 == 1 }

func (o output) addRoutePrefix(route int) output {
	return o.add("/api/v").addInt(1+route/60).add("/", nouns[route%len(nouns)], "s")
}

func (o output) addRoute(route int) output {
	if o = o.addRoutePrefix(route); hasPathParameter(route) {
		return o.add("/{id}")
	}
	return o
}

// addHTTP opens the http object and leaves it open.
func (o output) addHTTP(method string, route, status int) output {
	return o.add(`"http":{"method":"`, method, `","route":"`).addRoute(route).add(`","status":`).addInt(status)
}

func (c *corpus) appendLog(out output, source *pod) output {
	template := draw(c.templates) + source.serviceIndex*7
	switch perMille := c.random.IntN(1000); {
	case perMille < 350:
		out = c.appendAccessLog(out)
	case perMille < 960:
		out = c.appendApplicationLog(out, source, template)
	default:
		out = c.appendErrorLog(out, source, template)
	}
	if c.traceID[0] < 'a' {
		out = append(out.add(`,"trace_id":"`), c.traceID...).add(`"`)
	}
	return out
}

func (c *corpus) appendAccessLog(out output) output {
	route, method, status, duration := draw(c.routes), pick(c.random, methods), c.drawStatus(), c.drawDuration()
	pathParameter, user := draw(c.users), draw(c.users)
	level := "info"
	if status >= 500 {
		level = "error"
	}
	if out = out.add(`"level":"`, level, `","message":"`, method, " ").addRoutePrefix(route); hasPathParameter(route) {
		out = out.add("/").addInt(pathParameter)
	}
	return out.add(" completed with status ").addInt(status).add(`",`).
		addHTTP(method, route, status).add(`,"bytes":`).addInt(int(c.drawDuration()*90)).
		add(`},"duration_ms":`).addFloat(duration, 2).add(`,"user_id":`).addInt(user).
		add(`,"client_ip":"198.18.`).addInt(user * 31 % 256).add(".").addInt(user * 17 % 251).add(`"`)
}

func getTemplateWords(template int) (noun, verb string) {
	return nouns[template%len(nouns)], verbs[template/3%len(verbs)]
}

// addLogPrefix leaves the message string open.
func (o output) addLogPrefix(level string, source *pod, noun string) output {
	return o.add(`"level":"`, level, `","logger":"`, nouns[source.serviceIndex], ".", noun, `","message":"`)
}

func (c *corpus) appendApplicationLog(out output, source *pod, template int) output {
	noun, verb := getTemplateWords(template)
	out = out.addLogPrefix(pick(c.random, levels), source, noun)
	switch template % 4 {
	case 0:
		return out.add(noun, " ").addInt(c.random.IntN(10_000_000)).add(" ", verb, " for account ").addInt(draw(c.users)).add(`"`)
	case 1:
		return out.add(verb, " ").addInt(c.random.IntN(500)).add(" ", noun, " records from partition ").
			addInt(c.random.IntN(64)).add(" in ").addInt(int(c.drawDuration())).add(`ms"`)
	case 2:
		return out.add(noun, " state ", verb, ", waiting for the next ", nouns[(template+5)%len(nouns)], ` update from the coordinator"`)
	default:
		return out.add(`cache lookup key=\"`, noun, ":").addHex(c.users.Uint64(), 6).add(`\" hit=`).addBool(c.random.IntN(5) > 0).
			add(`","`, noun, "_", verb, `_count":`).addInt(c.random.IntN(40))
	}
}

func (c *corpus) appendErrorLog(out output, source *pod, template int) output {
	noun, verb := getTemplateWords(template)
	cause := pick(c.random, causes)
	out = out.addLogPrefix("error", source, noun).add(noun, " ").addInt(c.random.IntN(10_000_000)).
		add(" could not be ", verb, ": ", cause, `","error":{"type":"`, noun, `Error","stack":"`)
	for depth := range 4 + template%8 {
		frame := nouns[(template+depth*7)%len(nouns)]
		out = out.add("example.com/shop/", frame, ".(*Handler).", verbs[(template+depth)%len(verbs)], `\n\t/src/`, frame, "/handler.go:").
			addInt(20 + (template*13+depth*41)%700).add(`\n`)
	}
	return out.add(`"}`)
}

func (c *corpus) appendSpan(out output) output {
	spanID := c.random.Uint64()
	out = append(out.add(`"trace_id":"`), c.traceID...).add(`","span_id":"`).addHex(spanID, 16).
		add(`","duration_ms":`).addFloat(c.drawDuration(), 3)
	if len(c.rootSpanID) == 0 {
		c.rootSpanID = c.rootSpanID.addHex(spanID, 16)
		route, method, status := draw(c.routes), pick(c.random, methods), c.drawStatus()
		return out.add(`,"name":"`, method, " ").addRoute(route).add(`","kind":"server","failed":`).addBool(status >= 500).add(",").
			addHTTP(method, route, status).add(`},"user_id":`).addInt(draw(c.users))
	}
	noun := nouns[draw(c.routes)%len(nouns)]
	out = append(out.add(`,"parent_span_id":"`), c.rootSpanID...).add(`","kind":"client","failed":`).addBool(c.random.IntN(200) == 0)
	if c.random.IntN(2) == 0 {
		return out.add(`,"name":"SELECT `, noun, `s","db":{"system":"postgresql","statement":"SELECT * FROM `, noun,
			`s WHERE id = $1 AND deleted_at IS NULL","rows":`).addInt(c.random.IntN(20)).add("}")
	}
	return out.add(`,"name":"`, noun, `.Service/Get","rpc":{"system":"grpc","service":"`, noun, `.Service","attempt":`).
		addInt(1 + c.random.IntN(20)/19).add("}")
}

func (c *corpus) appendEvent(out output) output {
	template, user := draw(c.templates), draw(c.users)
	userAgent := userAgents[user%3]
	return out.add(`"name":"`, nouns[template%len(nouns)], "_", verbs[template%len(verbs)], `","user_id":`).addInt(user).
		add(`,"session_id":"`).addHex(uint64(user+1)*0x9e3779b97f4a7c15, 16).
		add(`","country":"`, countries[user%20], `","plan":"`, plans[user%6], `","user_agent":"`, userAgent.prefix).
		addInt(120+user%16).add(userAgent.suffix, `","tags":["`, pick(c.random, nouns), `","`, pick(c.random, verbs), `"],"properties":{"amount":`).
		addFloat(c.drawDuration(), 2).add(`,"experiment_`).addInt(template%50).add(`":"`, "abc"[user%3:][:1], `"}`)
}
