# A proxy's page counted as a corrupt or missing copy

- **Found by** an independent model tester of storage.
- **Symptom:** 500 `corrupt_file` for an intact object, and `corrupt` or `missing` from `verify`.
- **Cause:** a short 200, any 416, any 200 to HEAD and any 404 to HEAD were taken for statements about the object.
- **Fix:** a short reply needs a `Content-Range`, a 416 with a body needs S3's code, and a HEAD needs `Last-Modified` or `ETag`. HTML is never an object. A GET confirms a 404 to HEAD. An `ETag` alone would not do, since static pages have one.
- **Tests:** `TestProxyPageIsNoEvidenceAboutAnObject`. One row of `TestRangeReplies` required the old reading of a short 200, and now has a `Content-Range`.
