# The member `labels` of a Loki stream hid its `stream`

- **Found by:** An independent model tester of the senders.
- **Symptom:** With `labels` before `stream` in JSON, the labels of `stream` were lost, or the reply was 400 if `labels` was an array.
- **Cause:** Both names were one header field, and only the first header is read.
- **Fix:** `labels` is a second group of labels. A value that is no label set is stored as text.
- **Cost:** One substring search of each JSON body, and a second pass over its streams if it has such a member.
- **Test:** `TestNoLabelIsLostOrRefused`.
