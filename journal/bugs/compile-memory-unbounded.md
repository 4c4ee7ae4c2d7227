# Compiling a statement had no bound on memory or time

- **Found by:** Independent model testers of the query engine and of limits.
- **Symptom:** Statements of a few hundred bytes took gigabytes, or held CPU slots long after their timeout.
- **Cause:** An alias repeated a large constant without a charge. A character class counted as one instruction, and a full match printed its pattern code point by code point.
- **Fix:** Each use of a constant counts against 8 MiB, and large ones are not hashed. Classes are charged before parsing. A full match wraps the source text. Compilation still does not yield: it is refused past a fixed estimate of work.
- **Cost:** The new limits in docs/sql.md.
- **Test:** `TestCostlyConstantsAreRefusedInBoundedMemory`, `TestFullMatchKeepsFlagsAndQuotation`.
