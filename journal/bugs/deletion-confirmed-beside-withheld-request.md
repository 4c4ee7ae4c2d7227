# A deletion was confirmed although a retry of a withheld request could undo it

- **Found by** a review of the design.
- **Symptom:** a deletion covered a withheld request, and returned 200. The client's retry with a valid key then stored the deleted events.
- **Cause:** a withheld request claims nothing and has no rows, so no writer can recognize its retry. The deletion counted it as done.
- **Fix:** the deletion hides its events, and gets `deletion_unconfirmed` until the tenant's withheld requests are released or discarded. Its repeat covers the retries that were stored meanwhile.
- **Cost:** the reply waits for an operator, as the erasure already did.
- **Left:** a discarded request leaves nothing, so its retry after the 200 is stored.
- **Test:** `TestEventsOfACutOffSideAreWithheldFromTheRevocationOn`.
