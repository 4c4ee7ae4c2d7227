package usage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/zorvane/zorvane/internal/metadata/packmeta"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/platform/varint"
)

const (
	// maxBlockCount bounds the size of an object's entry, and so the metastore's space for usage, whatever the number of tenants.
	maxBlockCount = 512
	minBlockBytes = 16 << 10
)

// ErrCorrupt reports series that cannot be decoded.
var ErrCorrupt = errors.New("corrupt usage series")

// Encoder concatenates series. The zero value is empty.
type Encoder struct {
	// Data is the encoded series.
	Data                []byte
	rows                []byte
	firstHour, lastHour Hour
}

// AddSeries appends series, which has at least one row. Keys must be added in ascending order.
func (e *Encoder) AddSeries(series Series) {
	if len(e.Data) == 0 {
		e.firstHour, e.lastHour = math.MaxInt64, math.MinInt64
	}
	e.firstHour, e.lastHour = min(e.firstHour, series.Rows[0].Hour), max(e.lastHour, series.Rows[len(series.Rows)-1].Hour)
	b, previous := e.rows[:0], Row{}
	for _, row := range series.Rows {
		b = binary.AppendVarint(binary.AppendVarint(b, row.Hour-previous.Hour), row.StoredBytes-previous.StoredBytes)
		for _, count := range [...]int64{row.Events, row.IngestedBytes, row.Queries, row.ReadBytes, row.CPUMicroseconds} {
			b = binary.AppendUvarint(b, uint64(count))
		}
		previous = row
	}
	e.Data = binary.AppendUvarint(varint.AppendBytes(e.Data, series.Tenant.ID), series.Tenant.Incarnation)
	e.Data, e.rows = varint.AppendBytes(varint.AppendBytes(e.Data, series.Table), b), b
}

// Encode returns an encoder that holds t.
func (t Totals) Encode() *Encoder {
	encoder := &Encoder{}
	for _, key := range slices.SortedFunc(maps.Keys(t), Key.Compare) {
		encoder.AddSeries(Series{Key: key, Rows: sumRows(t[key])})
	}
	return encoder
}

// BuildPack returns the description of the object e.Data, without a name or locations. It completes the hours and blocks of usage.
func (e *Encoder) BuildPack(usage packmeta.Usage) *packmeta.Pack {
	usage.FirstHour, usage.LastHour, usage.Blocks = e.firstHour, e.lastHour, nil
	blockBytes := max(minBlockBytes, len(e.Data)/maxBlockCount+1)
	for rest := e.Data; len(rest) > 0; {
		cursor := varint.Cursor{Rest: rest}
		firstID := readSeries(&cursor).tenantID
		for lastID := firstID; len(cursor.Rest) > 0; {
			next := cursor
			id := readSeries(&next).tenantID
			if len(rest)-len(cursor.Rest) >= blockBytes && string(id) != string(lastID) {
				break
			}
			cursor, lastID = next, id
		}
		block := rest[:len(rest)-len(cursor.Rest)]
		usage.Blocks = append(usage.Blocks, packmeta.UsageBlock{FirstTenantID: string(firstID), Size: int64(len(block)), Checksum: crc32c.Checksum(block)})
		rest = cursor.Rest
	}
	size := int64(len(e.Data))
	return &packmeta.Pack{Tier: packmeta.TierUsage, Size: size, Segments: []packmeta.Segment{{Size: size, Checksum: crc32c.Checksum(e.Data)}}, Usage: &usage}
}

// encodedSeries aliases the data that it was read from.
type encodedSeries struct {
	tenantID, table []byte
	incarnation     uint64
	// whole is all bytes of the series, which end with rows.
	rows, whole []byte
}

func readSeries(cursor *varint.Cursor) encodedSeries {
	start := cursor.Rest
	series := encodedSeries{tenantID: cursor.ReadBytes(), incarnation: cursor.ReadUint64(), table: cursor.ReadBytes(), rows: cursor.ReadBytes()}
	cursor.Require(len(series.rows) > 0)
	series.whole = start[:len(start)-len(cursor.Rest)]
	return series
}

func (s *encodedSeries) hasKey(key Key) bool {
	return s.incarnation == key.Tenant.Incarnation && string(s.tenantID) == key.Tenant.ID && string(s.table) == key.Table
}

func (s *encodedSeries) appendRows(rows []Row) (_ []Row, isValid bool) {
	cursor, row := varint.Cursor{Rest: s.rows}, Row{}
	for len(cursor.Rest) > 0 && !cursor.Failed {
		row.Hour += cursor.ReadInt64()
		row.StoredBytes += cursor.ReadInt64()
		row.Events, row.IngestedBytes = int64(cursor.ReadUint64()), int64(cursor.ReadUint64())
		row.Queries, row.ReadBytes, row.CPUMicroseconds = int64(cursor.ReadUint64()), int64(cursor.ReadUint64()), int64(cursor.ReadUint64())
		rows = append(rows, row)
	}
	return rows, !cursor.Failed
}

// VisitSeries calls visit with the sum of each run of series that have one key. It reuses the slice of rows, and returns the first error.
func VisitSeries(data []byte, visit func(Series) error) error {
	var current Series
	flush := func() error {
		if len(current.Rows) == 0 {
			return nil
		}
		return visit(Series{Key: current.Key, Rows: sumRows(current.Rows)})
	}
	for cursor := (varint.Cursor{Rest: data}); len(cursor.Rest) > 0; {
		encoded := readSeries(&cursor)
		if cursor.Failed {
			return ErrCorrupt
		}
		if !encoded.hasKey(current.Key) {
			if err := flush(); err != nil {
				return err
			}
			current.Tenant.ID, current.Tenant.Incarnation = string(encoded.tenantID), encoded.incarnation
			current.Table, current.Rows = string(encoded.table), current.Rows[:0]
		}
		var isValid bool
		if current.Rows, isValid = encoded.appendRows(current.Rows); !isValid {
			return ErrCorrupt
		}
	}
	return flush()
}

// sumRows sorts rows in place, and adds up those of one hour.
func sumRows(rows []Row) []Row {
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Hour, b.Hour) })
	sums := rows[:1]
	for _, row := range rows[1:] {
		if last := &sums[len(sums)-1]; last.Hour == row.Hour {
			last.Add(row.Counts)
		} else {
			sums = append(sums, row)
		}
	}
	return sums
}
