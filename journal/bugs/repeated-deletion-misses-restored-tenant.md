# A repeated `tenant delete` misses a tenant that a restore brings back

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a deletion gets 503, and the repeated command retries through a restore. It ends with 404, but the tenant and its keys work.
- **Cause:** the client sends `incarnation=0` after its GET gets 404, and `DeleteIncarnation` treats every other incarnation as missing, even an earlier one.
- **Open:** no fix was tried. The request could carry an upper bound on the incarnation, such as the revision of the GET.
- **Script:** `test/knownbugs/metastore/repeated-deletion-misses-restored-tenant.py`.
