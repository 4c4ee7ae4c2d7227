package tuning

import "time"

// Roles holds the runtime settings of each role. Query workers have little timer slack, because a sleeping scheduler
// thread delays their tasks of 1 ms by that much. They and the compactors keep their processors, because they work in bursts on all of them.
var Roles = map[string]Settings{
	"gateway":      {TimerSlack: 2 * time.Millisecond, BallastBytes: 128 << 20, ScalesProcessors: true},
	"queue":        {TimerSlack: 2 * time.Millisecond, BallastBytes: 32 << 20, ScalesProcessors: true},
	"writer":       {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, ScalesProcessors: true},
	"compactor":    {GCPercent: 25, TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"deduplicator": {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, ScalesProcessors: true},
	"metastore":    {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, ScalesProcessors: true},
	"catalog":      {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, ScalesProcessors: true},
	"query-worker": {TimerSlack: 250 * time.Microsecond, BallastBytes: 256 << 20},
	"object-store": {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, ScalesProcessors: true},
}
