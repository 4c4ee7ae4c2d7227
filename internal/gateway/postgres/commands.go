package postgres

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/sql"
	"github.com/zorvane/zorvane/internal/query/value"
)

// settings are the session's parameters, which cannot change.
var settings = map[string]string{
	"server_version": "15.0", "server_version_num": "150000", "server_encoding": "UTF8", "client_encoding": "UTF8", "TimeZone": "UTC",
	"DateStyle": "ISO, MDY", "IntervalStyle": "postgres", "integer_datetimes": "on", "standard_conforming_strings": "on",
	"transaction_isolation": "read committed", "search_path": "public", "max_identifier_length": "63",
}

// settingsByPhrase has the settings that SHOW names in several words.
var settingsByPhrase = map[string]string{"time zone": "TimeZone", "transaction isolation level": "transaction_isolation"}

var (
	// setZonePattern matches the words of a command that sets the time zone, and captures the zone.
	setZonePattern = regexp.MustCompile(`(?is)^set (?:session |local )?(?:time zone|timezone (?:to|=)) (.*)`)
	// optionZonePattern matches a time zone in the startup parameter "options", where a backslash escapes a space, and captures the zone.
	optionZonePattern = regexp.MustCompile(`(?i)(?:^|\s)(?:-c\s*|--)timezone=((?:\\.|\S)*)`)
	// utcPattern matches the names of the zone UTC, with no offset other than zero, and an interval of zero, whose last word sql.Command may omit.
	utcPattern = regexp.MustCompile(`(?i)^(e )?\s*((posix/)?(etc/)?(utc|uct|gmt|greenwich|universal|zulu)|[-+]?0)[-+0:\s]*$|^interval [-+]?0[0:]*( hour( to( minute)?)?)?$`)

	errZoneNotUTC = apierror.New(apierror.Unsupported, "unknown_setting", "the time zone is always UTC; use AT TIME ZONE")
)

// checkStartupZone refuses the parameters of a startup message if they set a time zone other than UTC. It exempts the
// spelling "TimeZone", under which JDBC always sends the zone of its machine.
func checkStartupZone(parameters map[string]string) error {
	for name, zone := range parameters {
		if strings.EqualFold(name, "timezone") && name != "TimeZone" && zone != "" && !utcPattern.MatchString(zone) {
			return errZoneNotUTC
		}
	}
	for _, match := range optionZonePattern.FindAllStringSubmatch(parameters["options"], -1) {
		if !utcPattern.MatchString(strings.Trim(strings.ReplaceAll(match[1], `\`, ""), `'"`)) {
			return errZoneNotUTC
		}
	}
	return nil
}

func newLocalResult(columns []string, cells ...value.Value) *result {
	return &result{columns: columns, cells: slices.Values(cells), release: func() {}}
}

// runCommand answers the commands of a session itself, and sends any other as request.SQL.
func (c *session) runCommand(ctx context.Context, command sql.Command, request plan.Request) (*result, error) {
	words := append(slices.Clone(command.Words), "", "", "", "")
	switch words[0] {
	case "show":
		for name, setting := range settings {
			if strings.EqualFold(name, words[1]) || name == settingsByPhrase[strings.Join(command.Words[1:], " ")] {
				return newLocalResult([]string{name}, value.NewString(setting)), nil
			}
		}
		return nil, apierror.New(apierror.Unsupported, "unknown_setting", "unknown setting %.60q", words[1])
	case "set":
		if match := setZonePattern.FindStringSubmatch(strings.Join(command.Words, " ")); match != nil && !utcPattern.MatchString(match[1]) {
			return nil, errZoneNotUTC
		}
	case "begin", "start", "commit", "end", "rollback":
		if !request.DescribesColumns {
			c.isInTransaction = words[0] == "begin" || words[0] == "start"
		}
	case "deallocate", "discard":
		for name := range c.statements {
			if !request.DescribesColumns && (words[0] == "deallocate" && name == words[1] || words[1] == "all") {
				c.closeStatement(name)
			}
		}
	case "", "reset", "unlisten", "close":
	default:
		return c.runSelect(ctx, command, request)
	}
	completed := newLocalResult(nil)
	completed.tag = strings.ToUpper(words[0])
	return completed, nil
}
