# S3583 (open). A little noise hides a small cell from a model's checks

**Found by** a model's test of the fix of S2513.

**How it shows.** `ev ~ d1 + d2` is withheld if the reference group has one event. `ev ~ I(d1 * 100 + f) + d2` is answered, and its intercept tells of that event.

**Cause.** `any_marks_a_few` in `models/src/contrasts.rs` asks only whether the other rows are singular.

**Open.** It could ask whether they keep a fixed part of the information, as `any_is_narrow` does. Nobody has measured how many honest models that would withhold.

**Test.** `known_issue_noise_hides_a_cell_of_one_event`.
