# `SELECT event` was NULL

- **Symptom:** `SELECT *` returns a column `event`, but that name meant a field, which most logs lack.
- **Rejected:** Making the name always mean the object. Product analytics and structlog store a field `event`, and `GROUP BY event` is their main query.
  Deciding by whether any scanned event has the field would let the time range change a statement's meaning.
- **Fix:** Each row decides: the field if the event has it, and otherwise the object. That applies only to an output of the result, so no filter, group or count changes.
- **Cost:** Such a statement reads whole events, as `SELECT *` does. `logs.event` reads only the field.
- **Test:** `TestEventIsTheObjectUnlessItIsAField`.
