# B3950. Self-service masks the console's comparison if a few patients enter twice

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The exit was `CASE WHEN entry = MIN(entry) OVER (...) THEN exit END`. Since 55d86e475 the policy counts the rows that such a `CASE` drops, here the later entries.
- **Fix.** It is a `FIRST_VALUE`, which has no condition.
- **Test.** `self_service_describes_a_comparison_though_a_few_patients_enter_twice`.
