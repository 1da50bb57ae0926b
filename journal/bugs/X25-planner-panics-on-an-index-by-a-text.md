# X25: the planner panicked on an index by a text

**How it showed.** With `CREATE INDEX ON diagnoses (patient, code)`, a self-join on `b.code <> a.code` failed with "the planner failed on this query".

**Cause.** Several rules count the days between two values of the second column of the index, whatever its type.

**Fix.** Only a date or a whole number (a timestamp too) is "the date" of the rules. Any other column is an ordinary one.

**Test.** `judge/tests/behaviour/rules.slt`.

**Cost.** A window ordered by an indexed text, Boolean or decimal no longer uses the stored order.
