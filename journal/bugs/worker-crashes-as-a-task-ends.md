# A query worker crashed as a task's last files were taken

- **Found by:** A run at [a quarter of the size](../quarter-size.md), once in 28 minutes on six workers. `03c4b5ae` has the same code.
- **Symptom:** `panic: semaphore: size < 0`. The worker restarted, and its fills lost their running steps.
- **Cause:** A task read the number of taken files twice: to see that some remain, and to count the goroutines to add. Between the two, other goroutines took the last file and counted past the end.
- **Fix:** It reads the number once.
- **Cost:** None.
- **Test:** `TestRaisingTheGoroutineCountAsTheItemsEndDoesNotPanic`, which crashed in 6 of 6 runs before.
