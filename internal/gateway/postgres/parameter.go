package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
)

// typeNamesByOID has the values of plan.Request.ParameterTypes.
var typeNamesByOID = map[uint32]string{
	pgtype.BoolOID: "boolean", pgtype.Int2OID: "bigint", pgtype.Int4OID: "bigint", pgtype.Int8OID: "bigint",
	pgtype.Float4OID: "double", pgtype.Float8OID: "double", pgtype.NumericOID: "number",
	pgtype.TextOID: "text", pgtype.VarcharOID: "text", pgtype.BPCharOID: "text",
	pgtype.TimestamptzOID: "timestamptz", pgtype.TimestampOID: "timestamp", pgtype.DateOID: "date", pgtype.IntervalOID: "interval",
}

// oidsByCast has the type that describes a parameter with that cast. A driver would drop the UTC offset of a timestamp without a zone.
var oidsByCast = map[string]uint32{
	"bool": pgtype.BoolOID, "boolean": pgtype.BoolOID,
	"smallint": pgtype.Int8OID, "int": pgtype.Int8OID, "int4": pgtype.Int8OID, "integer": pgtype.Int8OID, "bigint": pgtype.Int8OID, "int8": pgtype.Int8OID,
	"real": pgtype.Float8OID, "float": pgtype.Float8OID, "float8": pgtype.Float8OID, "double": pgtype.Float8OID,
	"numeric": pgtype.NumericOID, "decimal": pgtype.NumericOID,
	"timestamp": pgtype.TimestamptzOID, "timestamptz": pgtype.TimestamptzOID, "date": pgtype.DateOID, "interval": pgtype.IntervalOID,
}

// resolveParameterTypes gives each parameter without a declared type that of its cast, or else untypedOID.
func (s *statement) resolveParameterTypes() {
	for index, oid := range s.parameterOIDs {
		s.parameterOIDs[index] = cmp.Or(oid, oidsByCast[s.ParameterCasts[index+1]], untypedOID)
	}
}

// listParameterTypes returns the value of plan.Request.ParameterTypes.
func (s *statement) listParameterTypes() map[int]string {
	typeNames := map[int]string{}
	for index, oid := range s.parameterOIDs {
		if name := typeNamesByOID[oid]; name != "" {
			typeNames[index+1] = name
		}
	}
	return typeNames
}

// decodeParameter returns the text of a parameter, or nil for NULL.
func (c *session) decodeParameter(oid uint32, format int16, data []byte) (*string, error) {
	if data == nil {
		return nil, nil
	}
	if declared, isKnown := c.types.TypeForOID(oid); isKnown {
		if _, isArray := declared.Codec.(*pgtype.ArrayCodec); isArray || oid == pgtype.ByteaOID {
			return nil, errors.New("arrays and bytea are not supported; pass one string or number for each value")
		}
	}
	if format == pgtype.BinaryFormatCode && oid != untypedOID || oid == pgtype.BoolOID {
		var native any
		err := c.types.Scan(oid, format, data, &native)
		if truth, isBool := native.(bool); isBool || err != nil {
			return new(fmt.Sprint(truth)), err
		}
		if data, err = c.types.Encode(oid, pgtype.TextFormatCode, native, nil); err != nil {
			return nil, err
		}
	}
	if !utf8.Valid(data) {
		return nil, errors.New("the text is not valid UTF-8")
	}
	return new(string(data)), nil
}
