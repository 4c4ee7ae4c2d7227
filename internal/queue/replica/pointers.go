package replica

import "github.com/zorvane/zorvane/internal/queue/wire"

// acceptsPayloadEpoch is false for every epoch until the first floor is set, because a new or emptied partition cannot know which
// epochs have been collected.
func (r *recordIndex) acceptsPayloadEpoch(payloadEpoch uint64) bool {
	return r.floor != 0 && payloadEpoch >= r.floor
}

// admitPointer returns the command for a pointer that is about to be proposed. The floor is checked again when it is applied.
func (g *group) admitPointer(request *wire.Request) (command, wire.Code) {
	switch {
	case request.UploadID != 0:
		return command{}, wire.CodeTooLarge
	case !g.records.acceptsPayloadEpoch(request.Reference.PayloadEpoch), g.node.referencedBytes > g.node.config.MaxReferencedBytes:
		return command{}, wire.CodePointerRefused
	default:
		return command{kind: commandPointer, reference: request.Reference}, wire.CodeOK
	}
}

// findFloor returns the floor just after the entry at index. A base with a later floor would refuse, in a replay, pointers that
// were acknowledged.
func (l *entryLog) findFloor(index uint64) uint64 {
	floor := l.base.floor
	for _, entry := range l.entries[:index-l.base.index] {
		if len(entry.command) > 0 && commandKind(entry.command[0]) == commandRaiseFloor {
			floor = max(floor, decodeCommand(entry.command).floor)
		}
	}
	return floor
}

func (n *Node) updateReferencedBytes() {
	n.referencedBytes = 0
	for _, g := range n.groupList {
		if r := &g.records; !g.isRemoved {
			n.referencedBytes += r.countReferencedBytes(r.trimOffset, r.getEndOffset())
		}
	}
}

// GetReferencedBytes returns what the untrimmed pointers of all replicas referenced at the last tick. It is read-only.
func (n *Node) GetReferencedBytes() int64 { return n.referencedBytes }
