package replica

import (
	"maps"

	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/queue/wire"
)

const (
	// uploadTimeoutTicks is how long an unfinished record keeps its fragments from being compacted.
	uploadTimeoutTicks = 100
	maxUploadCount     = 4096
)

// upload is a large record whose fragments the leader is proposing as they arrive.
//
// Only the last fragment creates the record, at one offset. It is proposed only by the leadership
// that proposed all the others, so a log that contains it contains them too. Other records commit
// between the fragments, which is why a large record delays nobody.
type upload struct {
	firstIndex, lastIndex uint64
	size, checksum        uint32
	lastTick              uint64
}

// addFragment returns the command for a fragment that is about to be proposed.
func (g *group) addFragment(request *wire.Request) (command, wire.Code) {
	index := g.log.getLastIndex() + 1
	u := g.uploads[request.UploadID]
	if u == nil && request.UploadOffset == 0 {
		if len(g.uploads) >= maxUploadCount {
			return command{}, wire.CodeOverloaded
		}
		if g.uploads == nil {
			g.uploads = map[uint64]*upload{}
		}
		u = &upload{firstIndex: index}
		g.uploads[request.UploadID] = u
	}
	if u == nil || u.size != request.UploadOffset {
		return command{}, wire.CodeUnavailable
	}
	fragment := command{kind: commandFragment, previousIndex: u.lastIndex}
	u.lastIndex, u.lastTick = index, g.node.tickCount
	u.size += uint32(len(request.Payload))
	u.checksum = crc32c.Update(u.checksum, request.Payload)
	if request.Operation == wire.OperationAppend {
		fragment.kind, fragment.firstIndex, fragment.recordSize, fragment.recordChecksum = commandLastFragment, u.firstIndex, u.size, u.checksum
		delete(g.uploads, request.UploadID)
	}
	return fragment, wire.CodeOK
}

// excludeNeededFragments lowers compactIndex below the fragments of all records completed after it.
func (g *group) excludeNeededFragments(compactIndex uint64) uint64 {
	limit := compactIndex
	for index := compactIndex + 1; index <= min(g.log.lastFragmentedIndex, g.log.getLastIndex()); index++ {
		if c := decodeCommand(g.log.getEntry(index).command); c.kind == commandLastFragment {
			limit = min(limit, c.firstIndex-1)
		}
	}
	for _, u := range g.uploads {
		limit = min(limit, u.firstIndex-1)
	}
	return limit
}

// discardAbandonedFragments expires uploads, and frees payloads that belong to no record when no
// consumer has a reason to trim.
func (g *group) discardAbandonedFragments() {
	maps.DeleteFunc(g.uploads, func(_ uint64, u *upload) bool { return g.node.tickCount-u.lastTick > uploadTimeoutTicks })
	isDrained := g.records.trimOffset == g.records.getEndOffset() && g.appliedIndex == g.log.getLastIndex()
	if isDrained && g.log.payloadBytes > 0 && len(g.uploads) == 0 {
		g.proposeTrim(requester{}, g.records.trimOffset)
	}
}
