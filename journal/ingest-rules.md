# Drop and redact rules

## The problem

Tenants could filter only in their own collectors, which direct senders bypass. Rules must act before the queue, must not break exactly-once storage when they
change, and must cost other tenants nothing.

## Retries

The request ID is a hash of the body, so it needed no change. The anchor time under which it is stored must be taken before events are dropped.
Event keys were the difficulty, because the writer computes them from the record's rows.

| option | result |
|---|---|
| Keys of the redacted rows | Two events with the IDs `ann@example.com` and `bob@example.com` become one: a loss. A regrouped retry after a change of rules is stored twice |
| Never redact the fields of keys | The ID stays on disk. A content key has every field |
| No keys for changed rows | Every regrouped retry of a redacted event is stored twice |
| **The gateway computes the keys before the rules, and the record carries them** | 18 bytes and one SHA-256 for each keyed event, only in requests that a rule has changed |

Files hold no keys, so after a loss of claims a writer compares rows. Equal redacted rows prove nothing there. At first each carried key had a flag for that, and such an event was
stored again. A test of a regrouped retry after a loss stored all 12 events twice, whether the rule was added, removed or kept. Two things were missing:

| attempt that a rule has changed | missing | now |
|---|---|---|
| The stored one | Its row does not show the key | The file gets a fingerprint of the key itself, about 9 bytes. Only the events whose key fields were changed have one |
| The retry | Its row does not show what an unchanged stored row has | The record carries the hash of the original key fields, about 19 bytes for each keyed event |

A content key includes the earliest events of its request, so a rule that drops or changes one of those changes every event of the request. The record carries the hashes of the dropped ones too.

Storing every key would have replaced the comparison of rows, but costs [every span and Loki line 9 bytes](key-columns.md#options). The fingerprint is an unkeyed hash, as claims and request IDs are: it confirms
a guess of a redacted ID together with its exact time. The fingerprint of an untimed event has its receipt time only to 9 minutes. So after a loss, a redacted ID that is reused that much outside the window counts as a retry.

## Distribution

| option | result |
|---|---|
| Rules in the tenant's record | Every node would hold up to 16 KiB for each tenant, outside the tenants' budgets |
| Gateways watch the documents | A gateway that is cut off, or restarts without the metastore, cannot tell that a tenant has rules |
| **A digest in the tenant's record, written with the document** | The view says which rules are needed. A gateway that lacks them refuses the request. Its file of rules needs no checksum or fsync |

## Evaluation

A drop rule must match exactly what the same search finds, and the search syntax has many fallbacks. So the query engine's kernels evaluate it, on the batch's
dictionaries. Unlike a scan, `AND` and `OR` pass on only the undecided rows.

`regexp_replace` could not be used. Its global search cannot yield, takes quadratic time for a pattern such as `a.*b|a`, and so has a limit on the length of a value. The replacer
finds each later match with a second expression that starts one character earlier, which keeps `^` and `\b` right. A test compares it with package `regexp` on random texts.

The rules run inside the decode, whose CPU time is already charged to the tenant's share. A small request that uses 10 ms starts again as a large one, which yields.

The test that compares drop rules with queries on a cluster found one difference: queries compare arrays after rewriting their optional escapes, and the first version of the
rules did not. Both now call one function. The costs are in [the manual](../internal/gateway/rules/README.md#limits-and-cost).
