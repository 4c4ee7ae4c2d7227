# Reviewing the time of an event

## Problem

[The selector](event-time.md) took the first usable value, and never looked at the rest of the event. An independent test found five kinds of silently wrong times:
a date and a time of day in several columns, a zone in its own field, a timestamp after other words, a year before a syslog header, and no-break spaces.

## Options

| option | result |
|---|---|
| A layout for each find | Not built. Each kind has more spellings than were reported |
| Refuse a request with conflicting times | Not built. Agents drop a refused batch |
| Count a doubtful time as `untimed` | Not built. The time of receipt is usually worse than the guess, and a backfill would lose its order |
| Rewrite the selector | Not built. The old reading is still needed, see below |
| A second step that checks the first one's choice against the whole event | Chosen |

## The rules

- A date, a time of day, a year, AM or PM and a zone combine from any fields. A date at midnight counts as a date, and a time on 1899-12-30 or 1970-01-01 as a time of day.
  Two values are joined only if the first is a whole date.
- Fields that date the event must agree within 5 minutes. If a local and an absolute time differ by a zone's offset, that is the zone. Any other difference makes the time a guess.
- An offset in another field belongs to the timestamp. A zone's name may be the user's, beside a time in UTC, so it is applied and counted as a guess.
- A number that may be a duration, and a creation time beside a message, [cannot be decided](bugs/event-time-misread.md). They keep their reading, and count as guesses.
- A line takes a timestamp after up to three words with a level, or one that continues a log whose timestamps follow words. A preposition before it forbids that.
  Taking any timestamp would move live events that mention an old date out of their retention. A line with any other time of day inherits its time as a guess.

## Upgrade

Event keys contain the time, and a request has an ID only if a time has a fraction. So the review starts at cluster version 4, and a fraction in the old reading still identifies the request.
Keeping the old time in the keys forever was rejected: two rows with one ID and one date would stay equal, and one would be dropped.

The first version assumed that an equal request ID suffices. A tester showed that files keep the ID under the time of the first event, so a late retry across the raise was stored twice.
A record now also has the old reading of that time, and [both are searched](bugs/time-review-hides-stored-request.md). OTLP bodies are not reviewed, since their replies cannot report a guess.

What remains: a regrouped retry after the raise revives an event that was sent before it and then deleted, if the review changes its time. Comparing both readings needs a second time and hash for each row, and was not built.
Likewise, an event with an ID whose time the review changes is stored twice if its first attempt precedes the raise, and a regrouped retry follows it. `TestKnownBugRegroupedRetryAcrossTheRaiseHasAnotherKeyIfItsTimeIsCorrected` shows that.
Any switch has such an instant, unless an event claims two keys, which the claim log does not allow.

## Cost

`best-ns/event` of five alternating runs, on three cores of a shared machine. An event with one standard time field skips the review.

| benchmark | before | after |
|---|---|---|
| `Decode/reference` | 490 (disturbed), 357, 353, 350, 348 | 367, 359, 343, 350, 339 |
| `Decode/journald` | 337, 347, 329, 316, 315 | 332, 538 (disturbed), 326, 325, 336 |
| `DecodeText/time-first` | 181, 179, 174, 181, 171 | 219, 218, 211, 213, 214 |
| `DecodeText/access-log` | 245, 243, 240, 238, 234 | 272, 275, 262, 264, 265 |
| `DecodeText/no-timestamp` | 475, 469, 455, 456, 452 | 494, 502, 484, 493, 478 |

## Wrong guesses

- Lists of field names were too narrow: of 72 further model-written inputs, about 20 were still silently wrong. A name that only contains `time` or `timezone` now makes the time a guess, if its value would change it.
- Midnight was first a date under any name. That moved `"timestamp":"2026-12-10T00:00:00Z"` beside a local `"hour":9`.
- Counting runes to skip ASCII lines, and searching each line for its own timestamp, raised an access log from 245 to 385 ns a line.
- `{"time":1500000000}` beside an old `ts` looked like a case for the review to correct. An earlier test had shown that users rely on the documented order, so it is only counted.
