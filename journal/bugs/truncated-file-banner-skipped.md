# A truncated file's repeated start was skipped

It was a documented limit of `zorvane ingest`. A log with only a banner was truncated, and got the banner and one more line: 3 lines gave 2 rows.

- **Cause.** An append and a rewrite leave the same bytes, inode and birth time. The command guessed from the number of events.
- **Attempt.** A changed file that starts with all earlier events, none with a timestamp, was refused until `--resume` or `--again` decided. No threshold helps: a deterministic job can repeat any length, and a growing log is short at first.
- **Why it was undone.** It also refused every grown or copied file without timestamps, for which the release promises that only the new lines are stored. Five tests of that promise needed `--resume`. A scheduled job would have stopped sending all new lines, to save a repeated start that is skipped with a notice.
- **Still open.** Nothing in the file tells the two cases apart. A pipe's start is skipped too: a refusal would end its producer and lose the new lines, and storing it would repeat every interrupted export.
- **Evidence from the file system.** On ext4, 30 truncations never changed the inode, its generation or the birth time. They always changed the first physical block, and 30 appends never did.
  That detects a truncation, but does not decide: `cp live.log app.log` and `export > app.log` also truncate and write the earlier lines and more, and there the earlier lines are not new.
  `TestIngestCommandStoresEachLineOnce` does exactly that, and requires the skip.
- **Attempt for pipes.** Every repeated start without timestamps was stored, up to 10,000 events. Three tests of "a rerun stores each event once" failed, among them `TestRepeatedlyInterruptedPipeMatchesModel`.
- **Attempt with a refusal for pipes.** A pipe that repeated an untimed start failed before anything was skipped. Seven tests failed, among them `TestRerunStoresEachEventOnce`: the plain rerun of an
  untimed export is exactly that input. Saving the refused input to a file would keep it, but the rerun would still store nothing.
- **Attempt for short starts of files.** A grown file with under 32 earlier events, none with a timestamp, was stored whole. Thirteen tests failed, among them `TestCompletedLineRepeatsNoOtherLine`:
  a new log is then stored again on each run until it has 32 lines. A longer banner would still be skipped.
- **What follows the start does not decide.** `Starting shop 1.0` and `ERROR no database` are also a log that grew by one line, and the 41 lines of the restarted program are also an export that was interrupted after 40.
  A later timestamp in the next line fits both too.
- **No fix possible.** A restarted program and a rerun export can make the same system calls, with the same bytes at the same times. One must be stored and the other skipped, so
  any rule is wrong for one of them. Only the user knows, and says so with `--again` or `--resume`.
- **Tests.** The expected failures `truncated-file-banner-skipped.py` and `restarted-pipe-banner-skipped.py`.

**Superseded** by [the contract for sources](../resumable-upload.md), with Go tests in `internal/cli/upload`. The code and the scripts that are named above are gone.
