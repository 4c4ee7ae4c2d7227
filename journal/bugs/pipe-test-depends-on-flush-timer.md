# A test of pipes failed when the flush timer moved a chunk boundary

- **Found by** 2 of 8 runs of `internal/cli/upload` with `-race` on a loaded host.
- **Symptom:** `TestNewEventsAfterALongRepeatedStartAreSentWhileThePipeIsOpen` never saw 10,105 lines. Of 40 copies on 2 CPUs, 14 stored 12,824.
- **Cause:** the test assumed that the interrupted pipe's first chunk has 10,000 events. Its input takes two reads. If the first read's 7,281 events took
  over 1 s, the flush timer could end the chunk there. The second pipe then differed inside the next chunk, and stored that chunk's 2,719 equal events again, with a notice.
- **Fix:** the test was wrong. `uploadPipe` disables the flush timer through a new field of `Uploader`, and live pipes keep it. The test's input, count and timeout are the same.
  With the process stopped for 1 s at random times, it failed 3 of 20 runs before and 0 of 20 after.
- **Cost:** none. The command behaves as before, and docs/cli.md now says what such a pipe stores.
- **Not done:** a pipe that differs inside a chunk [does not skip that chunk's equal events](changed-pipe-duplicates.md). Only 16-bit hashes cover them, so a collision would lose an event.
- **Test:** `TestPipeThatDiffersInsideARecordedChunkRepeatsOnlyThatChunk` forces such a boundary, and checks that a rerun of either pipe repeats nothing.
