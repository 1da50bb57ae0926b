# B5701. Earlier runs were lined up by position

- **Found by** a model's use of the console.
- **How it showed.** After a rule was added to a cohort, each later step's count stood beside that of another rule.
- **Cause.** The table of runs paired steps by their number.
- **Fix.** It pairs them by their labels, and changed steps fill the gaps.
- **Test.** `an_earlier_run_s_count_stands_beside_its_own_step`.
