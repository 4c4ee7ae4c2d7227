# A comparison dropped what existed only earlier

- **Found by** an independent test of the web UI.
- **Symptom:** stacked bars showed 1,651 for last week instead of 4,034. Tables and top lists lacked rows, and all-new labels gave "no data last week".
- **Cause:** the earlier result was only looked up by the current result's labels.
- **Fix:** ended series count in the sum and get their own lines, and ended groups are appended to lists, also if the current result is empty. A current series that is too small to be drawn stays out of the sum, so that the line is comparable with the bars.
- **Test:** `TestBrowser/healthy/compared_rows`.
