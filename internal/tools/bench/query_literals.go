package bench

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/tenant"
)

// sampledLineCount is the number of events of each sampled request from which literals are taken.
const sampledLineCount = 32

// literalPattern finds literals in the events of a table. A query names the text of a named group as {name}.
type literalPattern struct {
	table      tenant.Table
	expression *regexp.Regexp
}

// literalMatch is one match of a literalPattern.
type literalMatch struct {
	// replacements holds pairs of a placeholder and its text.
	replacements []string
	// text is that of the first group, and request the body that has it.
	text, request []byte
}

// literalSource binds queries to literals from a corpus.
//
// Invariant: it never returns the same query twice.
type literalSource struct {
	// queues holds the matches of each pattern, least recently used first.
	queues [][]literalMatch
	asked  map[string]bool
}

func newLiteralSource(corpus queryCorpus, patterns []literalPattern) *literalSource {
	s := &literalSource{queues: make([][]literalMatch, len(patterns)), asked: map[string]bool{}}
	bodies := map[tenant.Table][][]byte{}
	for table, body := range corpus.sampleRequests() {
		bodies[table] = append(bodies[table], bytes.Clone(body))
	}
	var group sync.WaitGroup
	for index, pattern := range patterns {
		group.Go(func() {
			queue := pattern.listMatches(bodies[pattern.table])
			rand.New(rand.NewPCG(corpus.seed, 0)).Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
			s.queues[index] = queue
		})
	}
	group.Wait()
	return s
}

// listMatches returns the distinct matches in the first lines of each body.
func (p literalPattern) listMatches(bodies [][]byte) (matches []literalMatch) {
	isListed := map[string]bool{}
	for _, body := range bodies {
		for _, line := range bytes.Split(body, []byte("\n"))[:sampledLineCount] {
			groups := p.expression.FindSubmatch(line)
			if groups == nil {
				continue
			}
			match := literalMatch{request: body, text: groups[1]}
			for group, name := range p.expression.SubexpNames()[1:] {
				match.replacements = appendReplacements(match.replacements, name, string(groups[1+group]))
			}
			if key := fmt.Sprint(match.replacements); !isListed[key] {
				isListed[key], matches = true, append(matches, match)
			}
		}
	}
	return matches
}

// appendReplacements also defines {name-5m}, {name-15m} and {early_name} if text is a time. The last is in the first 1% of the corpus.
func appendReplacements(pairs []string, name, text string) []string {
	const layout = "2006-01-02T15:04:05.000000Z"
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		pairs = append(pairs, "{early_"+name+"}", corpusStart.Add(parsed.Sub(corpusStart)/100).Format(layout))
		for _, minutes := range []int{5, 15} {
			pairs = append(pairs, fmt.Sprintf("{%s-%dm}", name, minutes), parsed.Add(-time.Duration(minutes)*time.Minute).Format(layout))
		}
	}
	return append(pairs, "{"+name+"}", text)
}

var placeholderPattern = regexp.MustCompile(`\{[a-z_]+\d?\}`)

func (c queryCase) hasPlaceholders() bool { return placeholderPattern.MatchString(c.getText()) }

func (c queryCase) getText() string { return c.path + strings.Join(c.statements, "; ") }

// replaceText applies pairs of old and new text to the query in each language.
func (c queryCase) replaceText(pairs ...string) queryCase {
	replacer := strings.NewReplacer(pairs...)
	c.path, c.logsQL = replacer.Replace(c.path), replacer.Replace(c.logsQL)
	c.statements, c.duckDBStatements = slices.Clone(c.statements), slices.Clone(c.duckDBStatements)
	for _, statements := range [][]string{c.statements, c.duckDBStatements} {
		for index := range statements {
			statements[index] = replacer.Replace(statements[index])
		}
	}
	return c
}

// bindCase returns template with literals in place of its placeholders.
func (s *literalSource) bindCase(template queryCase) (queryCase, error) {
	for range sampledRequestCount * sampledLineCount {
		c := template
		for index, queue := range s.queues {
			if len(queue) == 0 {
				continue
			}
			if bound := c.replaceText(queue[0].replacements...); bound.getText() != c.getText() {
				if c, s.queues[index] = bound, append(queue[1:], queue[0]); c.returnsOccurrences {
					c.expectedRowCount = bytes.Count(queue[0].request, queue[0].text)
				}
			}
		}
		if !s.asked[c.getText()] && !c.hasPlaceholders() {
			s.asked[c.getText()] = true
			return c, nil
		}
	}
	return template, fmt.Errorf("the corpus has no new literal for %q: lower --query-runs or raise --query-events", template.name)
}
