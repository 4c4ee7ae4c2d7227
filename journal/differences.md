# Differences

An incident led from an alert to its events, and then needed a guess of the field to group by. The aim was to find one version in one region among 10 million events in 2 s.

| option | result |
|---|---|
| A `GROUP BY` for each field, on both sides | Not built. IDs and messages have millions of groups, and it finds neither thresholds nor pairs |
| A uniform sample | Not built. A thousand events that are spread evenly touch every row group, and need all of its fields |
| The newest events | Not built. They miss an incident that has ended |
| The newest events of 16 ranges with equal counts, then exact counts of the proposals | Built: 0.8 to 1.5 s for a first request, on 3 cores |

The score is the difference of the two shares. A ratio would put rare values first, which explain few of the selected events.

In the benchmark's data the faulty version is healthy in three other regions, and so are two other versions in its region, so only the pair describes the failures.
Pairs are scored on the samples, which costs no scan.

A threshold is the point at which the two sides' distributions are furthest apart, among the events that have the field. When one distribution is the other one
shifted, a whole range of thresholds is about equally good, and the sample decides. A test that expected one order of the rows failed for that reason.
