# B5563. The year of a chosen or shifted timestamp was refused

- **Found by** a model that tested the fix of S5301.
- **How it showed.** `AVG(EXTRACT(YEAR FROM COALESCE(seen, day)) - born)` needed a study. The fix of S5303 caused that, and it was in no release.
- **Cause.** A timestamp is too wide to be a plain value, and only a lone stored one was excepted.
- **Fix.** The parts of a date are plain if it is made of stored columns by constants, sums and choices alone.
- **Test.** `a_part_of_a_date_is_no_plainer_than_the_date` in `judge/tests/policy/weights.rs`.
