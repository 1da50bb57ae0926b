# W2412. A timestamp's coefficient was a millionth of R's

**Found by** a model's review of studies.

**How it showed.** `cost ~ ts` gave the change in a microsecond. For a timestamp at midnight it gave that in a day.

**Cause.** A model saw how a value is held, and not its type in SQL.

**Fix.** A model learns which variables are timestamps, and counts them in seconds. `MATCHED_PAIR` refuses timestamps and intervals, for which its caliper has no unit.

**Test.** `a_timestamp_counts_in_seconds`.
