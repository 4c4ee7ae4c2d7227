package quota

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/zorvane/zorvane/internal/platform/clock"
	"github.com/zorvane/zorvane/internal/platform/crc32c"
	"github.com/zorvane/zorvane/internal/tenant"
)

// savedFileHeader is the magic number and the version of docs/formats/quota.md.
const savedFileHeader = "ZVQB\x01"

// savedBucket is a bucket that is far from full, at SavedAt.
type savedBucket struct {
	Tenant      string    `json:"tenant"`
	Incarnation uint64    `json:"incarnation"`
	Rate        Amount    `json:"rate"`
	Burst       Amount    `json:"burst"`
	Balance     Amount    `json:"balance"`
	DebtID      uint64    `json:"debt_id"`
	SavedAt     time.Time `json:"saved_at"`
}

// bucketFile keeps the depleted buckets across a restart of all gateways. It is not synced: its loss costs one burst or debt.
type bucketFile struct {
	path string
	// writeMutex is held during a write, so that the callers that wait for it share the next one.
	writeMutex sync.Mutex

	mutex   sync.Mutex // Guards the fields below.
	buckets map[tenant.Ref]savedBucket
	isDirty bool
}

// OpenFile loads the buckets that an earlier process saved at path, and keeps saving them there. After an error the limiter starts
// with full buckets. Call it before the first request.
func (l *Limiter) OpenFile(path string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.file.path = path
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	buckets, err := decodeBuckets(content)
	if err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	for _, saved := range buckets {
		// The revision is left at 0, because a restore of the metastore may have lowered it.
		state := newLedger(l.getNow()-max(clock.Now().Sub(saved.SavedAt), 0), &leaseRequest{Quota: Quota{Rate: saved.Rate, Burst: saved.Burst}})
		state.ownerID, state.bucket.balance, state.debtID = l.ownerID, saved.Balance, saved.DebtID
		l.ledgers[tenant.Ref{ID: saved.Tenant, Incarnation: saved.Incarnation}] = state
	}
	l.file.isDirty = true
	return nil
}

func encodeBuckets(buckets []savedBucket) []byte {
	body, _ := json.Marshal(buckets) // Every amount is finite.
	return append(binary.LittleEndian.AppendUint32([]byte(savedFileHeader), crc32c.Checksum(body)), body...)
}

func decodeBuckets(content []byte) (buckets []savedBucket, err error) {
	rest, hasHeader := bytes.CutPrefix(content, []byte(savedFileHeader))
	if !hasHeader || len(rest) < 4 || binary.LittleEndian.Uint32(rest) != crc32c.Checksum(rest[4:]) {
		return nil, errors.New("the file has another version or a wrong checksum")
	}
	err = json.Unmarshal(rest[4:], &buckets)
	return buckets, err
}

// setBucket records the bucket of a ledger that was refilled just now.
func (f *bucketFile) setBucket(ref tenant.Ref, state *ledger) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.buckets == nil {
		f.buckets = map[tenant.Ref]savedBucket{}
	}
	b := &state.bucket
	f.buckets[ref], f.isDirty = savedBucket{
		Tenant: ref.ID, Incarnation: ref.Incarnation, Rate: b.quota.Rate, Burst: b.quota.Burst, Balance: b.balance, DebtID: state.debtID, SavedAt: clock.Now(),
	}, true
}

// retainBuckets removes the buckets for which isKept is false.
func (f *bucketFile) retainBuckets(isKept func(tenant.Ref) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count := len(f.buckets)
	maps.DeleteFunc(f.buckets, func(ref tenant.Ref, _ savedBucket) bool { return !isKept(ref) })
	f.isDirty = f.isDirty || len(f.buckets) < count
}

// saveChanges returns once the file has every earlier change. After a failure, the next change repeats the write.
func (f *bucketFile) saveChanges() {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	isDirty, buckets := f.isDirty, []savedBucket(nil)
	if f.isDirty = false; isDirty {
		buckets = slices.Collect(maps.Values(f.buckets))
	}
	f.mutex.Unlock()
	if isDirty && f.path != "" && os.WriteFile(f.path+".new", encodeBuckets(buckets), 0o600) == nil {
		_ = os.Rename(f.path+".new", f.path)
	}
}
