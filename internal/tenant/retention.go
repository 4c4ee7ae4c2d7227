package tenant

// MaxRetention is the longest valid retention.
const MaxRetention = maxDuration

// EarlierRetention is a longer retention that a table had up to UntilSnapshot.
type EarlierRetention struct {
	Retention     Duration `json:"retention"`
	UntilSnapshot int64    `json:"until_snapshot"`
}

// RetentionHistory holds the longer retentions that updates have replaced.
type RetentionHistory struct {
	// EarlierRetention is zero unless an update that omitted the retention has shortened it. It stays in force for the
	// events that were committed before that update.
	EarlierRetention EarlierRetention `json:"earlier_retention,omitzero"`
	// ReplacedRetention is the longest retention that an update has lowered, and the snapshot of the last such update. For a
	// grace period after it, the events that only the lower one expires can be brought back.
	ReplacedRetention EarlierRetention `json:"replaced_retention,omitzero"`
}

// RetentionPolicy decides when the events of a table expire.
type RetentionPolicy struct {
	Retention Duration
	RetentionHistory
}

// GetRetention returns the retention of the events that were committed at snapshot.
func (p RetentionPolicy) GetRetention(snapshot int64) Duration {
	if snapshot <= p.EarlierRetention.UntilSnapshot {
		return max(p.Retention, p.EarlierRetention.Retention)
	}
	return p.Retention
}

// PlanChange returns the history after an update to retention. An UntilSnapshot of 0 stands for the snapshot of that update.
func (p RetentionPolicy) PlanChange(retention Duration, isExplicit bool) RetentionHistory {
	switch {
	case retention >= p.Retention:
		return p.RetentionHistory
	case isExplicit:
		return RetentionHistory{ReplacedRetention: EarlierRetention{Retention: max(p.GetRetention(0), p.ReplacedRetention.Retention)}}
	default:
		return RetentionHistory{EarlierRetention: EarlierRetention{Retention: p.GetRetention(0)}, ReplacedRetention: p.ReplacedRetention}
	}
}

// GetDefaultRetentionPolicy returns the policy of the built-in tables that have no limits of their own.
func (t *Tenant) GetDefaultRetentionPolicy() RetentionPolicy {
	return RetentionPolicy{Retention: t.Limits.Retention, RetentionHistory: t.RetentionHistory}
}

// GetRetentionPolicy returns the policy of table. The events of an unknown table are kept: t may be older than its declaration, or a
// restore may have lost that.
func (t *Tenant) GetRetentionPolicy(table Table) RetentionPolicy {
	switch limits, isDeclared := t.Limits.Tables[table]; {
	case isDeclared:
		return RetentionPolicy{Retention: limits.Retention, RetentionHistory: t.TableRetentions[table]}
	case table.IsBuiltin():
		return t.GetDefaultRetentionPolicy()
	default:
		return RetentionPolicy{Retention: MaxRetention}
	}
}

// GetShortestRetention returns the shortest retention of any table.
func (l *Limits) GetShortestRetention() Duration {
	shortest := l.Retention
	for _, table := range l.Tables {
		shortest = min(shortest, table.Retention)
	}
	return shortest
}
