# A running metastore member was evicted after one missed call

- **Found by** `TestVoterThatAnswersWithoutALeaseIsNotEvicted`, on an overloaded machine.
- **Symptom:** a member that answered calls but had no lease yet was removed from the voters.
- **Cause:** the leader called it only once, at the end of the eviction delay, with a timeout of 1 s.
- **Fix:** the leader calls it throughout the delay, and any answer restarts the delay.
- **Test:** the same test, whose member now misses its first call.
