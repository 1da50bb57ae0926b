# S3772. The manual's repair took a presumed patient from the other tables

- **Found by** a model's test of the fix of B2020, whose advice caused it.
- **How it showed.** One table got a new `patient` column, as advised. A list then warned that it did not reach the other table, exited 0, and left the patient's rows there.
- **Cause.** A patient is presumed only while none is declared. The advice left out the other tables' declarations.
- **Fix.** The manual has that step. The program is unchanged: the same edit is how a wrongly presumed patient is put right, and the signers are shown each column that ceases to be the patient.
- **Test.** None, since only the manual changed. The finder ran the whole recipe on a network of 6f922d06.
