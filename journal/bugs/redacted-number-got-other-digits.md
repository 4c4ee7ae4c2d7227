# A redact rule stored another event's digits

- **Found by** an independent test of what tenants administer.
- **Symptom:** a rule that removes the first 12 digits of a card number, sent as a JSON number, stored the last four digits of the request's last card in every event.
- **Cause:** numbers are formatted into one reused buffer. With an empty replacement at the start of the text, the result was a suffix of that buffer and no copy, so the next number overwrote it.
- **Fix:** the redacted text of a number is copied.
- **Cost:** one allocation for each number that changes.
- **Test:** `TestRedactedNumberKeepsItsOwnDigits`.
