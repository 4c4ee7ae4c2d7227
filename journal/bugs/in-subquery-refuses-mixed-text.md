# One stored date made `field IN (SELECT payload ->> 'x' ...)` fail

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** The query got 400, `"shoes" is not a timestamp`.
- **Cause:** The list for a subject that is no string held that candidate as a time, so all others had to be times.
- **Fix:** That list converts only numbers and booleans. A subject whose type is a time already converts its candidates.
- **Test:** `TestInSubqueryAcceptsDateAmongExtractedText`.
