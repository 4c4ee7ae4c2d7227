# Events were stored unredacted long after a rule was saved

- **Found by** an independent test that checked clients' requests against the promises.
- **Symptom:** an event that a chunked request sent 19 s after the rule's 200 was stored in clear. So were the events of a gateway that was frozen or cut off when the rule was saved.
- **Cause:** a request took its rules with its headers. The change was answered without knowing whether any other gateway had it.
- **Fix:** a request takes the rules of the current view once its body has arrived. A change succeeds only once every gateway has confirmed it, is stopped, or refuses connections. Otherwise it gets 503 `rules_unconfirmed`, which names the gateways.
  A cut-off gateway cannot learn of the rule, and cannot tell its state from a loss of quorum, during which ingest must go on. So only the reply can be made true.
- **Cost:** while the machine of a gateway does not answer, and until it is removed, each change of rules takes 6 s and gets that 503, although it is in force on the others.
- **Test:** `TestSavedRulesApplyToEveryLaterEvent`.
