# A second process under a queue node's name stopped all commits

- **Found by:** An independent model tester.
- **Symptom:** After the writer and the deduplicator had restarted, 0 of 10 acknowledged events were visible after 40 s.
- **Cause:** The name's URL changed, but open connections stayed with the first process, which kept its leaderships. New connections
  reached the second process, which no peer answered.
- **Fix:** While its name has another URL, a process closes its accepted connections every second. Peers and clients dial the second
  process, which passes the rejoin gate like any empty or old disk. The roster fences the first.
- **Rejected:** Only yielding the leaderships leaves peers split between the two processes once one of them restarts.
- **Cost:** The second process needs both other members to rejoin. Until then, or until it ends, the partition lacks that vote.
- **Test:** `TestSecondProcessOfANameTakesOverFromTheLiveFirst`.
