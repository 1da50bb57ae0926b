# W2410. The text of `fit --sql` moved to newer rows

**Found by** a model's review of studies.

**How it showed.** Run later, it fitted the newest snapshot, and not that of `--snapshot` or of a table that had since been dropped.

**Cause.** The text named no snapshot, and no script could end with a `FIT`.

**Fix.** It begins with `SET snapshot`. A script's last query includes the `FIT` before it. `steward approve` leaves that setting out of a template, since no client sends it.

**Test.** `a_study_fits_a_model_and_draws_a_curve`.
