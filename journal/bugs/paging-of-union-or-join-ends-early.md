# Paging a union, join or window ended after one page

- **Found by:** an independent model tester of the clients.
- **Symptom:** A `UNION ALL` by `_time` returned 10 of 50 events and no cursor.
- **Cause:** Only a plan that scans files had a cursor.
- **Fix:** A computed result has one too. Row numbers break its ties and shift as events arrive, so the cursor holds the `ORDER BY` key, the number of returned ties and the last row's hash. A first version hashed window outputs too, and repeated rows when `count(*) OVER ()` changed.
- **Cost and limits:** Each page computes the inputs again and sorts up to 10,000 more rows. Rows that tie with a page's last row can repeat if over 10,000 new ties arrive. If that row changes, vanishes or has identical copies, added ties can cause as many repeats, and removed ones as many skips.
- **Test:** `TestPagesOfComputedQueriesEqualTheWholeResult`, `TestPagesOfComputedQueriesReturnOldEventsOnceWhileTiesArrive`.
