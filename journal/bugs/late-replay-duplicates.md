# The replay of a quarantined record stored duplicates

- **Found by:** A reading of the code.

## Event keys were not claimed

- **Symptom:** A writer cannot read a record's header, as with a newer version during an upgrade. The replay then stores events that another
  request already has. This was not reproduced on processes.
- **Cause:** The controller claimed only the request of such a record, with code of its own.
- **Fix:** A writer claims the request and its events, as for a pointer or a deferred claim. The controller's code is removed.
- **Cost:** That replay needs a live writer that can read the record.
- **Test:** `TestRecordWithAnUnreadHeaderIsReplayedWithoutItsDuplicateEvents`.

## A replay after the window

A script corrupts every copy of some payloads, retries their requests, and restores the payloads after the window.
10 requests had 15 rows. The request ID is only in the unreadable bytes, so the retry's claim expires before anything can be compared with it.
These designs were considered:

| design | verdict |
|---|---|
| Suspend expiry, as for a deferred claim | A lost payload usually never returns. Claims would fill half of their budget, which turns off content keys and throttles event IDs for all tenants |
| Put the request ID in the pointer, and claim it | An unreadable copy would suppress an intact retry, which is a loss |
| Put it there, and look it up at each sweep without claiming | A sweep can be further apart than a short window, or fail |
| **Put it there, and look it up before each trim of the claims** | Chosen |

- **Fix:** Version 2 of the pointer has the request ID. Before a trim, the controller looks up the quarantined pointers in one batch, and
  removes those whose winner is another copy that is not quarantined itself. If that fails, the trim waits, as for a deferred claim.
- **Cost:** 17 bytes in each pointer. An equal request replaces an unreadable one however late it is sent.
- **Tests:** `TestUnreadablePointerIsDroppedBeforeTheClaimOfItsRetryExpires`, `TestUnreadablePointerIsDroppedOnlyForAStoredWinner`,
  `TestClaimsExpireOnlyAfterDuplicatePointersAreDropped`, `TestLookupFindsEveryEarlierWinnerAndLogsNothing`.
- **Event IDs** are only in the unreadable bytes. At 16 bytes for each event, they would put much of the traffic back into the queue. So a replay
  [compares its events with the stored rows](../stored-request-ids.md#events). Test: `TestPayloadThatReturnsAfterTheWindowRepeatsNoEventID`.
- **Tried before that:** A build suspended expiry while any pointer is quarantined, up to half of a claims WAL. The script passed. But another tenant reused
  an event ID 20 s after a window of 3 s, got 200, and had 1 row for 2 events. A lost payload would cause such losses for its whole retention, so it was not kept.

## A new controller and an unreadable pack

- **Symptom:** The pack of some quarantined pointers was unreadable when the catalog restarted. After retries, the window and a repair, 10 requests had 20 rows.
- **Cause:** The controller read each request ID from the pack, cached it for its term, and skipped a pack that it could not read.
- **Fix:** The reason in the entry has the request ID, so the read and the cache are gone.
- **Test:** `TestUnreadablePointerIsDroppedOnlyForAStoredWinner`, whose pack now has no pointer.
