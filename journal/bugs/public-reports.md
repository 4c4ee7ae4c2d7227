# Faults of `zorvane ingest` with signals, rotation and compression

An independent model tester of the clients found them. SIGTERM dropped lines that had been read. A rotated log with a repeated stack trace was "edited". Truncation during an upload stored half a line. A gzip member or a 3-byte line in an open pipe was not sent. These were refused: `pzstd` and `zstd --long=30` output, padded gzip, a leading hole, and a file name that is not UTF-8. An OTLP file that began with metrics was read as plain JSON.

- **Cause.** One context ended both reading and sending. Any 32 shared samples meant an edit. The end of a truncated file looked like its real end. The rest were defaults of the decompressors and the argument parser, and missing signatures.
- **Fix.** Sending outlasts the signal. Shared lines without timestamps are no edit in a file that has timestamps. Each read of a file checks that the bytes before it are unchanged. Gzip is read by member.
- **Cost.** One more read of 4 KiB per 256 KiB. A zstd input may ask for a window of 2 GiB.
- **Test.** `TestInterruptionSendsWhatWasRead`, `TestTimestampsDistinguishCopyFromRotation`, `TestTruncationDuringUploadStoresNoFragment`, `TestCompressedStreamVariants`, `TestFramingIsNotAnEvent`, `TestEachLineOfAnOTLPFileGoesToItsEndpoint`, `TestIngestKeepsTheBytesOfFileNames`.
