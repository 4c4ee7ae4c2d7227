# A node stayed down after a second process used its name

- **Found by** the [promise audit](../promise-audit.md).
- **Symptom:** after the second process had ended, the first stayed unregistered until its restart, with `/readyz` 200.
- **Cause:** the second registration detached the session key from the first lease. Renewals of that lease still succeeded, and nothing else was checked.
- **Fix:** a node reads its record and session every 5 s. It is unready while another process holds the name, and registers again once the name is free. Two running processes do not alternate, because only a start takes a held name.
- **Cost:** one metastore read per node every 5 s.
- **Test:** `TestNodeRegistersAgainAfterADuplicateProcessEnds`.
