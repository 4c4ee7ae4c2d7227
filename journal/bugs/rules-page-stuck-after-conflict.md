# The Rules page could not save after a conflict

- **Found by** an independent test of the web UI.
- **Symptom:** after a save in another browser, each save was refused until the page was reloaded.
- **Cause:** the page kept the old entity tag.
- **Fix:** a conflict loads the stored rules and keeps the dialog open. The next save changes those, or says that the edited rule is gone.
- **Test:** `TestBrowser/healthy/administration/rules_that_were_saved_elsewhere`.
