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

The review changes the selector's time only on strong evidence. Otherwise it keeps that time and counts a guess. [The first version applied its guesses](bugs/review-applies-uncertain-readings.md).

- A date, a time of day, a year, AM or PM and a zone combine from any fields. A date at midnight counts as a date, and a time on 1899-12-30 or 1970-01-01 as a time of day.
  Two values are joined only if the first is a whole date. Components never replace a whole timestamp, [add its year](bugs/unrelated-field-moves-time.md), or give a future time. Beside a message they may be a booking,
  so they date an untimed event only as a logger writes them: with seconds, and before the message.
- Fields that date the event must agree within 5 minutes. If a local and an absolute time differ by the offset of a real zone, to the second, that is the zone, unless the second name has a word such as `request`. Any other difference makes the time a guess.
- An offset in another field belongs to the timestamp. A zone's name may be the user's, beside a time in UTC, so it is counted as a guess, and applied only if no message precedes it.
- A number that may be a duration, and a creation time beside a message, [cannot be decided](bugs/event-time-misread.md). They keep their reading, and count as guesses.
- A line takes a timestamp after words on two of three signs: a level with at most one plain word (or a level as in the last header), the word count of the last header, and a time that follows the last one.
  A preposition before it forbids that. A line with any other time of day inherits its time as a guess.
- The first entry of a request has no last header, so the first sign alone gives a guess, which the next entry with a level does not inherit. `INFO restoring <time> from s3` is thus misdated, and counted.
  It has the form of `INFO root <time> started`, and refusing both would leave every line of such a log untimed.

## Upgrade

Event keys contain the time, and a request has an ID only if a time has a fraction. So the review starts at cluster version 4, and [only a fraction in the old reading](bugs/reviewed-time-identifies-request.md) identifies the request.
Keeping the old time in the keys forever was rejected: two rows with one ID and one date would stay equal, and one would be dropped.

The first version assumed that an equal request ID suffices. A tester showed that files keep the ID under the time of the first event, so a late retry across the raise was stored twice.
A record now also has the old reading of that time, and [both are searched](bugs/time-review-hides-stored-request.md). OTLP bodies are not reviewed, since their replies cannot report a guess.

What remains: a regrouped retry after the raise revives an event that was sent before it and then deleted, if the review changes its time. Comparing both readings needs a second time and hash for each row, and was not built.
Likewise, an event with an ID whose time the review changes is stored twice if its first attempt precedes the raise, and a regrouped retry follows it. `TestKnownBugRegroupedRetryAcrossTheRaiseHasAnotherKeyIfItsTimeIsCorrected` shows that.
A claim of version 3 is a hash of the ID and the old time. After the raise, an event that matches it may be its retry, or another event with that ID and, say, another `tz`. No claim can tell these histories apart.

| option | result |
|---|---|
| Keep the old time as the event's key time | Built in three lines. The retry had its first key, but of four distinct events only two had distinct keys, so two would be dropped. `TestEventsThatOnlyTheReviewTellsApartHaveDistinctKeys` now forbids that |
| The same for a window after the raise, or for events timed before it | Not built. The first only moves the instant of the switch. The second keeps that loss for every backfill |
| Claim both keys | Not built. Two copies could each win one key, and both be dropped |
| Search the files for the ID at the old time, and compare all fields | Not built. It is exact once the first attempt is committed, but needs a second time in each row of a record, and a lookup for each corrected event |

So the duplicate stays, as the lesser harm.

## Cost

`best-ns/event` of five alternating runs, on three cores of a shared machine. An event with one standard time field skips the review.

| benchmark | before | after |
|---|---|---|
| `Decode/reference` | 490 (disturbed), 357, 353, 350, 348 | 367, 359, 343, 350, 339 |
| `Decode/journald` | 337, 347, 329, 316, 315 | 332, 538 (disturbed), 326, 325, 336 |
| `DecodeText/time-first` | 181, 179, 174, 181, 171 | 219, 218, 211, 213, 214 |
| `DecodeText/access-log` | 245, 243, 240, 238, 234 | 272, 275, 262, 264, 265 |
| `DecodeText/no-timestamp` | 475, 469, 455, 456, 452 | 494, 502, 484, 493, 478 |

Requiring strong evidence changed nothing that a busy machine could show. The lowest of three alternating runs, in the order of the table, were 367, 382, 267, 309 and 481 before it,
and 351, 337, 222, 306 and 486 after it. Single runs took up to twice as long.

## Wrong guesses

- Counting a guess seemed to make any reading safe to apply. Agents do not read the count, so a process ID that became a year hid all lines of its process.
- Lists of field names were too narrow: of 72 further model-written inputs, about 20 were still silently wrong. A name that only contains `time` or `timezone` now makes the time a guess, if its value would change it.
- Midnight was first a date under any name. That moved `"timestamp":"2026-12-10T00:00:00Z"` beside a local `"hour":9`.
- Counting runes to skip ASCII lines, and searching each line for its own timestamp, raised an access log from 245 to 385 ns a line.
- `{"time":1500000000}` beside an old `ts` looked like a case for the review to correct. An earlier test had shown that users rely on the documented order, so it is only counted.
