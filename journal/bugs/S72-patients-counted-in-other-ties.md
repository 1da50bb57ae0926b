# S72. Under a study, patients were counted in other rows than the value came from

**How it showed.** A scalar subquery summed each patient's last visit, where visits tie. It showed one patient's stay, and masked the sum of thirty.

**Cause.** Where a cell is read into rows, the policy counts its patients in a copy of the subquery. The copy reads fewer columns, so it took another method, which broke the ties
another way. W2 knows only the copies that the query itself makes.

**Fix.** If such a copy has open ties, the query's ties are broken by its columns, as in self-service, and the checks are added again.

**Test.** `the_patients_of_a_subquery_are_counted_in_the_rows_that_its_ties_have_chosen` in `judge/tests/policy/approved.rs`.

**Cost.** As for S2, in those queries alone.
