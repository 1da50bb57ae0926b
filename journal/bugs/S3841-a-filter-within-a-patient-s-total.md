# S3841 (open). A `FILTER` within each patient's total drops one patient's row unmasked

- **Found by** a model's test of the fixes of S3790 and S3791. 6f922d06 has it too, and it is what is left of S2507.
- **How it shows.** In self-service, a sum of patients' totals with and without such a condition differ by one patient's charge.
- **Cause,** by reading. `dropped_by` counts what filters and joins drop, and not what the conditions of an aggregate below the cells do.
- **Open.** No fix was tried. Counting those rows too could mask many cohorts that are built of flags for each patient, which needs measuring first.
- **Test.** `known_issue_a_condition_within_a_patient_s_total_drops_the_rows_of_a_few`.
