package writer

import (
	"context"
	"sync"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

// encodeFunc drops the duplicate events of records, sets the entry and the data of pack, and returns the encoder that takes the data back.
type encodeFunc func(ctx context.Context, pack *pendingPack, records []record) (*packEncoder, error)

// encoderPool bounds the overflow packs that are encoded at once. Tenants share it by weight, however many partitions each has.
type encoderPool struct {
	isCompressed bool
	scheduler    *fairqueue.Scheduler
	// oversizedSlot lets one overflow cycle at a time decode an oversized record, whatever the number of cores.
	oversizedSlot *fairqueue.Scheduler

	mutex sync.Mutex
	// idle is a stack, so that a low load touches the buffers of only one encoder.
	idle []*packEncoder
}

func newEncoderPool(isCompressed bool) *encoderPool {
	return &encoderPool{isCompressed: isCompressed, scheduler: fairqueue.NewScheduler(processorCount), oversizedSlot: fairqueue.NewScheduler(1)}
}

// takeEncoder requires a slot of the scheduler.
func (p *encoderPool) takeEncoder() (encoder *packEncoder) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return newPackEncoder(p.isCompressed)
	}
	encoder, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	return encoder
}

func (p *encoderPool) releaseEncoder(encoder *packEncoder) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, encoder)
}

// encodeShared is an encodeFunc that waits for no overflow pack.
func (w *writer) encodeShared(ctx context.Context, pack *pendingPack, records []record) (*packEncoder, error) {
	if err := w.dropDuplicateEvents(ctx, &pack.scope, records); err != nil {
		return nil, err
	}
	pack.commit.Pack, pack.data = w.sharedEncoder.encodePack(records)
	return w.sharedEncoder, nil
}

// acquireSlot charges the tenant of the first record, which is the only one unless the pool of overflow partitions is exhausted.
func (w *writer) acquireSlot(ctx context.Context, scheduler *fairqueue.Scheduler, records []record) (release func(), err error) {
	tenantID, weight := "", 1.0
	if len(records) > 0 {
		if owner, exists := w.Views.GetView().GetTenant(records[0].Tenant.ID); exists {
			tenantID, weight = owner.ID, owner.Limits.Weight
		}
	}
	slot, err := scheduler.NewJob(tenantID, weight).Acquire(ctx)
	if err != nil {
		return nil, err
	}
	return func() { slot.Release() }, nil
}

// encodeOverflow is an encodeFunc.
func (w *writer) encodeOverflow(ctx context.Context, pack *pendingPack, records []record) (*packEncoder, error) {
	if hasOversizedRecord(records) {
		release, err := w.acquireSlot(ctx, w.overflowEncoders.oversizedSlot, records)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	if err := w.dropDuplicateEvents(ctx, &pack.scope, records); err != nil {
		return nil, err
	}
	release, err := w.acquireSlot(ctx, w.overflowEncoders.scheduler, records)
	if err != nil {
		return nil, err
	}
	defer release()
	encoder := w.overflowEncoders.takeEncoder()
	defer w.overflowEncoders.releaseEncoder(encoder)
	pack.commit.Pack, pack.data = encoder.encodePack(records)
	return encoder, nil
}
