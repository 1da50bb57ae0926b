# S300. In self-service, any condition but a table's filter could leave out a few patients unchecked

**How it showed.** A count gave all but one (P55) with a condition on two tables, an `ON` that reads only the kept side, a `HAVING` or a window for each patient, a key that is NULL for one patient, or a union of two filters.

**Cause.** Those who are left out were counted for each table's filter, and for nothing else ([S254](S254-outer-join-leaves-out-a-few.md)).

**Fix.** No spelling is looked at. The patients whom the tables would give with no condition are counted, and a cell is small if it has all but a few of them, or if its groups together have (`check_outside` in `policy/src/complements.rs`).

**Test.** `no_condition_leaves_out_a_few_unchecked` in `judge/tests/policy/self_service.rs`.

**Cost.** One more count of patients, with no filter, for a query that joins or unites tables: about 5% more gates over `workload/` in self-service.

**What is no complement.** A patient who keeps some rows in a cell is not outside it, nor is one whose stored value in a sum is NULL or zero (but see [S360](S360-a-sum-leaves-out-a-few.md)). And a cell that lacks many is large, whoever else it lacks, as `sex = 'F' AND NOT one` always was.
For groups that share patients, see [W352](W352-shared-patients-pass-for-all-but-a-few.md).
