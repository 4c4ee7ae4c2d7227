package fairqueue

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// TenantLimiter is one weighted semaphore for each tenant. In front of a shared resource, it keeps a part of that for the other
// tenants, which a fair order alone does not if the resource is held for long. It is safe for concurrent use.
type TenantLimiter struct {
	capacity int64

	mutex   sync.Mutex // guards tenants and their userCount
	tenants map[string]*tenantSemaphore
}

type tenantSemaphore struct {
	*semaphore.Weighted
	userCount int
}

// NewTenantLimiter returns a limiter in which each tenant can hold capacity.
func NewTenantLimiter(capacity int64) *TenantLimiter {
	return &TenantLimiter{capacity: capacity, tenants: map[string]*tenantSemaphore{}}
}

// Acquire waits until tenant can hold amount more, or until it holds nothing if amount exceeds the capacity.
func (l *TenantLimiter) Acquire(ctx context.Context, tenant string, amount int64) error {
	err := l.addUsers(tenant, 1).Acquire(ctx, min(amount, l.capacity))
	if err != nil {
		l.addUsers(tenant, -1)
	}
	return err
}

// TryAcquire is Acquire without a wait, and reports whether it succeeded.
func (l *TenantLimiter) TryAcquire(tenant string, amount int64) bool {
	isAcquired := l.addUsers(tenant, 1).TryAcquire(min(amount, l.capacity))
	if !isAcquired {
		l.addUsers(tenant, -1)
	}
	return isAcquired
}

// Release ends one successful Acquire or TryAcquire with the same arguments.
func (l *TenantLimiter) Release(tenant string, amount int64) {
	l.addUsers(tenant, 0).Release(min(amount, l.capacity))
	l.addUsers(tenant, -1)
}

func (l *TenantLimiter) addUsers(tenant string, difference int) *tenantSemaphore {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	held := l.tenants[tenant]
	if held == nil {
		held = &tenantSemaphore{Weighted: semaphore.NewWeighted(l.capacity)}
		l.tenants[tenant] = held
	}
	if held.userCount += difference; held.userCount == 0 {
		delete(l.tenants, tenant)
	}
	return held
}
