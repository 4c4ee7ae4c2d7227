// Package failpoint injects faults at named steps of a binary built with
// `-tags failpoints`. In any other build its functions compile to nothing.
//
// The environment variable ZORVANE_FAILPOINTS holds comma-separated name=action
// pairs. A running node also takes PUT /failpoints/NAME with the action as the
// body. An action is "error", "exit", "stop" (SIGSTOP) or "sleep:DURATION";
// the prefix "once:" clears it after one hit. IsSet accepts any action.
package failpoint
