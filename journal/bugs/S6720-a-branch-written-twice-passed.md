# S6720. A rare branch that was written twice still brought one patient's values in

- **Found by** a model that tested the fix of [S5720](S5720-a-branch-of-a-union-brings-one-value-in.md).
- **How it showed.** `SUM(charge)` over `A UNION rare` was masked, and over `A UNION rare UNION rare` it was shown. So was a sum of each patient's `MAX` over such a `UNION ALL`.
- **Cause.** A distinct row, or an extreme, counted for a branch only if it would not be there without that branch. One that two branches have counted for neither.
- **Fix.** With three branches or more, a distinct row also counts for each branch that has it. A patient's extreme is also compared with that of each branch alone.
- **What stays.** Under `UNION`, `A OR rare` written twice beside `A` is shown, as `WHERE a OR rare` is. That is the subtraction of two large cells.
- **Test.** `nor_does_a_branch_that_is_written_twice` in `judge/tests/policy/matches.rs`. It fails without the fix.
