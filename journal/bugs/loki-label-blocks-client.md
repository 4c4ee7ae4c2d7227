# One backslash in a label stopped all logs of winston-loki

- **Found by:** An independent model tester of the clients and connectors.
- **Symptom:** After a line with the label `C:\logs`, none of 200 later lines was stored.
- **Cause:** The client escapes no label value. The gateway refused the request, and the client added every later line to it.
- **Fix:** A value with an invalid escape is taken as written, and a label set that cannot be parsed is stored in the field `labels`.
- **No fix possible:** `"C:\temp"` is also how a correct client writes a tab, so it is read as one. With `json: true` the client has no such
  ambiguity.
- **Test:** `TestLabelSyntax`, `TestNoLabelIsLostOrRefused`.
