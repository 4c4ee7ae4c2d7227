package eventtime

import (
	"bytes"
	"regexp"
	"sync"
	"time"
	_ "time/tzdata" // A container image or Windows may have no zone database.
)

const (
	secondsPerHour = 3600
	// ambiguousOffset marks an abbreviation that several populous zones use.
	ambiguousOffset    = 1
	maxCachedZoneCount = 1024
)

// abbreviationOffsets maps zone abbreviations to seconds east of UTC.
var abbreviationOffsets = func() map[string]int {
	offsets := map[string]int{"CST": ambiguousOffset, "IST": ambiguousOffset, "AST": ambiguousOffset, "SST": ambiguousOffset}
	for name, hours := range map[string]float64{
		"UTC": 0, "GMT": 0, "WET": 0, "WEST": 1, "BST": 1, "CET": 1, "CEST": 2, "EET": 2, "EEST": 3, "MSK": 3, "WAT": 1, "SAST": 2, "EAT": 3,
		"IDT": 3, "PKT": 5, "WIB": 7, "HKT": 8, "SGT": 8, "AWST": 8, "JST": 9, "KST": 9, "ACST": 9.5, "ACDT": 10.5, "AEST": 10, "AEDT": 11,
		"NZST": 12, "NZDT": 13, "BRT": -3, "ADT": -3, "EST": -5, "EDT": -4, "CDT": -5, "MST": -7, "MDT": -6, "PST": -8, "PDT": -7,
		"AKST": -9, "AKDT": -8, "HST": -10, "HDT": -9, "NST": -3.5, "NDT": -2.5, "CAT": 2, "MET": 1, "MEST": 2, "ICT": 7, "WITA": 8, "WIT": 9, "ChST": 10,
	} {
		offsets[name] = int(hours * secondsPerHour)
	}
	return offsets
}()

var zoneAreas = map[string]bool{
	"Africa": true, "America": true, "Asia": true, "Atlantic": true, "Australia": true, "Etc": true, "Europe": true, "Indian": true, "Pacific": true,
}

// isZoneName reports whether a word after a time of day names its zone, and is not the start of the message.
func isZoneName(word []byte) bool {
	if area, _, hasArea := bytes.Cut(word, []byte("/")); hasArea {
		return zoneAreas[string(area)]
	}
	_, isAbbreviation := abbreviationOffsets[string(word)]
	return isAbbreviation
}

// resolveZone returns the offset at a local time of the zone with the given name, or of the default zone if name is empty.
func (p *Parser) resolveZone(name []byte, localSeconds int64) (offsetSeconds int, ok bool) {
	abbreviation, offsetSeconds := lookupOffset(p.Zone, localSeconds)
	if len(name) == 0 || abbreviation == string(name) {
		return offsetSeconds, true
	}
	if offsetSeconds, ok = abbreviationOffsets[string(name)]; ok {
		return offsetSeconds, offsetSeconds != ambiguousOffset
	}
	if p.hasUnknownZone {
		return 0, false
	}
	zone := loadZone(name)
	_, offsetSeconds = lookupOffset(zone, localSeconds)
	p.hasUnknownZone = zone == nil
	return offsetSeconds, zone != nil
}

// lookupOffset returns the abbreviation and offset of zone when its clocks show localSeconds. A nil zone is UTC.
func lookupOffset(zone *time.Location, localSeconds int64) (abbreviation string, offsetSeconds int) {
	if zone == nil {
		return "UTC", 0
	}
	return time.Date(1970, time.January, 1, 0, 0, int(localSeconds), 0, zone).Zone()
}

var zoneCache = struct {
	sync.RWMutex
	zones map[string]*time.Location
}{zones: map[string]*time.Location{}}

// loadZone returns the zone of an IANA name or of an offset, or nil.
func loadZone(name []byte) *time.Location {
	if offsetSeconds, ok := parseOffset(name); ok {
		return time.FixedZone(string(name), offsetSeconds)
	}
	zoneCache.RLock()
	zone := zoneCache.zones[string(name)]
	zoneCache.RUnlock()
	if zone != nil || !zoneNamePattern.Match(name) || string(name) == "Local" {
		return zone
	}
	zone, err := time.LoadLocation(string(name))
	if err != nil {
		return nil
	}
	zoneCache.Lock()
	defer zoneCache.Unlock()
	if len(zoneCache.zones) < maxCachedZoneCount {
		zoneCache.zones[string(name)] = zone
	}
	return zone
}

// zoneNamePattern excludes the other spellings of a path, so that a zone has one entry in zoneCache.
var zoneNamePattern = regexp.MustCompile(`^[A-Z][\w+-]{0,30}(/[A-Z][\w+-]{0,30}){0,2}$`)
