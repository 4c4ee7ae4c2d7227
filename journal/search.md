# What a search finds

**Problem.** Searching for an exception on a span, an order number, a Chinese word or `10.9.0.3:443` gave no events and no error. Of the 111 searches
in `exec/search_test.go`, 97 gave another result or an error on `cda77a7`. They were written together with the fix, so they are no independent sample.

## Tokens

- **Scripts without spaces.** Each character is a token, so a word is a phrase. A dictionary would add megabytes and still split a query and a line differently.
  Pairs of characters would prune better; we did not build them, so filters seldom exclude a row group that has much Chinese text.
- **Escapes.** `first\nOverflowError` needs `\n` decoded, and `C:\new\table` needs it left alone. No rule tells them apart, so a string has both readings, and
  filters hold the tokens of both. Decoding never creates or joins ASCII letters, which lets the byte finder run on stored text. A colour code in the middle of a word needed [a third reading](unseen-inputs.md).
- **Normal form.** Plain NFKC turns `Acme™` into `acmetm`. Compatibility forms apply only where they keep letters and separators apart.
  A property test of filters against matches found that U+0338 combines with `=`, across what we took for a certain boundary. It is now a separator.
- **Version 1 filters.** Even an ASCII word can hide there, as `31mfatal`. Only exact ASCII comparisons use them, so `trace_id = '...'` stays fast on old files and `search` scans them.

Finding escapes and non-ASCII text is about 3% of the profile of a final merge.

## `name:value`

`db-1:5432` is text and `level:error` is a field, and only the data can tell. Deciding by whether a file has the column would make results depend on compaction.
So the rule is per event: the field if the event has it, and otherwise nested members, embedded JSON or logfmt, and the text itself.

Evaluated as written, that reads every column for each sparse field. `simplifyFilter` drops, per row group, the alternatives that bounds, presence and token filters exclude.
The same step serves numbers: they are not in the filters, and a search for one reads only the numeric columns whose bounds allow it.

Matching tokens in every value would make `service:cart` count `cart-api` and `route:/cart` count `/cart/items`, and so change dashboards silently. Names, versions and paths therefore still match whole.

A wrong guess: compiling stayed cheap. With several kernels per term, 60 KB of `-a -a ...` took 3.4 s on a loaded machine, without yielding. Terms are now charged to the compile budget, and the text is bounded.

**Slow.** `level:error` inside JSON or logfmt lines parsed every line that has `level`: 730 ns per row when it was added.

## Pasted JSON

An object was matched by its members only if it was the whole search. Beside another term, or after `-`, it was a phrase, which a flattened event lacks: `app:cart {"sender":"alice"}`
found nothing, and `-{"sender":"alice"}` excluded nothing. It is now a term wherever it stands. Members without braces stay field terms beside others, because `"a b":"x"` is
the syntax for a quoted name. Decoding at each brace is quadratic, so the bound of 2 KiB applies to the whole search, and a longer one gets a warning.

A member also missed the nested objects of a JSON line in a string, unless the paste had the line's exact text.

## Other readers

Polars refuses an unknown field in a page header, so block filters moved behind the last page. parquet-go takes a column's codec from one row group, so files with several use zstd throughout.
A name that is free of case conflicts in every file would have to rename each field with a capital, so `host` and `Host` got a tested recipe instead.
