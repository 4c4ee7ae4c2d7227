# `zorvane key revoke acme ..` deleted the tenant

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** exit status 0, no question, and the tenant was gone with its events.
- **Cause:** `url.PathEscape` keeps `..`. `http.ServeMux` redirected `DELETE .../acme/keys/..` to the clean path, and the client followed with the same method. `node undrain .` and dashboard IDs had the same fault.
- **Fix:** the gateway answers 404 to a `PUT`, `PATCH` or `DELETE` whose path is not clean. The client refuses such a path too, because a proxy may resolve it before the gateway sees it.
- **Test:** `TestDotSegmentsDeleteNothing`.
