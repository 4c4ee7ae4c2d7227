package plan

import (
	"cmp"

	"github.com/zorvane/zorvane/internal/query/value"
)

// Version2ParameterTypes holds Request.ParameterTypes as nodes of cluster version 2 send and read them. During a rolling upgrade,
// either the gateway or the coordinator of a query may be such a node.
type Version2ParameterTypes struct {
	// IsScalarParameter is true for the number of each numeric or boolean parameter, and IsTextParameter for that of each string.
	IsScalarParameter map[int]bool `cbor:",omitempty"`
	IsTextParameter   map[int]bool `cbor:",omitempty"`
	// TimeParameterTypes has the entries of ParameterTypes that are timestamps or dates.
	TimeParameterTypes map[int]string `cbor:",omitempty"`
}

// SetParameterTypes sets ParameterTypes and Version2ParameterTypes from typeNames.
func (r *Request) SetParameterTypes(typeNames map[int]string) {
	r.ParameterTypes, r.Version2ParameterTypes = typeNames, Version2ParameterTypes{map[int]bool{}, map[int]bool{}, map[int]string{}}
	for number, typeName := range typeNames {
		switch typeName {
		case "boolean", "bigint", "double", "number":
			r.IsScalarParameter[number] = true
		case "text":
			r.IsTextParameter[number] = true
		case "timestamptz", "timestamp", "date":
			r.TimeParameterTypes[number] = typeName
		}
	}
}

// getParameterType returns the declared type of the parameter with number and text, or an empty string if it has none.
func (r *Request) getParameterType(number int, text string) string {
	var version2Type string
	switch _, isBoolean := value.ReadBoolean(text); {
	case r.IsTextParameter[number]:
		version2Type = "text"
	case r.IsScalarParameter[number] && isBoolean:
		version2Type = "boolean"
	case r.IsScalarParameter[number]:
		version2Type = "number"
	}
	return cmp.Or(r.ParameterTypes[number], r.TimeParameterTypes[number], version2Type)
}
