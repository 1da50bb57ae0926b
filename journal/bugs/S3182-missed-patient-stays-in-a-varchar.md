# S3182. A missed patient stayed if their column had become a `VARCHAR`

**Found by** a model's test of the core across an upgrade.

**How it showed.** Under 6f922d06 a list missed a padded `CHAR(n)` patient, and the column then became a `VARCHAR(n)`. After the upgrade the list was reported as erased, and the row was still in answers.

**Cause.** Padding was ignored only if the present column has it, or if the change of type recorded a trim, which 6f922d06 did not.

**Fix.** Each party reads from its log which columns had rows as a `CHAR(n)` and were never trimmed. Lists of patients go on comparing those as `CHAR(n)`, so S3062's rematch covers them.
[The design's note](../standing-lists.md#keys) says why that holds for later rows too.

**Test.** `a_patient_whom_6f922d06_missed_is_erased_though_it_made_the_column_a_varchar` in `trefoil/tests/releases.rs`.
