# K1680 (open). A switch of releases can charge a query twice

**How it shows.** With `scripts/promises/run --upgrades`, seed 168010: three queries were charged on two snapshots each, and listed twice (P57, P62). Their answers were right.

**Cause.** A query that a switch cuts off is asked again, on the newest snapshot. If that is another, it is another query to the parties. `docs/upgrades.md` says so, but P57 has no such exception.
After a mere restart, a query keeps its snapshot. It should do so here too.

**Test.** `known_issue_a_query_that_meets_a_switch_and_a_commit_is_charged_twice`.
