package overload

import (
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/fairqueue"
)

const (
	// pacerBurst is how long the share of a Pacer accumulates while it is unused.
	pacerBurst = 200 * time.Millisecond
	// pacerInterval separates the releases of waiting refusals.
	pacerInterval = 5 * time.Millisecond
)

// PacerConfig holds the parameters of a pacer. A share is in CPU seconds per second.
type PacerConfig struct {
	// Refusals start to wait once they take more than Share, and then get WaitingShare until none waits. That may be much less,
	// because the cost of waiting has then been paid: the clients have opened their connections.
	Share, WaitingShare float64
	// MaxWaitingCount bounds the waiting refusals. Further ones do not wait.
	MaxWaitingCount int
}

// Pacer bounds the CPU time that a process spends on refusals, by answering them late. A client that waits for its reply sends
// nothing on that connection or stream, whether or not it obeys Retry-After. It is safe for concurrent use.
//
// Invariants:
//  1. No refusal waits while all of them together stay within Share. A waiting one occupies a connection, which a proxy may
//     share with other tenants, and makes a client with an unbounded pool open another.
//  2. Waiting refusals are released in max-min fair order. So a tenant with few of them still gets them at once.
//  3. A refusal is released at its deadline whatever the share. So n connections add at most n refusals per maximum wait.
type Pacer struct {
	config    PacerConfig
	createdAt time.Time

	mutex sync.Mutex // Guards the fields below.
	queue *fairqueue.Queue[[]*refusal]
	// paidUntil is the time up to which the share has been spent.
	paidUntil    time.Duration
	isReleasing  bool
	waitingCount int
}

type refusal struct {
	cost     time.Duration
	released chan struct{}
}

// NewPacer returns a pacer whose share is unused.
func NewPacer(config PacerConfig) *Pacer {
	return &Pacer{config: config, createdAt: time.Now(), queue: fairqueue.NewQueue[[]*refusal](config.WaitingShare * float64(pacerBurst)), paidUntil: -pacerBurst}
}

// WaitForTurn returns when a refusal of tenant that takes the CPU time cost may be sent, and after maxWait at the latest.
func (p *Pacer) WaitForTurn(tenant string, cost, maxWait time.Duration) (hasWaited bool) {
	p.mutex.Lock()
	now := time.Since(p.createdAt)
	f := p.queue.OpenFlow(now, tenant, 1)
	if !p.isReleasing && p.paidUntil <= now {
		p.chargeRefusal(now, f, cost, p.config.Share)
		p.mutex.Unlock()
		return false
	}
	if p.waitingCount >= p.config.MaxWaitingCount || maxWait <= 0 {
		f.Close()
		p.mutex.Unlock()
		return false
	}
	p.waitingCount++
	r := &refusal{cost: cost, released: make(chan struct{})}
	f.State = append(f.State, r)
	p.queue.SetWaiting(f, true)
	if !p.isReleasing {
		p.isReleasing = true
		go p.releaseRefusals()
	}
	p.mutex.Unlock()

	select {
	case <-r.released:
	case <-time.After(maxWait):
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(f.State, r); index >= 0 {
			p.removeRefusal(f, index)
			f.Close()
		}
	}
	return true
}

// chargeRefusal also ends one use of f. It charges at most one burst, so that no refusal delays the others for longer.
func (p *Pacer) chargeRefusal(now time.Duration, f *fairqueue.Flow[[]*refusal], cost time.Duration, share float64) {
	p.paidUntil = max(p.paidUntil, now-pacerBurst) + min(time.Duration(float64(cost)/share), pacerBurst)
	p.queue.RecordGrant(f, float64(cost))
	f.Close()
}

// removeRefusal moves the refusals before index, not those after it, because the oldest leave first.
func (p *Pacer) removeRefusal(f *fairqueue.Flow[[]*refusal], index int) {
	p.waitingCount--
	copy(f.State[1:], f.State[:index])
	f.State[0], f.State = nil, f.State[1:]
	p.queue.SetWaiting(f, len(f.State) > 0)
}

// releaseRefusals runs while any refusal waits.
func (p *Pacer) releaseRefusals() {
	for isReleasing := true; isReleasing; {
		time.Sleep(pacerInterval)
		p.mutex.Lock()
		now := time.Since(p.createdAt)
		for f := p.queue.GetFirst(); f != nil && p.paidUntil <= now; f = p.queue.GetFirst() {
			r := f.State[0]
			p.removeRefusal(f, 0)
			p.chargeRefusal(now, f, r.cost, p.config.WaitingShare)
			close(r.released)
		}
		p.isReleasing = p.queue.GetFirst() != nil
		isReleasing = p.isReleasing
		p.mutex.Unlock()
	}
}
