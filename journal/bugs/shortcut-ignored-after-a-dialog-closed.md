# A shortcut was ignored just after a dialog had closed

- **Found by:** One failure of `TestBrowser` in CI, which pressed `s` right after an export.
- **Symptom:** The key did nothing.
- **Cause:** Keys inside a dialog are not shortcuts. A closed dialog is removed only by its `close` event, a frame later, and can keep the focus until then.
- **Fix:** Keys inside a closed dialog are shortcuts.
- **Cost:** None.
- **Test:** `TestBrowser/healthy/followed_count/shortcut_before_a_closed_dialog_is_removed`.
