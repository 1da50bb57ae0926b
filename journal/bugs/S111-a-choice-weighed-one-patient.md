# S111. In self-service, a choice gave one patient a weight

**How it showed.** `SUM(COALESCE(CASE WHEN one THEN zip3 END, birth_year / 1000000.0))` gave 777.07607 for a patient whose `zip3` is 777. So did `GREATEST`.

**Cause.** The allow-list refused to add a scaled value to another, and to choose between unlike ranges by `CASE`. It did not look at what `COALESCE`, `LEAST` and `GREATEST` choose from.

**Fix.** Each measure notes what it has been divided by, and any choice among values that differ in that is no plain measure (`policy/src/self_service/bounds.rs`).

**Test.** `only_counts_and_plain_measures_by_coarse_keys_are_allowed` in `judge/tests/policy/self_service.rs`, and `all_digits_that_self_service_shows_have_eleven_patients`
in `generated.rs`.

**Cost.** A mean of `COALESCE(days / 365.25, years)` needs a steward. A whole constant may still stand beside a quotient, as in `LEAST(1.0, days / 365.0)`.
