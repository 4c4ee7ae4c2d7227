package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	kubernetesNodeCount        = 60
	kubernetesPodCount         = 600
	kubernetesApplicationCount = 80
	kubernetesTemplateCount    = 600
	templatesPerApplication    = 40
)

// lineFormat is the logging library of an application.
type lineFormat uint8

const (
	formatJSON lineFormat = iota
	formatLogfmt
	formatJava
	formatKlog
	lineFormatCount
)

// variable is the kind of a value that changes between the lines of a template.
type variable uint8

const (
	variableNumber variable = iota
	variableCount
	variableDuration
	variableAddress
	variablePath
	variableUUID
	variableKindCount
)

// lineTemplate is one log statement.
type lineTemplate struct {
	// component is a word that no other template has.
	component, level, text string
	variables              []variable
	hasRequestID           bool
	// stack holds the lines of a stack trace.
	stack []string
}

type application struct {
	name      string
	format    lineFormat
	templates []*lineTemplate
	// metadata holds the members of the kubernetes object that its pods share.
	metadata string
}

type kubernetesPod struct {
	application *application
	// metadata holds the members that follow the log member.
	metadata  string
	requestID output
}

// kubernetesCorpus produces what a node agent ships: container output, with the pod's metadata on every line.
type kubernetesCorpus struct {
	random                 *rand.Rand
	nodes, pods, templates *rand.Zipf
	podsByNode             [kubernetesNodeCount][]kubernetesPod

	nodeIndex int
	pod       *kubernetesPod
	// remainingLineCount is the number of further lines about the pod's current request.
	remainingLineCount int
}

// inventWord returns a word of eight letters, which differs for each index below 160,000.
func inventWord(index int) string {
	const syllables = "bacedifogukalemiporusatevizonuharijoweya"
	var word strings.Builder
	for remainder := index * 7919; word.Len() < 8; remainder /= len(syllables) / 2 {
		word.WriteString(syllables[remainder%(len(syllables)/2)*2:][:2])
	}
	return word.String()
}

func (o output) addUUID(random *rand.Rand) output {
	high, low := random.Uint64(), random.Uint64()
	return o.addHex(high>>32, 8).add("-").addHex(high>>16, 4).add("-4").addHex(high, 3).add("-").addHex(low>>48&0x3fff|0x8000, 4).add("-").addHex(low, 12)
}

func drawDigest(random *rand.Rand) string {
	return fmt.Sprintf("%016x%016x%016x%016x", random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64())
}

func newLineTemplate(random *rand.Rand, index int) *lineTemplate {
	t := &lineTemplate{component: inventWord(index), level: pick(random, levels), hasRequestID: random.IntN(5) < 2}
	t.text = fmt.Sprintf(pick(random, []string{"%s %s by the %s worker", "%s was %s for the current %s", "the %s request is %s, next step is %s", "%s %s from %s"}),
		pick(random, nouns), pick(random, verbs), pick(random, nouns))
	for range random.IntN(4) {
		t.variables = append(t.variables, variable(random.IntN(int(variableKindCount))))
	}
	if random.IntN(20) == 0 {
		t.level, t.text = "error", t.text+": "+pick(random, causes)
		for range random.IntN(2) * (5 + random.IntN(15)) {
			t.stack = append(t.stack, fmt.Sprintf("at com.example.%s.%[2]sHandler.%s(%[2]sHandler.java:%[4]d)", pick(random, nouns), pick(random, nouns), pick(random, verbs), random.IntN(900)))
		}
	}
	return t
}

func newApplication(random *rand.Rand, index int, templates []*lineTemplate) *application {
	tier := []string{"api", "worker", "gateway"}[index/len(nouns)]
	name, version, templateHash := nouns[index%len(nouns)]+"-"+tier, fmt.Sprintf("%d.%d.%d", 1+random.IntN(4), random.IntN(30), random.IntN(9)), drawDigest(random)[:10]
	a := &application{name: name + "-" + templateHash, format: lineFormat(random.IntN(int(lineFormatCount)))}
	for range templatesPerApplication {
		a.templates = append(a.templates, pick(random, templates))
	}
	a.metadata = fmt.Sprintf(`"namespace_name":"%[4]s-prod","labels":{"app":"%[1]s","version":"%[2]s","tier":"%[3]s","team":"%[4]s","pod-template-hash":"%[5]s",`+
		`"app.kubernetes.io/name":"%[1]s","app.kubernetes.io/managed-by":"Helm","helm.sh/chart":"%[1]s-%[2]s"},`+
		`"annotations":{"prometheus.io/scrape":"true","prometheus.io/port":"%[6]d","checksum/config":"%.32[7]s"},`+
		`"container_name":"%[1]s","container_image":"registry.example.com/%[1]s:%[2]s","container_hash":"sha256:%[8]s"`,
		name, version, tier, nouns[random.IntN(16)], templateHash, 9090+random.IntN(4), drawDigest(random), drawDigest(random))
	return a
}

// newKubernetesCorpus draws the cluster from seed, and the events from seed and stream.
func newKubernetesCorpus(seed, stream uint64) *kubernetesCorpus {
	random := rand.New(rand.NewPCG(seed, 0x6b38))
	templates, applications := make([]*lineTemplate, kubernetesTemplateCount), make([]*application, kubernetesApplicationCount)
	for index := range templates {
		templates[index] = newLineTemplate(random, index)
	}
	for index := range applications {
		applications[index] = newApplication(random, index, templates)
	}
	c := &kubernetesCorpus{random: rand.New(rand.NewPCG(seed, stream))}
	replicas := rand.NewZipf(random, 1.1, 8, kubernetesApplicationCount-1)
	for index := range kubernetesPodCount {
		node, a := index%kubernetesNodeCount, applications[draw(replicas)]
		c.podsByNode[node] = append(c.podsByNode[node], kubernetesPod{application: a, metadata: fmt.Sprintf(
			`"kubernetes":{"pod_name":"%s-%05x",%s,"pod_id":"%s","pod_ip":"10.42.%d.%d","host":"ip-10-0-%[5]d-17.internal","docker_id":"%[7]s"},`+
				`"cluster":{"name":"prod-1","environment":"production"},"cloud":{"provider":"aws","region":"us-east-1","zone":"us-east-1%c","instance_type":"m7i.%dxlarge"}`,
			a.name, random.Uint32()>>12, a.metadata, output(nil).addUUID(random), node, 2+index/kubernetesNodeCount, drawDigest(random), 'a'+node%3, 2<<(node%2))})
	}
	c.nodes = rand.NewZipf(c.random, 1.1, 10, kubernetesNodeCount-1)
	c.pods = rand.NewZipf(c.random, 1.6, 1, kubernetesPodCount/kubernetesNodeCount-1)
	c.templates = rand.NewZipf(c.random, 1.3, 2, templatesPerApplication-1)
	return c
}

func (c *kubernetesCorpus) selectHost() { c.nodeIndex, c.remainingLineCount = draw(c.nodes), 0 }

func (c *kubernetesCorpus) appendMembers(out output, eventTime time.Time) output {
	if c.remainingLineCount == 0 {
		c.pod, c.remainingLineCount = &c.podsByNode[c.nodeIndex][draw(c.pods)], 1+c.random.IntN(6)
		c.pod.requestID = c.pod.requestID[:0].addUUID(c.random)
	}
	c.remainingLineCount--
	template, stream := c.pod.application.templates[draw(c.templates)], "stdout"
	if template.level == "error" {
		stream = "stderr"
	}
	return c.appendLine(out.add(`"stream":"`, stream, `","logtag":"F","log":"`), template, eventTime).add(`",`, c.pod.metadata)
}

// appendLine appends the content of a JSON string.
func (c *kubernetesCorpus) appendLine(out output, t *lineTemplate, eventTime time.Time) output {
	addRequestID := func(prefix, suffix string) {
		if t.hasRequestID {
			out = append(out.add(prefix), c.pod.requestID...).add(suffix)
		}
	}
	switch c.pod.application.format {
	case formatJSON:
		out = out.add(`{\"ts\":`).addInt(int(eventTime.UnixMilli())).add(`,\"level\":\"`, t.level, `\",\"component\":\"`, t.component, `\",`)
		addRequestID(`\"request_id\":\"`, `\",`)
		return c.appendMessage(out.add(`\"msg\":\"`), t, `\\n\\t`).add(`\"}`)
	case formatLogfmt:
		out = output(eventTime.AppendFormat(out.add("time="), time.RFC3339)).add(" level=", t.level, " component=", t.component)
		addRequestID(" request_id=", "")
		return c.appendMessage(out.add(` msg=\"`), t, `\\n\\t`).add(`\"`)
	case formatJava:
		out = output(eventTime.AppendFormat(out, "2006-01-02 15:04:05.000 ")).add(strings.ToUpper(t.level), " [exec-").addInt(c.random.IntN(16)).add("] com.example.", t.component)
		addRequestID(" [", "]")
		return c.appendMessage(out.add(" - "), t, `\n\t`)
	default:
		out = output(eventTime.AppendFormat(append(out, t.level[0]-'a'+'A'), "0102 15:04:05.000000       1 ")).add(t.component, ".go:").addInt(len(t.text) * 7).add("]")
		addRequestID(" request ", ":")
		return c.appendMessage(out.add(" "), t, `\n\t`)
	}
}

func (c *kubernetesCorpus) appendMessage(out output, t *lineTemplate, frameSeparator string) output {
	out = out.add(t.text)
	for _, kind := range t.variables {
		switch kind {
		case variableNumber:
			out = out.add(" id=").addInt(c.random.IntN(10_000_000))
		case variableCount:
			out = out.add(" with ").addInt(c.random.IntN(64)).add(" items")
		case variableDuration:
			out = out.add(" took ").addInt(int(math.Exp(2.5 + 1.3*c.random.NormFloat64()))).add("ms")
		case variableAddress:
			out = out.add(" peer 10.").addInt(64 + c.random.IntN(4)).add(".").addInt(c.random.IntN(64)).add(".").addInt(c.random.IntN(256)).add(":8080")
		case variablePath:
			out = out.add(" ", pick(c.random, methods), " ").addRoutePrefix(c.random.IntN(120))
		default:
			out = out.add(" object ").addUUID(c.random)
		}
	}
	for _, frame := range t.stack {
		out = out.add(frameSeparator, frame)
	}
	return out
}
