# A deletion for one name still removed longer ones

- **Found by** an independent test of [version 2 of searches](../search-versions.md), before its release.
- **Symptom:** `user:DeVito` deleted `danny.DeVito`, `user:张三` `张三丰`, `email:ann@example.com` `jo&ann@example.com`, and `host:db` `db.staging.example.com:5432`.
- **Cause:** a value matched whole only if all its characters were in a short list, and any other character turned the rule off. Camel case alone marked a name of code.
- **Fix:** in a value that is no sentence, a field's term must start and end where a name does, whatever else the value has. So must its value in the text `name=value`. Addresses have every character of a local part, and the letters of every script. Qualifiers are optional only if the stored name is called, is an exception, or starts like a package.
- **Cost:** `error:超时` needs wildcards to find the value `连接超时`, which no rule can tell from a name. So does `path:cart` for `/api/cart-items`. Speed was not measured.
- **Test:** `TestFieldTermMatchesNoPartOfAName` and `TestFieldTermMatchesNoPartOfANameInALine`.
