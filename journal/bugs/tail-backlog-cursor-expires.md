# A tail cursor expired one second after it was issued

- **Found by:** independent model testers of queries and of request histories.
- **Symptom:** A tail that took over 45-90 s to page through one backlog got `tail_position_expired`.
- **Cause:** Catalogs forgot writers' commits by age, and all pages of a backlog need its first commit.
- **Fix:** Each tail call pins its stream on every catalog for at least 90 s. A listing that one catalog finds incomplete, as after its restart, is repeated on the others.
- **Cost and limits:** One call per tailed stream and catalog about every 15 s. A pin reaches back at most an hour, so that one tenant cannot stop garbage collection. Pins are in memory, and do not survive a restart of every catalog.
- **Test:** `TestEachTailPagePinsTheStartOfItsBacklog`, `TestRenewedPinKeepsOneStreamUpToTheMaximumAge`, `TestIncompleteListingIsRepeatedOnAnotherCatalog`.
