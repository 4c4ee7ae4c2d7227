package tuning

import "time"

// Roles holds the runtime settings of each role. Query workers have little timer slack, because a sleeping scheduler
// thread delays their tasks of 1 ms by that much. They and the compactors keep their processors, because they work in bursts
// on all of them. A role whose tasks can take milliseconds keeps a second processor for the network.
var Roles = map[string]Settings{
	"gateway":      {TimerSlack: 2 * time.Millisecond, BallastBytes: 128 << 20, MinProcessors: 2},
	"queue":        {TimerSlack: 2 * time.Millisecond, BallastBytes: 32 << 20, MinProcessors: 1},
	"writer":       {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, MinProcessors: 2},
	"compactor":    {GCPercent: 25, TimerSlack: time.Millisecond, BallastBytes: 32 << 20},
	"deduplicator": {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, MinProcessors: 1},
	"metastore":    {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, MinProcessors: 1},
	"catalog":      {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, MinProcessors: 2},
	"query-worker": {TimerSlack: 250 * time.Microsecond, BallastBytes: 256 << 20},
	"object-store": {TimerSlack: time.Millisecond, BallastBytes: 32 << 20, MinProcessors: 2},
}
