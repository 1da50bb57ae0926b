# The disclosure policy

The rules are in docs/policy.md. This is why they are so.

**Where.** The policy rewrites the normal form: it adds `COUNT(DISTINCT patient)` aggregates and a column that says "small". So it needs no
circuits of its own, every plan rule serves it, and however a query is spelled it is judged in one form. The alternative, counting
inside each operator, would have had to be right in both planners.

**Whom to count.** Counting the rows' patient is not enough. `FROM patients p, patients v WHERE v.<the person> GROUP BY v.zip3` has thousands
of `p` behind the cell and one `v`. So each side of a join that is not on an identifier is counted separately, and operators that would lose
a side (a semi join, a window over everybody) are refused. `SUM(CASE WHEN rare THEN 1 ELSE 0 END)` made us leave zeros out of the count. No such
rule stops weighting, and we say so and did not pile up more.

Our first version let any group with an identifier among its keys pass for one patient's. But an identifier can be made NULL, and twenty such
groups, each of the victim and one other patient, then carried the victim's value to twenty patients. We found this by reading; it is now a test.

**Which rows.** Checking every group before `HAVING` and `LIMIT` would withhold a top ten for its 500th group. Only shown rows are checked. But
`OFFSET`, or a `LIMIT` with a filter above it, tells how many hidden rows came first, so there every row is checked.

**Suppression drops rows.** We first meant to show a small cell as NULL. Then `COALESCE(COUNT(..), 0)`, which is what a correlated count becomes,
shows a wrong 0, and a total over suppressed cells is wrong without saying so. So whole rows are dropped, and only from the answer itself.

**Errors.** `SUM(1 / (birth_year - 1900))` asks one yes-or-no question about one person, and each kind of error is one more bit. Rows must be seen
not to fail, and what remains (a join's bound, errors on cells) shares the flag of a small cell. The message is vaguer for it.

**Cost.** Over the nine cohort queries at 75 million rows, 100 gates a row become 131 (geometric mean), with 6 to 56 more rounds. Six pay no gates, as
they count patients already. A count that another implies is skipped. `comorbidity` pays most, 253 to 1,028, for distinct patients in
each of 530 groups; counting only for the ten that are shown would need a second pass over the rows, and was not built.
