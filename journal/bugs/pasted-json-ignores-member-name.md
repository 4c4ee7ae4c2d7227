# `search('"sender":"alice"')` matched `recipient`

- **Found by:** An independent model tester, who compared indexed with unindexed evaluation.
- **Symptom:** Any string or array field with the value matched, so the negation hid events. The count changed with compaction.
- **Cause:** The search of encoded chunks and the search of decoded ones each had a test of the field's name. Only the second knew of the suffix.
- **Fix:** Both call `Constraint.AllowsColumn`. The bug had hidden another: a member inside an array was searched only in an event without a field of its name.
- **Test:** `TestPastedJSONMatchesOnlyTheNamedMember`, `TestMixedKindsAreIndependentOfPruningAndLayout`.
