package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	lokiNodeCount    = 50
	streamsPerNode   = 8
	maxLokiRunLength = 60
)

var lokiJobs = []string{"edge", "checkout", "mailer", "indexer", "scheduler"}

// lokiCorpus produces what agents push to Loki: runs of lines of one stream, which has four short labels. A line has its own
// time. Its rare words are the names of customers.
type lokiCorpus struct {
	random           *rand.Rand
	nodes, customers *rand.Zipf

	node, stream, remainingRunLength int
}

func newLokiCorpus(seed, stream uint64) *lokiCorpus {
	random := rand.New(rand.NewPCG(seed, stream))
	return &lokiCorpus{random: random, nodes: rand.NewZipf(random, 1.1, 15, lokiNodeCount-1), customers: rand.NewZipf(random, 1.1, 200, 39_999)}
}

func (c *lokiCorpus) selectHost() { c.node, c.remainingRunLength = draw(c.nodes), 0 }

func (c *lokiCorpus) appendMembers(out output, eventTime time.Time) output {
	if c.remainingRunLength == 0 {
		c.stream, c.remainingRunLength = c.node*streamsPerNode+c.random.IntN(streamsPerNode), 1+c.random.IntN(maxLokiRunLength)
	}
	c.remainingRunLength--
	job, level := lokiJobs[c.stream%len(lokiJobs)], pick(c.random, levels)
	if c.random.IntN(70) == 0 {
		level = "error"
	}
	out = c.appendLine(out.add(`"line":"`), job, level, eventTime)
	return fmt.Appendf(out, `","detected_level":"%s","job":"%s","instance":"%[2]s-%03d","node":"worker%d","cluster":"%s"`,
		level, job, c.stream, c.node, regions[c.node%len(regions)])
}

func (c *lokiCorpus) appendLine(out output, job, level string, eventTime time.Time) output {
	customer, latency := draw(c.customers), int(math.Exp(3.5+c.random.NormFloat64()))
	noun, verb := pick(c.random, nouns), pick(c.random, verbs)
	switch job {
	case "edge":
		out = out.add("from 100.").addInt(64 + customer%64).add(".").addInt(customer / 200).add(".").addInt(customer % 199).add(" [")
		return output(eventTime.AppendFormat(out, "02/Jan/2006:15:04:05 -0700")).add(`] \"`, pick(c.random, methods), " ").addRoutePrefix(c.random.IntN(120)).
			add(` HTTP/2.0\" 200 `).addInt(c.random.IntN(9000)).add(" latency=").addInt(latency)
	case "checkout":
		return out.add(`{\"ts\":\"`).addTime(eventTime).add(`\",\"level\":\"`, level, `\",\"msg\":\"`, noun, " ", verb, `\",\"basket\":\"`).addUUID(c.random).add(`\"}`)
	case "mailer":
		return out.add("ts=").addTime(eventTime).add(" level=", level, " customer=", inventWord(customer), " template=", noun, "_", verb, " latency=").addInt(latency)
	default:
		out = output(eventTime.AppendFormat(out, "2006-01-02 15:04:05,000")).add(" ", level, " ", job, ".tasks: each ", noun, " is ", verb, " in batch ").addInt(c.random.IntN(100_000))
		if level == "error" {
			out = out.add(`\nTraceback (most recent call last):\n  File \"/app/`, noun, `.py\", line `).addInt(latency).add(`\nOSError: `, pick(c.random, causes))
		}
		return out
	}
}
