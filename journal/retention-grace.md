# Undoing a lowered retention

## Problem

`retention=30s`, meant as `30d`, deleted a tenant's events at the next sweep, with no question and no log line. A question in the CLI does not
protect the API or a script, so the deletion itself has to be reversible. The options were compared by reading the code; only the last was built.

| option | verdict |
|---|---|
| Apply a lower retention only after a delay | Limits must take effect within seconds. Nobody would notice the mistake before it was final |
| Filter the files in the catalog's listing | Answers would change within one snapshot, and compaction would merge hidden rows with visible ones |
| Clear the bit in the entry's removed items | The catalog's file lists and the garbage collector rely on that set only growing |
| Hold removed segments, and restore them by a compaction job | Chosen. Hiding and restoring are ordinary swaps, and one swap adds the copy and releases its source, so rows return once |

## Costs

- A restore copies the bytes, from up to 256 packs per sweep.
- A held segment keeps its whole pack, with other tenants' removed bytes, for the grace period.
- Lowering a retention no longer frees a full store at once.

## Edge cases

- Events that arrive during the mistake need protection too. Holding them in the writers' packs would keep one pack every 3 s, or 86,400 in 72 hours.
  They now expire only after their first compaction.
- A second reduction must not replace the protected retention, so the tenant keeps the longest one.
- A restored file in the writer tier would reach a tail as new events.
- The catalog takes equal row counts of added and removed files as proof of a compaction, and lets queries substitute one for the other. A restore beside an
  expiry could match by chance, so an update that touches held items records no such pair.
