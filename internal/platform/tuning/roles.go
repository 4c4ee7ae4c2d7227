package tuning

import "time"

// Roles holds the runtime settings of each role. Query workers have little timer slack, because a sleeping scheduler
// thread delays their tasks of 1 ms by that much.
var Roles = map[string]Settings{
	"gateway":      {TimerSlack: 2 * time.Millisecond, BallastBytes: 128 << 20},
	"queue":        {TimerSlack: 2 * time.Millisecond, BallastBytes: 32 << 20},
	"writer":       {TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"compactor":    {GCPercent: 25, TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"deduplicator": {TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"metastore":    {TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"catalog":      {TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"query-worker": {TimerSlack: 250 * time.Microsecond, BallastBytes: 256 << 20},
	"object-store": {TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
}
