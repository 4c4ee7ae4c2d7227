package metastore

import "time"

// SetTimeout replaces pollTimeout.
func (c *PollingClient) SetTimeout(timeout time.Duration) { c.timeout = timeout }

// HasIdleSession reports whether the next read polls.
func (c *PollingClient) HasIdleSession() bool { return c.idleSession.Load() != nil }
