# Nothing limited a gateway's client connections

- **Found by:** A reading of the code of `cda77a7`.
- **Symptom and cause:** Every connection was accepted, and held memory and a file descriptor.
- **Fix:** Beyond `--api-max-connections`, a new connection replaces the longest idle one, or is closed.
- **Test:** `TestConnectionLimitClosesTheOldestIdleConnectionOrElseTheNewOne`.
