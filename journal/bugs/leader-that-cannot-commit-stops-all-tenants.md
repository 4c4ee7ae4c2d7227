# A leader that lost large packets stopped all commits

- **Found by:** An independent model tester of the queue.
- **Symptom:** With a wrong MTU on one node, 0 of 12,000 acknowledged events were visible after 45 s.
- **Cause:** Liveness rested on small heartbeats, and a transfer of leadership waits for entries that could not arrive.
- **Fix:** Each bulk connection carries a padded probe. A node that most peers cannot exchange bulk messages with yields and is unready. A leader without commits asks its best follower to campaign, after 2 s with a known fault and 10 s without. A penalty for a fixed time was rejected: the leadership would return, and stall again, after each one.
- **Cost:** 9 kB/s per peer and WAL. A fault on a single link is not reported.
- **Test:** `TestNodeWithoutBulkMessagesGivesUpItsLeadership` and `TestLeaderThatCommitsNothingAbdicatesWithoutAKnownFault`. `TestSlowNetworkAndDisksChangeNoLeaderAndNoHealth` guards against flapping.
