package metastore_test

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/metadata/clusterview"
	"github.com/zorvane/zorvane/internal/metadata/metastore"
	"github.com/zorvane/zorvane/internal/metadata/metastore/metastoretest"
)

// raftSnapshot is the result of a read through Raft, since the store behind the fake members is empty.
const raftSnapshot = 0

type memberStates [3]metastore.MemberState

func newMemberStates() (states memberStates) {
	for index := range states {
		states[index] = metastore.MemberState{
			CommittedIndex: 10, AppliedIndex: 10, Snapshot: 7, MemberID: 1 << index,
			Configuration: metastore.Configuration{MemberCount: 3, MemberIDSum: 7, LeaderID: 1, Term: 2},
		}
	}
	return states
}

// fakeMembers answers polls with states.
type fakeMembers struct {
	states atomic.Pointer[memberStates]
	// While isPaused is true, the last member reads its state and answers only once resumed is closed.
	isPaused atomic.Bool
	resumed  chan struct{}
}

// openPollSession returns a client whose next read polls.
func openPollSession(t *testing.T, client *metastore.Client) (*metastore.PollingClient, *fakeMembers) {
	members := &fakeMembers{resumed: make(chan struct{})}
	members.states.Store(new(newMemberStates()))
	var contents clusterview.ViewContents
	for index := range 4 {
		contents.Nodes = append(contents.Nodes, clusterview.Node{Name: fmt.Sprint(index), URL: fmt.Sprint(index), Role: clusterview.MemberRole, IsLive: index < 3})
	}
	view := clusterview.NewView(contents)
	polling := metastore.NewPollingClient(client, func() *clusterview.View { return view }, func(_ context.Context, url, _ string) (net.Conn, error) {
		index, err := strconv.Atoi(url)
		local, remote := net.Pipe()
		go metastore.ServePolls(remote, func() metastore.MemberState {
			states := members.states.Load()
			if index == len(states)-1 && members.isPaused.Load() {
				<-members.resumed
			}
			return states[index]
		})
		return local, err
	})
	polling.SetTimeout(time.Minute)
	waitForPollSession(t, polling)
	return polling, members
}

func waitForPollSession(t *testing.T, polling *metastore.PollingClient) {
	require.Eventually(t, func() bool {
		_, _ = polling.ReadSnapshot(t.Context())
		return polling.HasIdleSession()
	}, time.Minute, time.Millisecond)
}

func TestPollIsAcceptedOnlyIfItCoversEveryCommit(t *testing.T) {
	client := metastoretest.Start(t)
	changeAll := func(change func(*metastore.MemberState)) func(*memberStates) {
		return func(states *memberStates) {
			for index := range states {
				change(&states[index])
			}
		}
	}
	for name, test := range map[string]struct {
		change       func(*memberStates)
		expected     int64
		keepsSession bool
	}{
		"all members agree":      {func(*memberStates) {}, 7, true},
		"one member is behind":   {func(s *memberStates) { s[0].CommittedIndex, s[0].AppliedIndex, s[0].Snapshot = 5, 4, 3 }, 7, true},
		"one member is ahead":    {func(s *memberStates) { s[2].CommittedIndex, s[2].AppliedIndex, s[2].Snapshot = 11, 11, 8 }, 8, true},
		"a commit is unapplied":  {func(s *memberStates) { s[1].CommittedIndex = 11 }, raftSnapshot, true},
		"one does not serve":     {func(s *memberStates) { s[1] = metastore.MemberState{} }, raftSnapshot, false},
		"one has no leader":      {func(s *memberStates) { s[2].LeaderID = 0 }, raftSnapshot, false},
		"one answers twice":      {func(s *memberStates) { s[2] = s[1] }, raftSnapshot, false},
		"one knows a new member": {func(s *memberStates) { s[1].MemberCount, s[1].MemberIDSum = 4, 15 }, raftSnapshot, false},
		"none has a leader":      {changeAll(func(s *metastore.MemberState) { s.LeaderID = 0 }), raftSnapshot, false},
		"the leader is removed":  {changeAll(func(s *metastore.MemberState) { s.LeaderID = 8 }), raftSnapshot, false},
		"the leader has changed": {changeAll(func(s *metastore.MemberState) { s.LeaderID = 2 }), raftSnapshot, false},
		"the term has changed":   {changeAll(func(s *metastore.MemberState) { s.Term = 4 }), raftSnapshot, false},
	} {
		t.Run(name, func(t *testing.T) {
			polling, members := openPollSession(t, client)
			states := newMemberStates()
			test.change(&states)
			members.states.Store(&states)
			actual, err := polling.ReadSnapshot(t.Context())
			require.NoError(t, err)
			require.Equal(t, test.expected, actual)
			require.Equal(t, test.keepsSession, polling.HasIdleSession())
		})
	}
}

func TestLateAnswerOfAPausedMemberIsNeverUsed(t *testing.T) {
	polling, members := openPollSession(t, metastoretest.Start(t))
	members.isPaused.Store(true)
	polling.SetTimeout(time.Millisecond)
	actual, err := polling.ReadSnapshot(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, raftSnapshot, actual)

	states := newMemberStates()
	states[2].CommittedIndex, states[2].AppliedIndex, states[2].Snapshot = 11, 11, 8
	members.states.Store(&states)
	close(members.resumed)
	polling.SetTimeout(time.Minute)
	waitForPollSession(t, polling)
	actual, err = polling.ReadSnapshot(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 8, actual)
}
