# The test of stalled bodies timed out on starved CPUs

- **Found by** repeated CI runs: `TestStalledBodiesHoldOnlyTheirTenantsMemory` failed in 1 of 20.
- **Symptom:** its wait for the memory of three partial bodies ended after 30 s.
- **Cause:** the test. A growing body holds buffers of 8.5 and 34 MiB until the copy ends, and the wait passed during the copy. With two copies
  unfinished, the third body needed 134 MiB of the tenant's 128 MiB, and was correctly refused.
- **Fix:** the wait also requires that the smaller buffer is released. Limits, workload and assertions are the same.
- **Test:** with a delay of 500 ms before the copy, the third body was refused in 7 of 7 runs, and 2 timed out. With the fix, none of 10 runs had that refusal.
