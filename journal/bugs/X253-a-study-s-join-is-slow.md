# X253 (open). Under a study, a join that is not on the patient can pass 120 s on an overloaded machine

**How it shows.** In the check of promises, with seven or more times as much work as cores, such a query took 160 s, and once exited 3 after 243 s (P35). Its tasks got on, and faults began them again.
Alone it takes 6 s. No answer was wrong.

**Cause.** The patients of both sides are counted, and exactly, which takes two more sorts. It sends 102 MB, against 63 at `8b0ad91` and 15 with no policy ([benchmarks](../../docs/benchmarks.md#what-the-fixes-cost)).

**Not tried.** To share one sort between the counts.

**Test.** `known_issue_a_join_that_is_not_on_the_patient_costs_much_more_under_a_study` in `judge/tests/spellings.rs`. It shows the cost, and not the time.
