package eventtime

import (
	"bytes"
	"slices"
)

// This file has the formats of single programs, which the rules of findTimestamp do not cover.

// skipToTimestamp returns the part of line that starts with its timestamp, for the formats that have it after other text, and
// otherwise line. isTimeColumn reports that a bare number at the start of rest is a time.
func skipToTimestamp(line []byte) (rest []byte, isTimeColumn bool) {
	const flowPrefix, flowStartColumn = "2 123456789012", 10
	switch {
	case len(line) < len(flowPrefix):
	case bytes.HasPrefix(line, []byte("Started ")) && bytes.Contains(line, []byte(`" for `)): // Rails
		_, line, _ = bytes.Cut(line, []byte(" at "))
	case bytes.HasPrefix(line, []byte("type=")) || bytes.HasPrefix(line, []byte("node=")):
		if _, record, isAudit := bytes.Cut(line, []byte(" msg=audit(")); isAudit {
			return record, false
		}
	case bytes.HasPrefix(line, []byte("section_start:")) || bytes.HasPrefix(line, []byte("section_end:")): // GitLab CI
		_, line, _ = bytes.Cut(line, []byte(":"))
		return line, true
	case bytes.HasPrefix(line, []byte("<Event ")): // Windows events as XML
		if _, value, hasTime := bytes.Cut(line, []byte("<TimeCreated SystemTime=")); hasTime {
			return value, false
		}
	case bytes.HasPrefix(line[len(flowPrefix):], []byte(" eni-")): // VPC flow logs
		for range flowStartColumn {
			_, line, _ = bytes.Cut(line, []byte(" "))
		}
		return line, true
	}
	return line, false
}

// matchMonitTimestamp reads a timestamp that follows its zone: [PDT Apr 16 21:05:29].
func matchMonitTimestamp(line []byte, parts *timeParts) bool {
	header, hasBracket := bytes.CutPrefix(line, []byte("["))
	if !hasBracket {
		return false
	}
	zoneName, date, _ := bytes.Cut(header, []byte(" "))
	_, isFound := matchTimestamp(date, parts)
	parts.zoneName = zoneName
	return isFound && isZoneName(zoneName)
}

// matchCEFTimestamp reads the key rt of a line in the Common Event Format.
func matchCEFTimestamp(line []byte, parts *timeParts) bool {
	if !bytes.Contains(line[:min(len(line), maxHeaderBytes)], []byte("CEF:0|")) {
		return false
	}
	_, value, hasKey := bytes.Cut(line, []byte(" rt="))
	if !hasKey {
		_, value, _ = bytes.Cut(line, []byte("|rt="))
	}
	_, isFound := matchTimestamp(value, parts)
	return isFound
}

// matchMariaDBTimestamp reads 270108 16:39:19 without a level beside it. Unless it has the label of the slow query log, the digits
// may be a process ID or start with the day, so the date must be within maxAgeSeconds.
func (p *Parser) matchMariaDBTimestamp(line []byte, parts *timeParts) bool {
	const layout, maxAgeSeconds = "060102 15:04:05", 2 * 365 * secondsPerDay
	line, hasLabel := bytes.CutPrefix(line, []byte("# Time: "))
	if len(line) < len(layout) || line[len("060102")] != ' ' || line[len("060102 15")] != ':' || !isDigit(line[0]) {
		return false
	}
	var candidate timeParts
	if _, isFound := matchTimestamp(slices.Concat([]byte("20"), line[:len(layout)]), &candidate); !isFound {
		return false
	}
	*parts = candidate
	unixNanos, ok := p.resolveParts(parts)
	return hasLabel || ok && !p.isFuture(unixNanos) && unixNanos/nanosPerSecond > p.ReceiptTime.Unix()-maxAgeSeconds
}

// applyFortiOSZone completes the timestamp of the key name with the offset in a later key tz. rest starts with the timestamp.
func applyFortiOSZone(name, rest []byte, parts *timeParts) {
	if !parts.hasOffset && string(name) == "date" {
		_, zone, _ := bytes.Cut(rest, []byte(` tz="`))
		parts.offsetSeconds, parts.hasOffset = parseOffset(zone[:min(len(zone), len("+0100"))])
	}
}
