package queryapi

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zorvane/zorvane/internal/platform/apierror"
	"github.com/zorvane/zorvane/internal/query/plan"
	"github.com/zorvane/zorvane/internal/query/queryclient"
)

const (
	cursorVersion  = 1
	cursorTagBytes = 16
	// cursorHeaderBytes covers the tag, Now, Snapshot and AfterSnapshot.
	cursorHeaderBytes = cursorTagBytes + 3*8
)

// queryCursor is the state that a client carries from one page to the next. Its encoding is
// authenticated together with the tenant incarnation, the SQL text, its parameters and the time range, so it is
// valid on any gateway but for no other tenant or query.
type queryCursor struct {
	// Now is the value of now() on the first page.
	Now int64
	// Snapshot is that of the previous page.
	Snapshot int64
	// AfterSnapshot is set by tail while the events between it and Snapshot take several pages.
	AfterSnapshot int64
	// Position is the query engine's cursor.
	Position string
}

func (q *API) encodeCursor(request *queryclient.Request, cursor queryCursor) string {
	data := make([]byte, cursorTagBytes, cursorHeaderBytes+len(cursor.Position))
	for _, value := range []int64{cursor.Now, cursor.Snapshot, cursor.AfterSnapshot} {
		data = binary.BigEndian.AppendUint64(data, uint64(value))
	}
	data = append(data, cursor.Position...)
	copy(data, computeCursorTag(q.cursorKeys[0], request, data[cursorTagBytes:]))
	return base64.RawURLEncoding.EncodeToString(data)
}

func (q *API) decodeCursor(request *queryclient.Request, text string) (queryCursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	isSignedBy := func(key []byte) bool {
		return hmac.Equal(data[:cursorTagBytes], computeCursorTag(key, request, data[cursorTagBytes:]))
	}
	if err != nil || len(data) < cursorHeaderBytes || !slices.ContainsFunc(q.cursorKeys, isSignedBy) {
		return queryCursor{}, apierror.New(apierror.Invalid, "invalid_cursor", "the cursor was not issued for this tenant, query and time range")
	}
	readField := func(index int) int64 { return int64(binary.BigEndian.Uint64(data[cursorTagBytes+8*index:])) }
	return queryCursor{Now: readField(0), Snapshot: readField(1), AfterSnapshot: readField(2), Position: string(data[cursorHeaderBytes:])}, nil
}

func computeCursorTag(key []byte, request *queryclient.Request, payload []byte) []byte {
	scope := fmt.Appendf(nil, "%d %s %q", cursorVersion, request.Tenant.Ref(), request.Query.SQL)
	for _, bound := range []*int64{request.Query.Start, request.Query.End} {
		if bound != nil {
			scope = fmt.Append(scope, *bound)
		}
		scope = append(scope, ';')
	}
	if len(request.Query.NamedParameters) > 0 {
		scope = fmt.Appendf(scope, "%q", request.Query.NamedParameters) // It sorts the names.
	}
	mac := hmac.New(sha256.New, key)
	mac.Write(scope)
	mac.Write(payload)
	return mac.Sum(nil)[:cursorTagBytes]
}

// expandPosition replaces an abbreviated position of request by a full one, at the cost of a query for its row.
func (q *API) expandPosition(ctx context.Context, request *queryclient.Request, memory *replyMemory) error {
	if !plan.IsAbbreviatedCursor(request.Query.Cursor) {
		return nil
	}
	lookup, err := q.runQuery(ctx, new(*request), memory)
	if err == nil {
		request.Query.Cursor = plan.ExpandCursor(request.Query.Cursor, lookup.Result.NextCursor)
	}
	return err
}
