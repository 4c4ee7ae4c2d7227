package queryapi

import (
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/zorvane/zorvane/internal/api"
	"github.com/zorvane/zorvane/internal/query/convention"
	"github.com/zorvane/zorvane/internal/query/embedded"
	"github.com/zorvane/zorvane/internal/query/queryclient"
	"github.com/zorvane/zorvane/internal/query/value"
)

// annotator computes annotations. It reuses its map of the conventional fields of one event.
type annotator map[string]value.Value

func (a annotator) addField(name string, content gjson.Result) {
	if convention.IsConventionalField(name) {
		a[name] = embedded.ConvertJSON(content)
	}
}

// takeAnnotation returns the annotation of the fields that were added, and removes them.
func (a annotator) takeAnnotation() (annotation api.Annotation) {
	if len(a) == 0 {
		return annotation
	}
	defer clear(a)
	getField := func(name string) value.Value { return a[name] }
	annotation.Level, _ = convention.Level.Resolve(getField)
	annotation.Severity, annotation.HasFailed = convention.ClassifyLevel(annotation.Level), convention.HasFailed(getField)
	annotation.TraceID, annotation.TraceIDField = convention.TraceID.Resolve(getField)
	annotation.SpanID, _ = convention.SpanID.Resolve(getField)
	annotation.ParentSpanID, _ = convention.ParentSpanID.Resolve(getField)
	return annotation
}

// annotateEvent takes the JSON object of an event's fields.
func (a annotator) annotateEvent(fields json.RawMessage) api.Annotation {
	for name, content := range gjson.Parse(value.ViewString(fields)).ForEach {
		a.addField(name.Str, content)
	}
	return a.takeAnnotation()
}

func annotateEvents(events []api.Event) []api.Event {
	a := annotator{}
	for index := range events {
		events[index].Annotation = a.annotateEvent(events[index].Fields)
	}
	return events
}

// annotateRows returns one annotation for each row of a query, or nil if no column can give one. The columns of a result other than
// that of SELECT * count as fields.
func annotateRows(response *queryclient.Response) ([]api.Annotation, error) {
	columns := response.Result.Columns
	hasEvents := slices.Equal(columns, []string{"_time", "event"})
	if !hasEvents && !slices.ContainsFunc(columns, convention.IsConventionalField) {
		return nil, nil
	}
	rows, err := splitRows(response, len(columns))
	a, annotations := annotator{}, make([]api.Annotation, len(rows))
	for index, row := range rows {
		if hasEvents {
			annotations[index] = a.annotateEvent(row[1])
			continue
		}
		for column, cell := range row {
			a.addField(columns[column], gjson.Parse(value.ViewString(cell)))
		}
		annotations[index] = a.takeAnnotation()
	}
	return annotations, err
}
