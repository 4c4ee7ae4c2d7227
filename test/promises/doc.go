// Package promises checks the product's public guarantees from outside. It
// uses only the zorvane binary, cluster.json and the HTTP API, and imports no
// other package of this module.
//
// The default run is seeded and asserts no latency:
//
//	go test ./test/promises
//
// A longer run also checks the promised latencies, and needs an idle machine:
//
//	go test ./test/promises -timeout 30m -promises.timing -promises.duration 10m -promises.seed 2
//
// Two runs concentrate on one risk each, the order of snapshots and exactly-once storage during a spike:
//
//	ZORVANE_FLUSH_INTERVAL=100ms go test ./test/promises -run TestHistoryUnderFaults -promises.duration 5m \
//	    -promises.snapshot-clients 8 -promises.rapid-roles metastore,metastore,catalog
//	go test ./test/promises -run TestHistoryUnderFaults -promises.duration 5m \
//	    -promises.spike-clients 8 -promises.rapid-roles queue,writer,deduplicator
//
// One loses whole zones, and restarts other nodes as soon as `zorvane node check-stop` permits it. Another loses two
// members of a claims partition at once:
//
//	go test ./test/promises -run TestHistoryUnderFaults -promises.duration 5m -promises.zones
//	go test ./test/promises -run TestHistoryUnderFaults -promises.duration 5m -promises.queue-quorums
//
// A run against existing gateways injects no faults. Inject them from outside
// during -promises.duration, and repair them before -promises.settle-timeout
// has passed after that:
//
//	go test -c -o promises.test ./test/promises
//	./promises.test -test.v -test.run TestHistoryUnderFaults -promises.duration 5m \
//	    -promises.urls http://a:8420,http://b:8420 -promises.admin-token TOKEN
package promises
