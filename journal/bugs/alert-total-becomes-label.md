# A rule that grouped by a total never fired

- **Found by:** An independent test of alerts.
- **Symptom:** A rule for a share of the total fired and resolved in each window, and with `for` it never fired. No release had this.
- **Cause:** The fix of merged rows made each outermost group key a label, including a total that changes in each window.
- **Fix:** A key that an aggregate computes is a value if the other keys determine it: through a subquery's own group keys, the equalities of a join, or the partition of a window.
- **Cost:** A key that tells rows apart stays a label, even if it is a count that changes in each window, and the rule then has a warning. The search ends after 20,000 steps for each stage, and the key then stays a label.
- **Test:** `TestLabelsAreTheColumnsThatNoAggregateComputes`, `TestLabelThatIsAStatisticHasAWarning`.
