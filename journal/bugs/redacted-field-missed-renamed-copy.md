# A redact rule for a field missed its renamed copy, or selected nothing

- **Found by** an independent test of what tenants administer, and one with inputs like those of public bug reports.
- **Symptom:** a rule for `user.email` left `resource.user.email` in clear if the OTLP record and its resource both had the attribute. Loki's labels and metadata were alike. A rule for `*.password` was saved, and redacted nothing.
- **Cause:** decoders rename a colliding attribute before the rules run, and the rule compared only the stored name. `field` was never checked.
- **Fix:** a decoder reports its prefixes. A rule selects a prefixed name in the events that also have it without the prefix, and the members of `_overflow`. Selecting the prefixes on every protocol would have altered `metadata.name` in plain JSON, and `scope.name` for a rule on `name`. A wildcard, a subscript or a root in `field` is refused when rules are saved. Rules that are already saved still compile, since ingest would stop otherwise.
- **Cost:** a field whose real name has such syntax, such as `items[0]`, can no longer be named. An attribute `name` or `version` of a scope that has no name or version of its own is not recognized as a copy.
- **Test:** `TestFieldSelectsTheCopiesThatADecoderRenamed` and `TestFieldInAPathSyntaxIsRefusedButASavedOneCompiles`.
