# S5560. The default of `LEAD` or `LAG` showed one patient's days

- **Found by** a model that tested the fix of S5301.
- **How it showed.** `SUM(LEAD(day, 1, day + 365) OVER (...) - day)` showed the days of the one patient who came again. 0.4.0 does the same.
- **Cause.** The policy knew the choices within an expression, and not that between a window's value and its default.
- **Fix.** Each of the two is a term.
- **Test.** `person_time_and_caps_are_shown_once_enough_patients_have_each_alternative` in `judge/tests/policy/weights.rs`.
