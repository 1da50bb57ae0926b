# S10. In self-service, one row could raise an error

**How it showed.** A number out of range, a text too long, or a join's bound failed a query just if some patient was there.

**Cause.** The allow-list knew only the errors that it could see in the text.

**Fix.** The planner notes the faults that the circuit has below an aggregate. Self-service refuses the plan if any is not of a kind that the
allow-list has ruled out, so a new kind is refused until somebody proves it safe.

**Test.** `a_plan_is_judged_by_the_faults_that_its_circuit_has` in `judge/tests/policy/self_service.rs`.

**Cost.** A join that lists its pairs under a bound needs a steward, whatever `join_rows` is. That is none of the analysts' 30 queries, and three of the
222 others in `workload/`: `new_drugs_after_discharge`, `overlapping_861_3335` and `overlapping_pairs`.
