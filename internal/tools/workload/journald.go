package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	journaldHostCount = 300
	// hostsPerRelay is the number of hosts whose events share a request.
	hostsPerRelay     = 30
	journaldUserCount = 5000
)

var journaldUnits = []string{"haproxy", "billing", "postgres", "sshd", "postfix", "kernel", "cron"}

// journaldCorpus produces the systemd journals of a fleet of machines: flat fields, and short messages without times, many of
// them repeated. Its rare words are the names of users, which occur on any host.
type journaldCorpus struct {
	random       *rand.Rand
	units, users *rand.Zipf
	// metadata holds the members that follow the message, by host and unit.
	metadata  [journaldHostCount][]string
	firstHost int
}

func newJournaldCorpus(seed, stream uint64) *journaldCorpus {
	random, c := rand.New(rand.NewPCG(seed, 0x6a64)), &journaldCorpus{random: rand.New(rand.NewPCG(seed, stream))}
	c.units, c.users = rand.NewZipf(c.random, 1.4, 2, uint64(len(journaldUnits)-1)), rand.NewZipf(c.random, 1.2, 30, journaldUserCount-1)
	for host := range c.metadata {
		identity := drawDigest(random)
		for index, unit := range journaldUnits {
			c.metadata[host] = append(c.metadata[host], fmt.Sprintf(
				`"SYSLOG_IDENTIFIER":"%[1]s","_SYSTEMD_UNIT":"%[1]s@site%[2]d-vm%[3]d","_EXE":"/usr/sbin/%[1]s","_PID":%[4]d,"_UID":%[5]d,"_TRANSPORT":"syslog",`+
					`"_HOSTNAME":"vm%[3]d.example.net","_MACHINE_ID":"%[6]s","_BOOT_ID":"%[7]s","site":"site%[2]d"`,
				unit, host/hostsPerRelay, host, 300+random.IntN(60_000), 100+index, identity[:32], identity[32:]))
		}
	}
	return c
}

func (c *journaldCorpus) selectHost() {
	c.firstHost = c.random.IntN(journaldHostCount/hostsPerRelay) * hostsPerRelay
}

func (c *journaldCorpus) appendMembers(out output, _ time.Time) output {
	unit, priority := draw(c.units), "info"
	if out = out.add(`"MESSAGE":"`); journaldUnits[unit] != "billing" && c.random.IntN(50) == 0 {
		out, priority = out.add("cannot reach ", pick(c.random, nouns), ": ", pick(c.random, causes)), "err"
	} else {
		out = c.appendMessage(out, journaldUnits[unit])
	}
	return out.add(`","PRIORITY":"`, priority, `",`, c.metadata[c.firstHost+c.random.IntN(hostsPerRelay)][unit])
}

func (c *journaldCorpus) appendMessage(out output, unit string) output {
	user, duration := draw(c.users), int(math.Exp(3+c.random.NormFloat64()))
	addAddress := func(out output) output {
		return out.add("172.").addInt(16 + user%16).add(".").addInt(user / 20).add(".").addInt(c.random.IntN(4) + 1)
	}
	switch unit {
	case "haproxy":
		return addAddress(out.add("client ")).add(":").addInt(32768+c.random.IntN(28_000)).add(" ", pick(c.random, methods), " ").
			addRoutePrefix(c.random.IntN(120)).add(" ", pick(c.random, []string{"200", "200", "200", "304", "404"}), " elapsed=").addInt(duration)
	case "billing":
		return out.add(`{\"level\":\"`, pick(c.random, levels), `\",\"job\":\"`).addUUID(c.random).
			add(`\",\"event\":\"the `, pick(c.random, nouns), " got ", pick(c.random, verbs), ` today\"}`)
	case "postgres":
		return out.add("LOG: user=", inventWord(user), " elapsed=").addInt(duration).add(" statement: UPDATE ", pick(c.random, nouns), "s SET state = $1 WHERE id = $2")
	case "sshd":
		return addAddress(out.add("Accepted publickey for ", inventWord(user), " from ")).add(" port ").addInt(32768 + c.random.IntN(28_000)).add(" ssh2")
	case "postfix":
		return out.addHex(c.random.Uint64(), 10).add(": to=<", inventWord(user), "@example.org>, relay=mx.example.org, dsn=2.0.0, status=sent (250 Ok)")
	case "kernel":
		return out.add("TCP: request_sock_TCP: Possible SYN flooding on port ", pick(c.random, []string{"22", "443", "5432"}), ". Sending cookies.")
	default:
		return out.add("(root) CMD (/usr/local/bin/rotate-", pick(c.random, nouns), " --quiet)")
	}
}
