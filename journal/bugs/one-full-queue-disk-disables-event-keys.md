# One full queue disk turned off event keys

- **Found by:** An independent model tester of the core.
- **Symptom:** With one of three disks full, 100 regrouped OTLP records had 145 to 150 rows, and every event ID got 429.
- **Cause:** A claims leader reported 100% of its budget once a spare file could not be allocated, and kept leading until its last spare.
  Gateways took that for stored claims. So did the controller, which then expires claims beside deferred ones, and counts time with a full queue.
- **Fix:** Heartbeats say whether a WAL is full. A claims leader reports 100% only if two members are, which is when the queue refuses data and
  claims must expire to drain it. Gateways then answer 503 `queue_full` to requests with event keys, instead of omitting content keys.
  They also keep measuring while the figure limits keys, so the first request after a recovery does not use an old one.
- **Rejected:** Reporting only the budget. Claims that fill all disks below half of their budget would never expire.
- **Cost:** One byte in each message between queue nodes. With two full members among more than three nodes, OTLP and Loki requests with content keys are refused.
  With one member full and one down, the window does not advance. Three disks that another program had filled accepted requests again after 35 s, with a window of 15 s.
- **Tests:** `TestClaimsPartitionIsReportedFullOnlyWithTwoFullMembers`, `TestFullClaimsWALsRefuseContentKeysOnlyUntilTheyHaveSpace`.
