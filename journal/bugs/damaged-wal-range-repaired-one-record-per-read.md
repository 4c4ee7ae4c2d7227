# A damaged WAL range was repaired at one record per read

- **Found by:** An independent model tester of the queue.
- **Symptom:** 389 of 30,000 events were visible 46 s after a segment was truncated.
- **Cause:** A read stopped at its first corrupt payload, and nothing else looked for damage.
- **Fix:** One failure verifies the whole segment, and each repair requests the next. All 30,000 were then visible after 2 s. The node is unready meanwhile, yields after 2 s, and counts repairs for `ZorvaneQueueDiskFailing`.
- **Cost:** The retained payloads of a damaged segment are read once or twice more.
- **Test:** `TestOneFailedReadRepairsTheWholeLogFile`.
