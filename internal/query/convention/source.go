package convention

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zorvane/zorvane/internal/query/value"
)

// sourceFieldPattern matches the names that agents and loggers give to the origin of a line. The last part of a name is not enough:
// http.host changes from line to line.
var sourceFieldPattern = regexp.MustCompile(`(?i)^((resource|attributes|labels?|fields|kubernetes|k8s|docker|syslog|host|agent|beat|source)[._])*` +
	`((pod|container|namespace|cluster|node|host|machine|computer|service|app|application|instance|(service|faas)\.instance|log_?stream)([._]?(name|id|uid))?` +
	`|log\.file\.(name|path)|programname|_hostname|_systemd_unit|syslog_identifier|_index)$`)

// ambiguousFileField is the path of the log in Promtail and Alloy, and the file of the logging statement in several loggers.
const ambiguousFileField = "filename"

// ListSourceFields returns the sorted names of the fields that may identify the source of an event, and those of them that do so by default.
func ListSourceFields(fields map[string]value.Value) (candidates, defaults []string) {
	defaults = []string{}
	for name := range fields {
		if sourceFieldPattern.MatchString(name) {
			defaults = append(defaults, name)
		}
	}
	slices.Sort(defaults)
	path, hasFile := fields[ambiguousFileField]
	if !hasFile {
		return defaults, defaults
	}
	candidates = append(slices.Clone(defaults), ambiguousFileField)
	if len(defaults) == 0 && (strings.Contains(path.Text, "/log/") || strings.HasSuffix(path.Text, ".log")) {
		return candidates, candidates
	}
	return candidates, defaults
}
