# A parameter beside `->>` selected wrong rows

- **Found by:** An independent model tester of the query fixes.
- **Symptom:** `1.10` matched `"1.1"`, an index as the path gave NULL, and `nullif` ignored the string.
- **Cause:** Extracted text was converted to match the numeric reading of any parameter, and a path was always text.
- **Fix:** Only a declared numeric or boolean type converts the text. A path and `nullif` try both readings.
- **Cost:** A whole number as a path parameter parses the JSON twice.
- **Test:** `TestParameterBesideExtractedTextMatchesLikeItsLiteral`.
