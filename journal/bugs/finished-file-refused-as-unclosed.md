# A finished file with one irregular quote or brace was refused as unclosed

An independent model tester found this regression of [the refusal of unclosed values](unclosed-value-stored-without-writer.md). Every run exited with 1. It stored 5 of 1,000 rows of a TSV file
with a stray quote and a footer, 999 of a CSV file that ended in `"disk" is full`, and 5 of 999 valid elements of a JSON array in which one lacked its `}`.

- **Cause.** `encoding/csv` has one error for an open quote and for text after a closing one. The JSON scanner counts only braces, so the damaged element was open at the end of the file.
- **Fix.** A CSV row is held back only if one more quote would make its lines one row. A JSON object is not refused if its first syntax error is at a `{`, a `]` or a comma.
  The events of a file are unchanged, and so are its digests.
- **Cost.** A value that is open at the end of the input is parsed once more.
- **No fix possible.** A stray quote that nothing closes, in a table whose last complete line is no later row, has the bytes of a half-written cell. An array whose element is cut inside its own array has those of a half-written object.
  To store them would silently duplicate the events of a file that is still being copied, so the refusal stays, and names `--assume-complete`. `stray-quote-withholds-finished-table.py` shows it.
- **Test.** `TestRowThatNoClosingQuoteCanChangeIsStored`, `TestElementWithoutItsClosingBraceWithholdsNoOtherElement`, `TestOnlyADelimiterThatTheSyntaxForbidsIsMisplaced`.
