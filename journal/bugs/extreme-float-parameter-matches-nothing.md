# An infinite or very large float parameter matched no number

- **Found by:** An independent model tester of the clients.
- **Symptom:** `duration_ms < $1` with `1e100`, `Double.MAX_VALUE` or `Infinity` matched nothing, as did the search `v:=1e+300`.
- **Cause:** Parameters shared the search's pattern for numbers, which has two digits of exponent and no infinity.
- **Fix:** Parameters have a pattern of their own, and one of a declared numeric type needs none. Beside a string that is no number, `Infinity` is still a word.
  A search takes a signed exponent of three digits.
- **Regression:** An ID such as `12e-345` underflowed and matched the number 0. Parameters now share the search's rule that such a number is not 0.
  `s > $1` with `12e123` compares as numbers, as it always did with `12e12` and `007`; `$1::TEXT` compares as text.
- **Test:** `TestExtremeFloatParameterIsANumber`, `TestParameterThatUnderflowsIsAString`.
