package parquet

import "encoding/binary"

// Magic starts and ends a Parquet file.
const Magic = "PAR1"

// Type is a Parquet physical type.
type Type uint8

// The physical types in use.
const (
	TypeBoolean   Type = 0
	TypeInt64     Type = 2
	TypeDouble    Type = 5
	TypeByteArray Type = 6
)

// Encoding is a Parquet encoding.
type Encoding uint8

// The encodings in use.
const (
	EncodingPlain          Encoding = 0
	EncodingRLE            Encoding = 3
	EncodingDelta          Encoding = 5
	EncodingDeltaByteArray Encoding = 7
	EncodingDictionary     Encoding = 8
)

// Codec is a Parquet compression codec.
type Codec uint8

// The codecs in use.
const (
	CodecNone   Codec = 0
	CodecSnappy Codec = 1
	CodecZstd   Codec = 6
)

// Other enumeration values of parquet.thrift.
const (
	pageTypeData       = 0
	pageTypeDictionary = 2
	repetitionRequired = 0
	repetitionOptional = 1
	repetitionRepeated = 2
	convertedTypeUTF8  = 0
	convertedTypeList  = 3
)

// The names of the two groups inside a LIST.
const listGroupName, elementGroupName = "list", "element"

// createdBy has the form that parquet.thrift describes, without which parquet-java assumes the bugs of its own early versions. It
// does not name the release, so equal events give equal files.
const createdBy = "zorvane version 1.0.0 (build 0)"

// PageHeader describes a dictionary page or a version 1 data page.
type PageHeader struct {
	IsDictionary bool
	// Encoding is that of a data page's values.
	Encoding Encoding
	// Count is the number of dictionary entries, or of levels.
	Count                            int
	UncompressedSize, CompressedSize int
}

// AppendPageHeader appends a PageHeader struct.
func AppendPageHeader(destination []byte, header PageHeader) []byte {
	pageType := pageTypeData
	if header.IsDictionary {
		pageType = pageTypeDictionary
	}
	w := thriftWriter(destination).appendInt32(1, pageType).appendInt32(1, header.UncompressedSize).appendInt32(1, header.CompressedSize)
	if header.IsDictionary {
		w = w.beginStruct(4).appendInt32(1, header.Count).appendInt32(1, int(EncodingPlain)) // 7: dictionary_page_header
	} else {
		w = w.beginStruct(2).appendInt32(1, header.Count).appendInt32(1, int(header.Encoding)) // 5: data_page_header
		w = w.appendInt32(1, int(EncodingRLE)).appendInt32(1, int(EncodingRLE))
	}
	return w.endStruct().endStruct()
}

// Leaf is a primitive column of the schema. A byte array is annotated as UTF-8.
type Leaf struct {
	Name string
	Type Type
	// IsTimestamp annotates an INT64 as nanoseconds without a time zone.
	IsTimestamp bool
}

// ChunkLayout is what the file metadata records about the pages of a column chunk.
type ChunkLayout struct {
	Codec    Codec
	Encoding Encoding
	// LevelCount is the number of values, nulls included.
	LevelCount int
	// Size and UncompressedSize cover all pages and their headers.
	Size, UncompressedSize int
	// DictionarySize is the stored size of the dictionary page, or zero.
	DictionarySize int
}

// ColumnChunk is the metadata of one leaf in one row group.
type ColumnChunk struct {
	ChunkLayout
	Offset int64
	// HasStatistics reports whether the other fields are set, for an INT64 leaf.
	HasStatistics       bool
	NullCount, Min, Max int64
}

// RowGroup is the metadata of a row group.
type RowGroup struct {
	RowCount int
	// Chunks has one element per leaf, in schema order.
	Chunks []ColumnChunk
}

// Schema is a list of optional leaves, followed by a required LIST of groups of required
// leaves unless GroupLeaves is empty.
type Schema struct {
	Leaves      []Leaf
	GroupName   string
	GroupLeaves []Leaf
}

// AppendFileMetadata appends a FileMetaData struct whose last field is an
// extension of extensionSize bytes. The caller appends those bytes and then [AppendFileEnd].
func AppendFileMetadata(destination []byte, schema *Schema, rowGroups []RowGroup, extensionSize int) []byte {
	var rowCount int64
	for index := range rowGroups {
		rowCount += int64(rowGroups[index].RowCount)
	}
	w := thriftWriter(destination).appendInt32(1, 1)
	w = appendSchema(w, schema).appendInt64(1, rowCount).beginList(1, thriftStruct, len(rowGroups))
	for index := range rowGroups {
		w = appendRowGroup(w, schema, &rowGroups[index])
	}
	w = w.appendString(2, createdBy) // 6: created_by
	leafCount := len(schema.Leaves) + len(schema.GroupLeaves)
	w = w.beginList(1, thriftStruct, leafCount) // 7: column_orders, each TYPE_ORDER
	for range leafCount {
		w = w.beginStruct(1).endStruct().endStruct()
	}
	return w.beginExtension(extensionSize)
}

// FileEndSize is the number of bytes that [AppendFileEnd] appends.
const FileEndSize = 1 + 4 + len(Magic)

// AppendFileEnd ends the FileMetaData struct that starts at
// destination[metadataStart], and the file.
func AppendFileEnd(destination []byte, metadataStart int) []byte {
	destination = thriftWriter(destination).endStruct()
	return append(binary.LittleEndian.AppendUint32(destination, uint32(len(destination)-metadataStart)), Magic...)
}

func appendSchema(w thriftWriter, schema *Schema) thriftWriter {
	listCount := min(len(schema.GroupLeaves), 1)
	w = w.beginList(1, thriftStruct, 1+len(schema.Leaves)+3*listCount+len(schema.GroupLeaves)) // A LIST has three groups.
	w = w.appendString(4, "event").appendInt32(1, len(schema.Leaves)+listCount).endStruct()
	for _, leaf := range schema.Leaves {
		w = appendLeaf(w, leaf, repetitionOptional)
	}
	if len(schema.GroupLeaves) > 0 {
		w = beginGroup(w, schema.GroupName, repetitionRequired, 1).appendInt32(1, convertedTypeList) // 6: converted_type
		w = w.beginStruct(4).beginStruct(3).endStruct().endStruct().endStruct()                      // 10: logicalType {3: LIST}
		w = beginGroup(w, listGroupName, repetitionRepeated, 1).endStruct()
		w = beginGroup(w, elementGroupName, repetitionRequired, len(schema.GroupLeaves)).endStruct()
	}
	for _, leaf := range schema.GroupLeaves {
		w = appendLeaf(w, leaf, repetitionRequired)
	}
	return w
}

// beginGroup appends the fields of a SchemaElement up to 5, num_children.
func beginGroup(w thriftWriter, name string, repetition, childCount int) thriftWriter {
	return w.appendInt32(3, repetition).appendString(1, name).appendInt32(1, childCount)
}

func appendLeaf(w thriftWriter, leaf Leaf, repetition int) thriftWriter {
	w = w.appendInt32(1, int(leaf.Type)).appendInt32(2, repetition).appendString(1, leaf.Name)
	if leaf.Type == TypeByteArray {
		w = w.appendInt32(2, convertedTypeUTF8) // 6: converted_type
	} else if leaf.IsTimestamp {
		// 10: logicalType {8: TIMESTAMP {1: isAdjustedToUTC = false, 2: unit {3: NANOS}}}.
		// DuckDB truncates a UTC-adjusted timestamp to microseconds.
		w = w.beginStruct(6).beginStruct(8).appendField(1, thriftFalse).beginStruct(1).beginStruct(3)
		w = w.endStruct().endStruct().endStruct().endStruct()
	}
	return w.endStruct()
}

func appendRowGroup(w thriftWriter, schema *Schema, rowGroup *RowGroup) thriftWriter {
	var totalSize int64
	w = w.beginList(1, thriftStruct, len(rowGroup.Chunks))
	for index := range rowGroup.Chunks {
		chunk := &rowGroup.Chunks[index]
		totalSize += int64(chunk.UncompressedSize)
		if index < len(schema.Leaves) {
			w = appendColumnChunk(w, chunk, "", &schema.Leaves[index])
		} else {
			w = appendColumnChunk(w, chunk, schema.GroupName, &schema.GroupLeaves[index-len(schema.Leaves)])
		}
	}
	return w.appendInt64(1, totalSize).appendInt64(1, int64(rowGroup.RowCount)).endStruct()
}

func appendColumnChunk(w thriftWriter, chunk *ColumnChunk, groupName string, leaf *Leaf) thriftWriter {
	w = w.appendInt64(2, 0).beginStruct(1).appendInt32(1, int(leaf.Type)) // 2: file_offset, 3: meta_data
	// The list elements are zigzag varints.
	if chunk.DictionarySize > 0 {
		w = append(w.beginList(1, thriftInt32, 3), byte(EncodingPlain)<<1)
	} else {
		w = w.beginList(1, thriftInt32, 2)
	}
	w = append(w, byte(EncodingRLE)<<1, byte(chunk.Encoding)<<1)
	if groupName == "" {
		w = w.beginList(1, thriftBinary, 1)
	} else {
		w = w.beginList(1, thriftBinary, 4).appendStringElement(groupName).appendStringElement(listGroupName).appendStringElement(elementGroupName)
	}
	w = w.appendStringElement(leaf.Name).appendInt32(1, int(chunk.Codec)).appendInt64(1, int64(chunk.LevelCount))
	w = w.appendInt64(1, int64(chunk.UncompressedSize)).appendInt64(1, int64(chunk.Size))
	w = w.appendInt64(2, chunk.Offset+int64(chunk.DictionarySize)) // 9: data_page_offset
	statisticsDelta := byte(3)                                     // 12: statistics
	if chunk.DictionarySize > 0 {
		w, statisticsDelta = w.appendInt64(2, chunk.Offset), 1 // 11: dictionary_page_offset
	}
	if chunk.HasStatistics {
		w = w.beginStruct(statisticsDelta).appendInt64(3, chunk.NullCount)
		w = w.appendPlainInt64(2, chunk.Max).appendPlainInt64(1, chunk.Min).endStruct()
	}
	return w.endStruct().endStruct()
}
