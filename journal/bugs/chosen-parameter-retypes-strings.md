# The strings in a choice with a numeric or boolean parameter are compared like extracted text

- **Found by:** An independent model tester of the SQL compiler.
- **Symptom:** `coalesce(name, nullif($1, '')) != $1` with `t` drops the string `true`. `coalesce(name, $1) != coalesce(alias, $1)` with `5` is NULL for `abc`.
- **Cause:** Such a parameter has the type of text from `->>`, and the choice takes that type for all its alternatives.
  `coalesce(name, $1)` always had it. The fixes for [optional](optional-parameter-loses-text.md) and [extreme](extreme-float-parameter-matches-nothing.md) parameters extended it to `nullif($1, '')` and to `1e100`.
- **Fix:** [A parameter is the literal of its type](../expression-types.md), so a choice changes none of its strings.
- **Test:** `TestChoiceKeepsStringsBesideParameters`, `TestParameterIsTheLiteralOfItsType`.
