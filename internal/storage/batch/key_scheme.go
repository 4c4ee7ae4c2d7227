package batch

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// The key columns keep with each row what only the header of its record says about its event key. They hold integers, and are specified in
// docs/formats/segment.md.
const (
	// KeySchemeName is present in each row that has an event key. Its value is the code of the key's scheme, plus untimedFlag.
	KeySchemeName = hiddenNamePrefix + "k"
	// KeyTimeName is the [KeyTime] of a row that has one.
	KeyTimeName = hiddenNamePrefix + "t"
	// SentHashName is present in each row that a rule has changed, unless nothing identifies its event. Its value is 64 bits of the encrypted
	// field hash of the event as it was sent.
	SentHashName = hiddenNamePrefix + "h"
	// KeyColumnCount is the number of key columns.
	KeyColumnCount = 3

	// hiddenNamePrefix is not valid UTF-8, so no field's name has it.
	hiddenNamePrefix = "\xff"
	// untimedFlag marks a row whose time is its receipt time.
	untimedFlag = 1

	// These codes occur only in fingerprints. Those of schemes are not negative.
	eventKeyCode       = -2
	erasedContentCode  = -4
	erasedSentHashCode = -6
)

// IsHiddenColumn reports whether name belongs to a column that Zorvane adds to the fields of events.
func IsHiddenColumn(name string) bool { return strings.HasPrefix(name, hiddenNamePrefix) }

// keyScheme selects the fields that identify an event: an event ID field, or [ContentKeyField] with an Identity.
type keyScheme struct {
	field    string
	identity Identity
}

var wholeEventScheme = keyScheme{ContentKeyField, IdentityContent}

// isID reports whether the sender has named the event, so that its time and key identify it at any age.
func (s keyScheme) isID() bool { return s.field != ContentKeyField || s.identity == IdentityDocument }

// computeCode returns an even number.
func (s keyScheme) computeCode() int64 {
	return int64(xxh3.HashString(s.field)>>33<<8) | int64(s.identity)<<1
}

func (s keyScheme) hashRows(rows *Batch) []xxh3.Uint128 {
	return rows.hashRows(func(name string) bool {
		return s == wholeEventScheme && !IsHiddenColumn(name) || slices.Contains(identityFields[s.identity], name) ||
			name == s.field || s.field == elasticsearchIDField && name == elasticsearchIndexField
	})
}

// keyedRows has the rows of a record that have event keys.
type keyedRows struct {
	idScheme, contentScheme keyScheme
	// A row that is in both sets has the key of its ID.
	idRows, contentRows RowSet
}

// findKeyedRows returns the rows for which [Record.AppendEventKeys] appends a key, without those whose keys a rule has made unrecognizable.
func (r *Record) findKeyedRows() keyedRows {
	rows := keyedRows{idScheme: keyScheme{field: r.EventIDField}, contentScheme: keyScheme{ContentKeyField, r.GetIdentity()}, idRows: r.Batch.findEventIDRows(r.EventIDField)}
	if _, unaltered, isPresent := r.readOriginalKeys(nil); isPresent {
		rows.idRows, rows.contentRows = rows.idRows.Intersect(unaltered), unaltered
		return rows
	}
	if r.EventIDField != ContentKeyField && !r.HasContentKeys {
		return rows
	}
	if identity := rows.contentScheme.identity; identity == IdentityContent {
		rows.contentRows, _, _ = r.Batch.findContentKeyRows(r.getContentKeyExcludedRows())
	} else if identityFields[identity] != nil {
		rows.contentRows = r.getContentKeyExcludedRows().Invert(r.Batch.RowCount)
	}
	return rows
}

func (r *Record) getContentKeyExcludedRows() RowSet {
	if r.HasContentKeys {
		return r.ContentKeyExcludedRows
	}
	return r.UntimedRows
}

func (k *keyedRows) getScheme(row int) (scheme keyScheme, hasKey bool) {
	if k.idRows.Contains(row) {
		return k.idScheme, true
	}
	return k.contentScheme, k.contentRows.Contains(row)
}

// AddKeyColumns returns the events of r with their key columns. The result shares the values of r.Batch. A record from before cluster
// version 3 gets none, since an older node would take them for fields.
func (r *Record) AddKeyColumns() *Batch {
	added := []Column{r.buildSentHashColumn()}
	if r.EventIDField != "" && len(r.Members) > 0 {
		added = r.appendSchemeColumns(added)
	}
	if added = slices.DeleteFunc(added, func(column Column) bool { return len(column.Rows) == 0 }); len(added) == 0 {
		return &r.Batch
	}
	return &Batch{RowCount: r.Batch.RowCount, Times: r.Batch.Times, Columns: slices.Concat(r.Batch.Columns, added)}
}

// appendSchemeColumns appends the columns [KeySchemeName] and [KeyTimeName], which may be empty.
func (r *Record) appendSchemeColumns(columns []Column) []Column {
	keyed, rowCount := r.findKeyedRows(), r.Batch.RowCount
	idCode, contentCode := keyed.idScheme.computeCode(), keyed.contentScheme.computeCode()
	schemes := Column{Name: KeySchemeName, Kind: KindInt, Rows: make([]uint32, 0, rowCount), Ints: make([]int64, 0, rowCount)}
	for row, unixNanos := range r.Batch.Times {
		code := idCode
		if !keyed.idRows.Contains(row) {
			if code = contentCode; !keyed.contentRows.Contains(row) {
				continue
			}
		}
		if unixNanos == r.ReceiptTime {
			code |= untimedFlag
		}
		schemes.Rows, schemes.Ints = append(schemes.Rows, uint32(row)), append(schemes.Ints, code)
	}
	keyTimes := Column{Name: KeyTimeName, Kind: KindInt}
	for _, keyTime := range r.KeyTimes {
		if _, hasKey := keyed.getScheme(keyTime.Row); hasKey {
			keyTimes.Rows, keyTimes.Ints = append(keyTimes.Rows, uint32(keyTime.Row)), append(keyTimes.Ints, keyTime.UnixNanos)
		}
	}
	return append(columns, schemes, keyTimes)
}

// findHiddenColumn returns an empty column if b has none with that name.
func (b *Batch) findHiddenColumn(name string) *Column {
	if index := slices.IndexFunc(b.Columns, func(column Column) bool { return column.Name == name }); index >= 0 {
		return &b.Columns[index]
	}
	return &Column{}
}

// Fingerprint stands in for an event that no row shows at the time of its key. Files keep fingerprints among their request IDs.
type Fingerprint struct {
	ID RequestID
	// AnchorTime is the time under which ID is stored: that of the key, or the receipt time of an untimed event.
	AnchorTime int64
}

// eventIdentity is the part of an event's key that its stored row still shows.
type eventIdentity struct {
	// code is a value of [KeySchemeName], or one of the codes of fingerprints.
	code int64
	hash xxh3.Uint128
	// unixNanos is 0 if code has untimedFlag.
	unixNanos int64
}

func newEventIdentity(code int64, hash xxh3.Uint128, unixNanos int64) eventIdentity {
	if code&untimedFlag != 0 {
		unixNanos = 0
	}
	return eventIdentity{code, hash, unixNanos}
}

func (e eventIdentity) computeFingerprintID() RequestID {
	var buffer [32]byte
	input := binary.LittleEndian.AppendUint64(appendHash(binary.LittleEndian.AppendUint64(buffer[:0], uint64(e.code)), e.hash), uint64(e.unixNanos))
	return xxh3.Hash128(input).Bytes()
}

// ListRowFingerprints returns the fingerprint of each row that has a [KeySchemeName].
func (b *Batch) ListRowFingerprints() []Fingerprint {
	return b.listFingerprints(b.findHiddenColumn(KeySchemeName).Rows, func(_ int, row uint32) int64 { return b.Times[row] })
}

// ListIDFingerprints returns the fingerprint of each row that has a time and an ID. So a late retry is recognized without a read of rows.
func (b *Batch) ListIDFingerprints() []Fingerprint {
	codes, contentCode, spanCode := b.findHiddenColumn(KeySchemeName), wholeEventScheme.computeCode(), keyScheme{ContentKeyField, IdentitySpan}.computeCode()
	var rows []uint32
	for index, code := range codes.Ints {
		if code&untimedFlag == 0 && code != contentCode && code != spanCode {
			rows = append(rows, codes.Rows[index])
		}
	}
	return b.listFingerprints(rows, func(_ int, row uint32) int64 { return b.Times[row] })
}

// ListKeyTimeFingerprints returns the fingerprint of each row that has a [KeyTimeName]. A retry that lacks the row's neighbors has only that time.
func (b *Batch) ListKeyTimeFingerprints() []Fingerprint {
	keyTimes := b.findHiddenColumn(KeyTimeName)
	return b.listFingerprints(keyTimes.Rows, func(index int, _ uint32) int64 { return keyTimes.Ints[index] })
}

// listFingerprints requires that rows ascend, and that each has a [KeySchemeName]. getTime takes an index in rows and its element.
func (b *Batch) listFingerprints(rows []uint32, getTime func(index int, row uint32) int64) (fingerprints []Fingerprint) {
	if len(rows) == 0 {
		return nil
	}
	schemesByCode := map[int64]keyScheme{wholeEventScheme.computeCode(): wholeEventScheme}
	for identity := range identityFields {
		scheme := keyScheme{ContentKeyField, identity}
		schemesByCode[scheme.computeCode()] = scheme
	}
	for index := range b.Columns {
		scheme := keyScheme{field: b.Columns[index].Name}
		schemesByCode[scheme.computeCode()] = scheme
	}
	codes, hashesByCode := b.findHiddenColumn(KeySchemeName), map[int64][]xxh3.Uint128{}
	for index, row := range rows {
		position, _ := slices.BinarySearch(codes.Rows, row)
		code, unixNanos := codes.Ints[position], getTime(index, row)
		if hashesByCode[code] == nil {
			hashesByCode[code] = schemesByCode[code&^untimedFlag].hashRows(b)
		}
		fingerprints = append(fingerprints, Fingerprint{newEventIdentity(code, hashesByCode[code][row], unixNanos).computeFingerprintID(), unixNanos})
	}
	return fingerprints
}
