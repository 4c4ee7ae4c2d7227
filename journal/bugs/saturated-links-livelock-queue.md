# Saturated links kept a healthy queue from recovering

- **Found by:** An independent model tester of disk and network faults.
- **Symptom:** At 1 Mbit/s per queue node, one burst caused 127 to 200 abdications and reports of a wrong MTU. The cluster had not recovered after 130 s.
- **Cause:** The timeouts for commits, bulk messages, writes and reads measured completion, not progress, and each restarted a transfer. A new leader also repeated its first append, with payloads, at every heartbeat.
- **Fix:** Received bytes count as progress. Peers echo the last probe, which tells a sender what is still in transit: it neither repeats that nor abdicates over it. That alone left one false MTU report, and a run that did not recover. So congested links also omit the probe's padding, get 16 s of silence, and keep a slow read.
- **Cost:** A lost append is repeated a tick or two later. Writes to sockets are split at 64 KiB. A leader that freezes within a reply holds its reader for 3 s.
- **Test:** `TestCongestedLinksCauseNoAbdicationAndNoRetransmission`, `TestBulkSilenceAfterCongestionIsAFaultOnlyIfItPersists`, `TestSlowConnectionReportsProgressAndDoesNotTimeOut`, `TestPayloadTransferTimesOutOnlyWithoutProgress`.
