# A predicate did not equal a stored 0 or 1

- **Found by:** An independent check of clients' requests against the promises.
- **Symptom:** With `failed` stored as 0 or 1, `(status >= 500) = failed` matched 0 of 3 events in `WHERE` and in a join, and all 3 through `IN (subquery)` and `EXISTS`.
- **Cause:** The binder converted a predicate to a number only beside a constant number. A subquery's values are compiled in as constants, and a field's are not.
- **Fix:** If a predicate is compared with a value whose kind only the row shows, both sides count booleans, and text that spells one, as 0 or 1. The keys of a hash join are those converted operands.
- **Upgrade:** The first fix applied at once and kept `taskProtocol`. Mixed workers then summed both meanings, 60,000 of 200,000, and the checkpoints of slices kept that sum after the upgrade. An old compactor would also have erased less than new workers hid. The meaning now follows the search version, and the protocol is 4.
- **Cost:** One more call for each operand of such a comparison, which was not measured. `failed = true` is unchanged, and is NULL for a stored number.
- **Test:** `TestPredicateEqualsStoredZeroOrOne`, `TestPredicateOfSearchVersion1EqualsNoStoredNumber` and `TestCoordinatorSendsNoTaskToWorkersOfThePreviousRelease`. A predicate inside a subquery was [fixed later](subquery-predicate-equals-no-number.md).
