# `--time-field` did not keep an event from being split

An independent model tester of the clients found it. 10 orders dated by `--time-field placed` became 30 events.

- **Cause.** The check for an envelope looked for times with the default settings only.
- **Fix.** A time counts with the command's settings or the default ones.
- **Cost.** As for CSV, the events depend on the flag. A rerun with another `--time-field` can take such a file for an edited or a new one.
- **Test.** `TestTimeFieldDatesTheRecordsOfAnEnvelope`, and the seeded `TestPrefixAndWholeFileStoreEachEventOnce`.
