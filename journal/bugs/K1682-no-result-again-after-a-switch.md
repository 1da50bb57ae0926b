# K1682. A result that was lost after a switch was not computed again

**How it showed.** With `scripts/promises/run --upgrades`, seed 168011 (P91). One party lost its disks after an upgrade, and `fetch` exited 2: "its plan has changed, so the answer could differ".

**Cause.** A result was computed again only by the very same job, and another engine gives each job another id. So does a network file with another policy, or other links.

**Fix.** A ticket stands for a text, a snapshot, a permission and a size, and not for a plan. Whenever its job is opened, it is planned under the release and network file in force, and refused only if the result would be larger than what was charged.
That was already the rule for a ticket whose query still runs.

**Why that is safe.** The new answer is that of the same text on the same snapshot. It can differ only in what SQL leaves open, such as ties, and in what a new policy masks. That policy lets the researcher ask for it anyway.
A plan changes only when all three operators change it, so neither a researcher nor a corrupt party can get a second answer for one charge at will, and nobody gets more than three.

**Not chosen.** To leave the engine out of the comparison would have passed the test, whose later release has the same circuits, and failed on a real one. To allow another engine but no other network file needs a new stored field, which no older ticket has.

[W2417](W2417-one-ticket-two-answers.md) has since narrowed this to results that nobody has fetched.

**Tests.** `a_result_that_is_lost_after_a_switch_comes_back`; `a_result_that_nobody_has_seen_is_computed_again_by_the_plan_that_is_now_in_force` and the one after it, which replace the test that demanded the refusal.
