# A pipe that is rerun without its checkpoint is stored twice

It is a documented limit of `zorvane ingest`, and is still open. These options were reasoned through, not built:

| option | why not |
|---|---|
| Refuse, or warn | Without a checkpoint, a rerun has the input and the state of a first run, so every pipe would be refused |
| Keys from the contents, as for a file | A live pipe is cut by a timer, so the rerun's requests have other events |
| Cuts from the contents | An event would wait without limit for the next cut |
| A key for each event | That is `event_id_field`, at 28 bytes of claims per event. As a default it would drop the equal output of two hosts or two runs, which turns a duplicate into a loss |

The interrupted run now says that the rerun depends on `--checkpoint-dir`. `test/knownbugs/ingest/pipe-without-checkpoint-duplicates.py` shows the bug.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
