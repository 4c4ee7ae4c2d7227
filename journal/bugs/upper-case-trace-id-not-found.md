# The trace list did not find an ID that was stored in upper case

- **Found by:** An independent model tester of the clients and connectors, by reading the code.
- **Symptom:** A pasted ID opened an empty trace.
- **Cause:** The UI lowered the ID.
- **Fix:** It sends the ID as typed, and the server tries both spellings.
- **Test:** The browser case "context of identical lines".
