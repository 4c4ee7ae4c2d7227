# The PostgreSQL port sent some averages of intervals as meaningless floats

- **Found by:** an independent test of the clients, with asyncpg.
- **Symptom:** `avg(_time - $1)` arrived as `1.78e-311` in place of `01:00:01`, without an error.
- **Cause:** Before a statement runs, an average is described as a float unless its argument is known to be a time. The encoder read any value of such a column as a float's bits.
- **Fix:** Only numbers are encoded as floats. Another kind fails with the existing message, which names the column and asks for a cast.
  Describing every average of a difference as text would give the right value here, but would turn the common `avg(finished_ms - started_ms)` into text for asyncpg.
- **Cost:** None.
- **Test:** `TestOnlyNumbersAreSentAsFloats`.
