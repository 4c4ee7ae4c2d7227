package writer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zorvane/zorvane/internal/storage/objstore"
	"github.com/zorvane/zorvane/internal/storage/objstore/objstoretest"
)

// The store has space for two packs. The second one is overtaken by its successor, which cannot be committed before it.
func TestLaterPackGivesUpTheSpaceThatARefusedOneNeeds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var mutex sync.Mutex
	var names []string
	secondStarted, thirdStored := make(chan struct{}), make(chan struct{})
	f.backend.SetHook(func(ctx context.Context, operation objstoretest.Operation, name string) error {
		if operation != objstoretest.Put {
			return nil
		}
		mutex.Lock()
		if len(names) == 0 || len(names) == 1 && names[0] != name {
			if names = append(names, name); len(names) == 2 {
				close(secondStarted)
			}
		}
		isSecond := len(names) == 2 && names[1] == name
		mutex.Unlock()
		if isSecond {
			select {
			case <-thirdStored:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if len(f.backend.ListNames()) >= 2 {
			return objstore.ErrNoSpace
		}
		return nil
	})
	f.startWriter("writer-0")
	f.appendRecord(0, f.encodeRequest(0))
	f.readStored()
	f.appendRecord(0, f.encodeRequest(1))
	<-secondStarted
	f.appendRecord(0, f.encodeRequest(2))
	require.Eventually(t, func() bool { return len(f.backend.ListNames()) == 2 }, time.Minute, time.Millisecond)
	close(thirdStored)
	copyCounts, _ := f.readStored()
	require.Equal(t, map[int]int{0: 1, 1: 1, 2: 1}, copyCounts)
}
