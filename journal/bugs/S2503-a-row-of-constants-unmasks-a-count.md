# S2503. One row of constants unmasks a small count

**Found by** a model's review of the policy, on running nodes.

**How it showed.** A study counted three patients' rows united with `SELECT 0`, and got 4.

**Cause.** A row of constants passes for large, and `COUNT(*)` read nothing that brought the patients in.

**Fix.** Whatever counts or numbers rows that are mixed with constants or cells also rests on those rows' own patients (`Supports::padded`).

**Test.** `constants_do_not_make_a_count_of_a_few_rows_large` in `judge/tests/policy/mixed_rows.rs`.
