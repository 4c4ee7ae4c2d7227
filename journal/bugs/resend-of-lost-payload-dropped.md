# The resend of a lost payload was dropped

The markers of the first sections are gone, with their tests. [The last section](#the-pointer-flag) has what replaced them.

- **Found by:** An independent model tester of the core.
- **Symptom:** Ten requests of the bulk path were sent again after their payloads were lost. Each got 200, and only the 2 to 5 that had gone inline were visible.
- **Cause:** A writer had claimed the pointers before they became unreadable. A committed winner counted as stored, although it was committed as a quarantined pointer.
- **Fix:** Such a pointer gets a marker in the claim log. All copies of its request and events then compete under a derived ID, and so does its
  replay, so a payload that returns is still stored once. The marker follows the commit, and each replay repeats it.
- **Rejected:** A marker before the commit: a paused writer would mark a pointer that its successor has stored, and every retry would be a duplicate.
  An entry in `config/losses`: that list never shrinks, and its ranges would include stored records.
- **Cost:** One lookup for each batch of claims that has a loser, on either path.
- **Tests:** `TestResendOfAClaimedPointerWithALostPayloadIsStoredOnce`, `TestOnlyTheFirstReadableCopyWinsAfterTwoLostPayloads`.

## A resend before the marker

- **Symptom:** The resend followed its pointer in one partition, and lost to it although the writer had just found the pointer unreadable.
- **Fix:** A pipeline remembers its unreadable pointers. A copy that loses to one without a marker gets a deferred claim, and the next sweep stores it.
- **Test:** `TestResendBeforeTheMarkerOfALostPayloadIsKept`.

## A restore kept the marker

- **Found by:** An independent model tester of ingest.
- **Symptom:** A restore undid the quarantine, and the payloads were intact again. After keyed retries, 10 requests had 20 rows.
- **Cause:** The writer that read the pointer again claimed only the original ID. The retry saw the marker and won the derived one.
- **Fix:** In a restored cluster, every copy looks up its own marker. A marker that waits for the change log was rejected: resends would be dropped while no controller runs.
- **Cost:** In a cluster that has ever been restored, one more lookup for each batch of claims.
- **Test:** `TestMarkedPointerThatIsStoredAfterARestoreSuppressesItsRetry`.

## A former owner won the derived ID

- **Found by:** The same tester, from the code. It was not reproduced on processes.
- **Cause:** A paused writer could claim the derived ID for a copy that its successor had dropped. That copy would suppress the replay and every resend.
- **Fix:** After it has seen a marker, a writer checks its epochs in the metastore. Any later owner sees the marker too, and decides alike.
- **Test:** `TestFormerOwnerClaimsNoSuccessorOfAMarkedPointer`.

## A wrong guess: the claim of a dropped copy outlives the pointer's

A reading of the first fix suggested that the dropped copy would become the winner, and that the controller would then remove the pointer.
A deduplicator logs only claims that have no winner yet, so that copy has none. In three runs with windows of 7 to 12 s, the pointers stayed quarantined
past the window, and all 10 events appeared once the payloads returned. Two concurrent claims are both logged, but a tick would have to fall between their appends.
A delay of the trims until one takes both claims was built and removed: it doubled the window for all tenants after each lost payload.

## What the markers left open

A resend in another partition is claimed before any writer has found the loss. A claim does not say
whether its winner is a pointer, so every copy with an uncommitted winner would have to be deferred. That [was built](regrouped-request-partly-visible.md) and rejected.
A deferred copy is also dropped if a sweep reaches it between the commit and the marker, which a writer's crash extends to a minute.
From the code: a replay that has won the derived ID is final, so a second loss of its payload before the swap drops resends for the window.
- **Upgrades from builds before `65628e5`:** An independent model tester of the core showed 20 rows for 10 if such a build quarantined the pointers, since their reasons lack the request ID. Empty the quarantine first.
  A script showed it from `87bce16`, which was never released, with 17 rows for 10. The pointers of that build have no request ID either, so it is only in the unreadable payload.
  Pointers that `992c3ca` quarantined gave 10 rows, and `cda77a7` has no pointers.

### Reading the winner

In one build, a writer read the winner's partition from the committed position, with the payloads, and deferred the copy if the winner was unreadable.
The script passed in its one run. The build was not kept:

- A writer cannot tell that a cluster has no pointers, so the reads also run with `--bulk-path off`. In 30 s runs of about 4,300 requests and
  40 extra copies, one writer read 1,376 records again, and two or three writers none. Overload, which has more hedges and pending packs, was not measured.
- From the code: the read waits for the store, so an unavailable payload in one partition stops the writers of others. Deferring on every error would quarantine ordinary retries during a store's outage.
- It does not close the interval between the commit and the marker, in which the pointer may already be trimmed.

## The pointer flag

All three gaps have one cause: a copy was dropped unless a marker said that its winner was unreadable, and a marker can be late. The rule is now the
reverse. A copy is dropped for a pointer only on evidence that the pointer is stored, and is otherwise deferred.

- **Which winners need evidence:** the highest bit of a claim's offset says that the copy is a pointer. Inline traffic pays nothing, and no longer looks up markers.
- **The evidence** is the committed position, and then a catalog's list of quarantined records. One transaction writes both, so there is no interval between them.
- **Who replaces an unreadable winner:** the controller replays that pointer, and the copies that lost to it, one at a time for each tenant. Each looks itself up in
  the [stored files](../stored-request-ids.md). A payload that is lost again during its replay is still listed as unreadable, so that case needs no code.
  A paused writer and a restore need none either, since no claim is derived from state that they can undo.

| alternative | why not |
|---|---|
| Keep the markers, and add the flag | It closes the first gap only. A marker still follows its commit |
| Derived IDs, with the catalog's list in place of markers | By reasoning: the list shrinks. If pointer B is dropped for C and leaves the list, C's next claim takes B for stored and is dropped too. Following the chain by lookups repairs that, but is the marker again |
| Defer every copy of an uncommitted pointer | Hedges were about 1% of the requests in the runs above. A busy tenant would always have a deferred record, so `lag_seconds` would be `null` and `wait_for_ingest` would fail |
| Recognize a hedge by 16 bits of its hash in the claim | One resend in 65,536 would be dropped |

So each pointer makes a second claim, for an ID that only the appends of one upload share. That costs 28 bytes of claims for each request on the bulk path.
A deferred claim now blocks only the expiry of claims from within its own window, and a forced compaction waits only for earlier ones.

Old writers would take a flagged location for another copy, and drop the winner. So the flag needs cluster version 3, and until then new gateways append inline.
Claims that `4c553fa` made for pointers have no flag, which is why its quarantine should be empty before the upgrade.

**Tests:** those of `internal/ingest/writer/lost_payload_test.go`, with a real controller, and `TestResendOfALostPayloadThatIsDeferredAcrossAPauseAndARestore`.
