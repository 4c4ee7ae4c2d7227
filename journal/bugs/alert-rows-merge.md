# Rows merged into one instance

- **Found by:** An independent model tester of tenants' features. The form without a selected group key was found by an independent model tester of inputs like those of public bug reports.
- **Symptom:** A second failing service never fired, if the group key came from a subquery or was not selected.
- **Cause:** A group key counted as a value if an inner aggregate or a subquery computed it. Rows with equal labels were then discarded without a count.
- **Fix:** The outermost group keys are labels. A rule with values that omits one is refused. Rows that still have equal labels count in `truncated_count`, and fire the health alert. A saved rule gets its new labels at cluster version 4.
- **Cost:** An affected instance resolves and fires once under its new labels. Each rule is compiled once more when a gateway starts it.
- **Test:** `TestLabelsAreTheColumnsThatNoAggregateComputes`, `TestInvalidRulesAreRefusedWithTheirCause`, `TestRowsWithoutAnInstanceAreReported`, `TestRuleOfThePreviousReleaseGetsItsLabelsAtVersion4AndAWarning`.
