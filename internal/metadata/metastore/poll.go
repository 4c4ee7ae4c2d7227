package metastore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/platform/retry"
	"github.com/zorvane/zorvane/internal/platform/rpc"
)

const (
	// PollStream names the raw stream on a member's internal listener that answers each byte with a [MemberState].
	PollStream = "metastore/poll"
	// SnapshotKey is the key whose modification revision is the snapshot.
	SnapshotKey = schema.EntryHeadKey

	// pollTimeout is the delay that a frozen member adds, once, to a read.
	pollTimeout = 20 * time.Millisecond
	// redialInterval is the least time between attempts to open a pollSession.
	redialInterval = time.Second
)

// errUnapplied fails one poll, but not its session.
var errUnapplied = errors.New("no member has applied the highest committed index")

// Configuration is a member's applied membership, and its leader.
type Configuration struct {
	// MemberIDSum is the wrapping sum of the IDs of MemberCount members, learners included.
	MemberCount, MemberIDSum uint64
	// LeaderID is 0 if the member has no leader or does not serve. Term is that of the last applied entry.
	LeaderID, Term uint64
}

// MemberState is a member's answer to a poll. The member reads CommittedIndex after the request has arrived, then AppliedIndex,
// and then the other fields.
type MemberState struct {
	CommittedIndex, AppliedIndex, Snapshot, MemberID uint64
	Configuration
}

// memberStateSize is the size of an encoded MemberState.
const memberStateSize = 64

func (s *MemberState) listFields() [memberStateSize / 8]*uint64 {
	return [...]*uint64{&s.CommittedIndex, &s.AppliedIndex, &s.Snapshot, &s.MemberID, &s.MemberCount, &s.MemberIDSum, &s.LeaderID, &s.Term}
}

// ServePolls answers the polls on connection until it fails.
func ServePolls(connection net.Conn, readState func() MemberState) {
	connection = rpc.WrapSocket(connection)
	buffer := make([]byte, memberStateSize)
	for {
		if _, err := connection.Read(buffer[:1]); err != nil {
			return
		}
		state := readState()
		for index, field := range state.listFields() {
			binary.LittleEndian.PutUint64(buffer[8*index:], *field)
		}
		if _, err := connection.Write(buffer); err != nil {
			return
		}
	}
}

// PollingClient is a [Client] whose ReadSnapshot asks every member for its local state, which takes a fifth of the CPU of a
// read through Raft. It uses no clock for safety, and reads through Raft whenever a member is missing, slow or without a leader.
//
// Invariant: ReadSnapshot is linearizable. A client learns of a write only from a member that has committed it. So the highest
// committed index of all members covers every write that was observed before the poll, and so does a member that has applied it.
//   - A member serves only after it has applied a write of its own, so a restart does not lower its index.
//   - A new member starts only after another has applied its addition, so it cannot be missing from a complete poll.
//   - A removed leader may have committed more than the others know. A session therefore begins with a read through Raft,
//     which the remaining leader answers only once it has committed those entries, and ends when the configuration changes.
type PollingClient struct {
	*Client
	getView func() *clusterview.View
	dial    func(ctx context.Context, url, stream string) (net.Conn, error)
	timeout time.Duration

	// idleSession is nil while there is no session or a read uses it. hasSession is true while runSession runs.
	idleSession atomic.Pointer[pollSession]
	hasSession  atomic.Bool
}

// NewPollingClient returns a client that polls the live members in the view through dial.
func NewPollingClient(client *Client, getView func() *clusterview.View, dial func(ctx context.Context, url, stream string) (net.Conn, error)) *PollingClient {
	return &PollingClient{Client: client, getView: getView, dial: dial, timeout: pollTimeout}
}

// ReadSnapshot is [Client.ReadSnapshot]. Of concurrent calls, only one polls.
func (c *PollingClient) ReadSnapshot(ctx context.Context) (int64, error) {
	if snapshot, isPolled := c.pollSnapshot(); isPolled {
		return snapshot, nil
	}
	return c.Client.ReadSnapshot(ctx)
}

func (c *PollingClient) pollSnapshot() (snapshot int64, isPolled bool) {
	session := c.idleSession.Swap(nil)
	if session == nil {
		if !c.hasSession.Swap(true) {
			c.etcd.StartBackground(context.Background(), c.runSession)
		}
		return 0, false
	}
	snapshot, err := session.pollSnapshot(c.timeout)
	if err == nil || errors.Is(err, errUnapplied) {
		c.idleSession.Store(session)
	} else {
		session.fail(err)
	}
	return snapshot, err == nil
}

// runSession opens a session, and closes it when it fails or ctx ends.
func (c *PollingClient) runSession(lifetime context.Context) {
	defer c.hasSession.Store(false)
	ctx, fail := context.WithCancelCause(lifetime)
	session := &pollSession{fail: fail}
	if err := c.openSession(ctx, session); err != nil {
		fail(err)
	} else {
		c.idleSession.Store(session)
	}
	<-ctx.Done()
	c.logger.Debug("snapshot reads go through Raft", "error", context.Cause(ctx))
	for _, connection := range session.connections {
		_ = connection.Close()
	}
	retry.Sleep(lifetime, redialInterval)
}

func (c *PollingClient) openSession(ctx context.Context, session *pollSession) error {
	for _, member := range slices.DeleteFunc(c.getView().ListNodes(clusterview.MemberRole), func(n clusterview.Node) bool { return !n.IsLive }) {
		connection, err := c.dial(ctx, member.URL, PollStream)
		if err != nil {
			return err
		}
		session.connections = append(session.connections, rpc.WrapSocket(connection))
	}
	states, err := session.pollMembers(c.timeout)
	if err != nil {
		return err
	}
	if session.configuration, err = findConfiguration(states); err != nil {
		return err
	}
	_, err = c.Client.ReadSnapshot(ctx)
	return err
}

// pollSession is a connection to each member of one configuration. It ends at its first error, so an answer always belongs to
// the last request.
type pollSession struct {
	connections   []net.Conn
	configuration Configuration
	fail          context.CancelCauseFunc
}

func (s *pollSession) pollSnapshot(timeout time.Duration) (int64, error) {
	states, err := s.pollMembers(timeout)
	if err != nil {
		return 0, err
	}
	configuration, err := findConfiguration(states)
	if err == nil && configuration != s.configuration {
		err = fmt.Errorf("the configuration is %+v, expected %+v", configuration, s.configuration)
	}
	if err != nil {
		return 0, err
	}
	newest := slices.MaxFunc(states, func(a, b MemberState) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
	if slices.ContainsFunc(states, func(state MemberState) bool { return state.CommittedIndex > newest.AppliedIndex }) {
		return 0, errUnapplied
	}
	return int64(newest.Snapshot), nil
}

func (s *pollSession) pollMembers(timeout time.Duration) ([]MemberState, error) {
	buffer, states := make([]byte, memberStateSize), make([]MemberState, len(s.connections))
	for _, connection := range s.connections {
		if _, err := connection.Write(buffer[:1]); err != nil { // At most one byte is unread, so this does not block.
			return nil, err
		}
	}
	deadline := time.Now().Add(timeout)
	for index, connection := range s.connections {
		_ = connection.SetReadDeadline(deadline) // After an error, the read fails too.
		if _, err := io.ReadFull(connection, buffer); err != nil {
			return nil, err
		}
		_ = connection.SetReadDeadline(time.Time{}) // Its timer would wake the process.
		for position, field := range states[index].listFields() {
			*field = binary.LittleEndian.Uint64(buffer[8*position:])
		}
	}
	return states, nil
}

// findConfiguration returns the configuration on which states agree, if they are those of all its members, the leader included.
func findConfiguration(states []MemberState) (Configuration, error) {
	var polled Configuration
	for _, state := range states {
		polled.MemberCount, polled.MemberIDSum, polled.Term = polled.MemberCount+1, polled.MemberIDSum+state.MemberID, state.Term
		if state.MemberID == state.LeaderID {
			polled.LeaderID = state.LeaderID
		}
	}
	if polled.LeaderID == 0 || slices.ContainsFunc(states, func(state MemberState) bool { return state.Configuration != polled }) {
		return polled, fmt.Errorf("the states %+v are not those of all members under one leader", states)
	}
	return polled, nil
}
