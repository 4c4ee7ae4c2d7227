// Package failpoint injects faults at named steps of a binary built with
// `-tags failpoints`. In any other build its functions compile to nothing.
//
// The environment variable ZORVANE_FAILPOINTS holds comma-separated name=action
// pairs. A running node also takes PUT /failpoints/NAME with the action as the
// body. An action is "error" (a temporary one), "exit",
// "stop" (SIGSTOP) or "sleep:DURATION";
// the prefix "once:" clears it after one hit. IsSet accepts any action.
//
// If ZORVANE_FAILPOINT_DIRECTORY is set, a node on Linux also follows the pairs
// in the file of its name there, which outlast a restart, and has failpoints
// that act below every library, etcd included:
//
//	disk/sync      hit before each fsync and fdatasync; an error becomes EIO
//	disk/full      any action makes every write to a regular file fail
//	network/mark   the TTL of the packets of outgoing connections; accepted connections use the next value
//	network/drop   space-separated TTLs of the incoming packets that the kernel drops
package failpoint
