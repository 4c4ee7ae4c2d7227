# Buckets of hours in a time zone ignored summer time

- **Symptom:** `time_bucket(INTERVAL 6 HOUR, t, 'Europe/Amsterdam')` started at 01:00, 07:00, 13:00 and 19:00 in July.
- **Cause:** As in DuckDB, a width of less than whole days counted elapsed time from the origin, which is in January.
- **Rejected:** Truncating the local time and converting it back, as for days. Both passes of a repeated hour then share their buckets, so an hourly
  chart shows twice the rate, and the first pass gets a start that lies after its events. Days had that fault where midnight repeats, as in Havana.
- **Fix:** A bucket starts whenever the zone's clock shows or skips a multiple of the width. The search walks back through the periods of constant offset.
  The result never decreases, so all widths now use the typed loop and the shortcut for a row group within one bucket.
  Over 200,000 events of one day, daily buckets took 12-15 ms before and 0.1 ms after, and hourly ones about 1 ms in both.
- **Test:** `TestZonedBucketFollowsSummerTime`, `TestZonedBucketsPartitionTime`.
