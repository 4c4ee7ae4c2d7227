# Concurrent `tenant update` commands undid each other

- **Found by** two independent model testers, of the operator's tools and of the clients.
- **Symptom:** both commands exited with 0, and one change was lost, also a raised retention. A burst that was set to its default value followed a later change of the rate.
- **Cause:** the command read all limits and wrote all of them back. It took a value that equalled its default for an unset one. `tenant create` also checked and then wrote, and an update beside a deletion created the tenant again.
- **Fix:** `PATCH` merges inside the metastore transaction, and `create_only` refuses an existing tenant there. The stored tenant records which of the two derived limits were set. Tenants stored without that record keep the old rule.
- **Tests:** `TestConcurrentTenantUpdatesAllApply`, `TestTenantUpdateKeepsExplicitLimits`. Both failed with the command's old steps behind the new client methods.
