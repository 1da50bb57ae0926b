# K1682 (open). A result that is lost after a switch is not computed again

**How it shows.** With `scripts/promises/run --upgrades`, seed 168011 (P91). One party lost its disks after an upgrade, and `fetch` exited 2: "its plan has changed, so the answer could differ".

**Cause.** A result is computed again only by the very same job, and another engine gives each job another id. P91 has no such exception. The researcher must ask again, and is charged again.

**Test.** `known_issue_a_result_that_is_lost_after_a_switch_is_not_computed_again`.
