# S3182. A missed patient stays if their column has become a `VARCHAR` (open)

**Found by** a model's test of the core across an upgrade.

**How it showed.** Under 6f922d06 a list missed a padded `CHAR(n)` patient, and the column then became a `VARCHAR(n)`. After the upgrade the list is reported as erased, and the row is still in answers.

**Cause.** Padding is ignored only if the present column has it, or if the change of type recorded a trim, which 6f922d06 did not.

**Fix.** None yet. Ignoring all padding there would also erase later patients who differ only in trailing spaces.

**Test.** None yet. It needs a new archive from 6f922d06.
