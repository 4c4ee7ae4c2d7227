# A time zone in the PostgreSQL startup message was ignored

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** With `options=-c timezone=Asia/Tokyo`, the session silently ran in UTC, although `SET TIME ZONE` is refused.
- **Cause:** The parameters of the startup message were not read.
- **Fix:** A zone in `options` or in `timezone`, as which libpq sends `PGTZ`, gets the error of `SET TIME ZONE`. Other names of UTC, such as `GMT` and `+00:00`, are accepted in both, so that such clients still connect.
- **Cost:** A client with another zone there must remove it.
- **No fix possible:** JDBC always sends its local zone as `TimeZone`, and a zone that a user sets under that spelling is the same on the wire. It is ignored, and the gateway reports `UTC`.
- **Test:** `TestStartupTimeZoneOtherThanUTCIsRefused`.
