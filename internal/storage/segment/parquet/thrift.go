package parquet

import "encoding/binary"

// Types of the Thrift compact protocol.
const (
	thriftFalse  = 2
	thriftInt32  = 5
	thriftInt64  = 6
	thriftBinary = 8
	thriftList   = 9
	thriftStruct = 12
)

// thriftWriter appends the Thrift compact protocol. Each field is given by the
// difference, 1 to 15, between its ID and the previous ID in its struct.
type thriftWriter []byte

func (w thriftWriter) appendField(idDelta, fieldType byte) thriftWriter {
	return append(w, idDelta<<4|fieldType)
}

func (w thriftWriter) appendInt32(idDelta byte, value int) thriftWriter {
	return binary.AppendVarint(w.appendField(idDelta, thriftInt32), int64(value))
}

func (w thriftWriter) appendInt64(idDelta byte, value int64) thriftWriter {
	return binary.AppendVarint(w.appendField(idDelta, thriftInt64), value)
}

func (w thriftWriter) appendString(idDelta byte, value string) thriftWriter {
	return w.appendField(idDelta, thriftBinary).appendStringElement(value)
}

func (w thriftWriter) appendStringElement(value string) thriftWriter {
	return append(binary.AppendUvarint(w, uint64(len(value))), value...)
}

// appendPlainInt64 appends a binary field that holds value in the PLAIN encoding.
func (w thriftWriter) appendPlainInt64(idDelta byte, value int64) thriftWriter {
	return binary.LittleEndian.AppendUint64(append(w.appendField(idDelta, thriftBinary), 8), uint64(value))
}

func (w thriftWriter) beginList(idDelta, elementType byte, length int) thriftWriter {
	w = w.appendField(idDelta, thriftList)
	if length < 15 {
		return append(w, byte(length)<<4|elementType)
	}
	return binary.AppendUvarint(append(w, 0xf0|elementType), uint64(length))
}

// beginExtension starts a binary field of size bytes with the ID that Parquet reserves for extensions.
func (w thriftWriter) beginExtension(size int) thriftWriter {
	return binary.AppendUvarint(binary.AppendVarint(append(w, thriftBinary), 32767), uint64(size))
}

func (w thriftWriter) beginStruct(idDelta byte) thriftWriter {
	return w.appendField(idDelta, thriftStruct)
}

func (w thriftWriter) endStruct() thriftWriter { return append(w, 0) }
