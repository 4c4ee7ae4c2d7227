# Changing what a search means

## The problem

A deletion or a drop rule for `email:ann@example.com` also removed `jo.ann@example.com`, and `level:debug` removed errors whose text mentions that level. Both searches had to become narrower.
But a hidden deletion stores its SQL, and is evaluated by every query until its files are rewritten. With a narrower meaning, events that it had hidden would reappear, and a saved redact
rule would store what it used to remove. During a rolling upgrade, workers of both releases also compile the same statement, each for its own files.

## Options

| option | why not |
|---|---|
| Narrow only deletions and drop rules | The search that a user runs first would show other events than the deletion removes |
| Change the meaning with the binary | One query would mix both meanings, and a rollback would widen new deletions |
| Rewrite a new deletion into SQL that the previous release reads | It has no function for a whole name inside a line or an array |
| Let every redact rule select the union of both meanings | It needs no stored state, but a new rule would alter events that its search does not find |

## The choice

A request names a version, whose absence means the old one. The gateway's query client selects version 2 from cluster version 4 on, so the meaning changes at the raise, for all workers at once.
A deletion's object and each rule store their version. Drop rules at first followed the cluster, on the wrong guess that version 2 only narrows them ([bug](bugs/drop-rule-widened-at-raise.md)). Version 2 translates into calls with other operator strings, so the digests of its plans differ, and no cached result, slice or checkpoint
of version 1 serves it. Plans of version 1 keep their digests. The cost is that both bugs remain until the raise, and that each dashboard with a search loads once more from the files after it.

## How much of a name must match

The first rule was "a dotted value matches only whole". Existing tests then showed `exception.type:IOException` no longer finding `java.io.IOException`, and the same would hold for a method in a stack trace.
Letting only the term decide would have kept those, but `user:ann` would still delete `jo.ann`. So values match whole, and a label in camel case marks a name of code, whose qualifiers are optional.
A test then deleted `danny.DeVito` with `user:DeVito`, so the stored name must now look like code too ([bug](bugs/field-term-matched-part-of-name.md)).
`Cart.checkout` is not recognized, and needs a wildcard. That failure is the safe one: a search without a match suggests the wildcard, whereas a deletion cannot be undone.

For `ERROR failed with level=debug`, the header could have become the level. But lines with only a header have no level, and a host named `debug` would then make errors droppable. A line that states two levels has none.
Looking for the other level missed every unknown layout, and lines that state none. So the test is now the reverse: a pair counts only after a known header or other pairs ([bug](bugs/line-level-taken-from-prose.md)).
