package metastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvane/zorvane/internal/metadata/metaapi"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/etcdclient"
	"github.com/zorvane/zorvane/internal/metadata/metastore/internal/schema"
	"github.com/zorvane/zorvane/internal/tenant"
)

// A transaction takes no further write once it has this many keys or bytes.
const (
	maxSpaceTransactionKeys  = 1024
	maxSpaceTransactionBytes = 2 << 20
)

// spaceChange is what one write does to a tenant's values.
type spaceChange struct {
	operations               []clientv3.Op
	addedBytes, writtenBytes int64
}

// spaceWrite is one call of updateTenantValues.
type spaceWrite struct {
	ctx   context.Context
	owner tenant.Ref
	// keys are those that plan reads, and byteCount bounds the values that it writes.
	keys      []string
	byteCount int
	plan      func(context.Context, etcdclient.ReadSet) (spaceChange, error)
	// planMutex is held while plan runs, which it does not once ctx has ended.
	planMutex sync.Mutex
	done      chan error
}

func (w *spaceWrite) getAccountKey() string {
	return formatTenantPath(tenantSpaceAccountPrefix, w.owner)
}

// spaceWriter queues a client's writes to tenant space. They all change the total, so separate transactions would conflict. One is in
// flight at a time, with the next write of as many tenants as fit, in turn. The zero value is ready.
type spaceWriter struct {
	mutex sync.Mutex // Guards the fields below.
	// queues has the waiting writes of each tenant in turns.
	queues    map[string][]*spaceWrite
	turns     []string
	isRunning bool
}

// updateTenantValues is UpdateKeys for values of write.owner, within its shares.
func (c *connection) updateTenantValues(ctx context.Context, write *spaceWrite) error {
	ctx, cancel := context.WithTimeout(ctx, etcdclient.CallTimeout)
	defer cancel()
	write.ctx, write.done = ctx, make(chan error, 1)
	if c.spaceWriter.enqueue(write) {
		go func() {
			for writes := c.spaceWriter.takeWrites(); len(writes) > 0; writes = c.spaceWriter.takeWrites() {
				c.commitSpaceWrites(context.WithoutCancel(ctx), writes)
			}
		}()
	}
	select {
	case err := <-write.done:
		return err
	case <-ctx.Done():
		write.planMutex.Lock() // plan may use the caller's variables.
		defer write.planMutex.Unlock()
		return write.newTimeoutError()
	}
}

func (w *spaceWrite) newTimeoutError() error {
	return fmt.Errorf("%w: write documents of tenant %q: %w", metaapi.ErrUnavailable, w.owner.ID, w.ctx.Err())
}

// enqueue reports whether the caller must start to commit the writes.
func (s *spaceWriter) enqueue(write *spaceWrite) (mustStart bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queues == nil {
		s.queues = map[string][]*spaceWrite{}
	}
	if s.queues[write.owner.ID] = append(s.queues[write.owner.ID], write); len(s.queues[write.owner.ID]) == 1 {
		s.turns = append(s.turns, write.owner.ID)
	}
	mustStart, s.isRunning = !s.isRunning, true
	return mustStart
}

// takeWrites returns writes of different tenants. If there are none, the caller must stop.
func (s *spaceWriter) takeWrites() (writes []*spaceWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var keyCount, byteCount int
	for remaining := len(s.turns); remaining > 0 && keyCount < maxSpaceTransactionKeys && byteCount < maxSpaceTransactionBytes; remaining-- {
		id := s.turns[0]
		s.turns = s.turns[1:]
		queue := slices.DeleteFunc(s.queues[id], func(write *spaceWrite) bool { return write.ctx.Err() != nil })
		if len(queue) > 0 {
			writes, keyCount, byteCount = append(writes, queue[0]), keyCount+len(queue[0].keys), byteCount+queue[0].byteCount
		}
		if delete(s.queues, id); len(queue) > 1 {
			s.queues[id], s.turns = queue[1:], append(s.turns, id)
		}
	}
	s.isRunning = len(writes) > 0
	return writes
}

// plannedWrite is the outcome of one attempt at a write, before the shares are checked.
type plannedWrite struct {
	spaceChange
	owner   tenant.Tenant
	account spaceUsage
	// isUncounted is true if the account does not count the tenant's values yet, which have uncountedBytes.
	isUncounted    bool
	uncountedBytes int64
	err            error
}

// commitSpaceWrites applies writes of different tenants in one transaction. A write that is refused does not affect the others.
func (c *connection) commitSpaceWrites(ctx context.Context, writes []*spaceWrite) {
	keys := []string{tenantSpaceKey, schema.FullKey}
	for _, write := range writes {
		keys = append(append(keys, schema.TenantPrefix+write.owner.ID, write.getAccountKey()), write.keys...)
	}
	slices.Sort(keys)
	planned := make([]plannedWrite, len(writes))
	_, err := c.etcd.UpdateKeys(ctx, slices.Compact(keys), func(current etcdclient.ReadSet) (operations []clientv3.Op, _ error) {
		total, err := decodeOptionalValue[spaceTotal](current[tenantSpaceKey])
		if err != nil {
			return nil, err
		}
		var plans sync.WaitGroup // A plan can make further reads.
		for index, write := range writes {
			plans.Go(func() { planned[index] = c.planSpaceWrite(write, current, total.Period) })
		}
		plans.Wait()
		for index, write := range writes {
			operations = append(operations, planned[index].countChange(&total, write.getAccountKey())...)
		}
		if len(operations) > 0 && total.Period > 0 {
			operations = append(operations, clientv3.OpPut(tenantSpaceKey, schema.EncodeValue(total)))
		}
		return operations, nil
	})
	for index, write := range writes {
		write.done <- cmp.Or(err, planned[index].err)
	}
}

func (c *connection) planSpaceWrite(write *spaceWrite, current etcdclient.ReadSet, period int64) (p plannedWrite) {
	write.planMutex.Lock()
	defer write.planMutex.Unlock()
	if write.ctx.Err() != nil {
		return plannedWrite{err: write.newTimeoutError()}
	}
	if stored := current[schema.TenantPrefix+write.owner.ID]; stored != nil {
		p.owner, p.err = decodeTenant(stored)
	}
	if p.err != nil || p.owner.Ref() != write.owner {
		return plannedWrite{err: cmp.Or(p.err, metaapi.NewNotFoundError("tenant", write.owner.ID))}
	}
	if p.account, p.err = decodeOptionalValue[spaceUsage](current[write.getAccountKey()]); p.err == nil && p.account.Period == 0 && period > 0 {
		p.uncountedBytes, p.err = c.measureTenantValues(write.ctx, write.owner)
		p.isUncounted = p.err == nil
	}
	if p.account.advancePeriod(period); p.err == nil {
		p.spaceChange, p.err = write.plan(write.ctx, current)
	}
	return p
}

// countChange checks p against the tenant's shares, adds it to total, and returns its operations. They include the account even if
// nothing is counted, for invariant 1 of tenant space.
func (p *plannedWrite) countChange(total *spaceTotal, accountKey string) []clientv3.Op {
	addUsage := func(addedBytes, writtenBytes int64) {
		for _, usage := range []*spaceUsage{&p.account, &total.spaceUsage} {
			usage.StoredBytes += addedBytes
			usage.WrittenBytes += writtenBytes
		}
	}
	addUsage(p.uncountedBytes, 0)
	if p.err == nil && p.writtenBytes > 0 && total.Period > 0 {
		p.err = total.checkShares(&p.owner, &p.account, p.addedBytes, p.writtenBytes)
	}
	if p.err != nil {
		p.spaceChange = spaceChange{}
	}
	if len(p.operations) == 0 && !p.isUncounted {
		return nil
	}
	if total.Period > 0 {
		addUsage(p.addedBytes, p.writtenBytes)
	}
	return append(p.operations, clientv3.OpPut(accountKey, schema.EncodeValue(p.account)))
}
