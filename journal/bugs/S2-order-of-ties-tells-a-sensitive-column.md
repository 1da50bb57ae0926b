# S2: self-service read a sensitive column by the order of ties

**How it showed.** `ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day) = 2` counted the abnormal HIV tests exactly, without naming the column.

**Cause.** The rows of one patient and day are stored in the order of all their bits, and window functions met them in that order. An index whose second column is sensitive showed it too.

**Fix.** In self-service, every `LIMIT` and window function breaks its ties by the columns that the query reads (see [W2](W2-relation-read-twice-breaks-ties-twice.md)). The answer then depends on
no other column. This does not look at the declarations, since a column can become sensitive after it was stored, or be dropped and leave its order behind.

**Test.** `self_service_depends_on_no_column_that_it_does_not_read`, in `judge/tests/planner.rs`.

**Cost.** As for W2, for each self-service query that can see its ties. The analysts' 26 cost what they did. Of the other queries in `workload/` with a window or a `LIMIT`, one went from 4,778 gates a row to 5,600.
