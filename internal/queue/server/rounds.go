package server

import (
	"time"
)

const (
	// fullRoundBytes of outgoing payloads start a round before the linger has passed, since waiting would save nothing.
	fullRoundBytes = 1 << 20
	// A round's sync waits up to gatherTimeout for each peer that sent entries in one of the last activeRoundCount rounds.
	gatherTimeout    = time.Millisecond
	activeRoundCount = 8
)

// roundScheduler decides when a node sends its new entries to the followers, and when it syncs its WAL. It reads no clock.
//
// Invariants:
//  1. An entry lingers only on its leader. A follower syncs it within gatherTimeout, or after the sync in progress.
//  2. Entries from a peer start this node's round if that is half due. Of any two nodes, one is half due when the other is
//     due, so their rounds fall into step, and one sync per linger covers the entries of all leaders.
type roundScheduler struct {
	linger time.Duration
	// number and startTime are those of the latest round.
	number        uint64
	startTime     time.Time
	isSyncPending bool
	// peerRounds has the latest round in which each active peer sent entries.
	peerRounds map[string]uint64
}

// roundInput is the state of the engine after a batch of events.
type roundInput struct {
	// hasWork is set if messages wait for a round, or WAL records for a sync.
	hasWork       bool
	outgoingBytes int64
	// senderName is the peer whose entries these events were, if any.
	senderName string
}

// roundActions is what the engine does next. It calls planActions again at wakeTime, unless that is zero.
type roundActions struct {
	shouldSend, shouldSync bool
	wakeTime               time.Time
}

func (r *roundScheduler) planActions(now time.Time, input roundInput) (actions roundActions) {
	dueDelay, dueBytes := r.linger, int64(fullRoundBytes)
	if input.senderName != "" {
		input.hasWork, dueDelay, dueBytes = true, dueDelay/2, dueBytes/2
	}
	if input.hasWork && (now.Sub(r.startTime) >= dueDelay || input.outgoingBytes >= dueBytes) {
		actions.shouldSend = true
		if !r.isSyncPending { // Otherwise frequent rounds could defer the sync without limit.
			r.number, r.startTime, r.isSyncPending = r.number+1, now, true
		}
	}
	if input.senderName != "" {
		r.peerRounds[input.senderName], r.isSyncPending = r.number, true
	}
	if r.isSyncPending && (!r.isWaitingForPeer() || now.Sub(r.startTime) >= gatherTimeout) {
		actions.shouldSync, r.isSyncPending = true, false
	}
	if r.isSyncPending {
		actions.wakeTime = r.startTime.Add(gatherTimeout)
	} else if input.hasWork && !actions.shouldSend {
		actions.wakeTime = r.startTime.Add(r.linger)
	}
	return actions
}

// isWaitingForPeer also forgets the peers that are no longer active.
func (r *roundScheduler) isWaitingForPeer() bool {
	for name, number := range r.peerRounds {
		if r.number-number > activeRoundCount {
			delete(r.peerRounds, name)
		} else if number != r.number {
			return true
		}
	}
	return false
}
