# B6522 (open). A lost stored order, beside another hospital's lost batch, holds up an opt-out list

- **Found by** a model that checked the promises under load. f044574c has caused it, and 0.4.0 passes.
- **How it shows.** Both holders lose a share of a stored order, and one of a hospital's batch. Another hospital's `withdraw --patients` then exits 3, and its patients stay in answers, until that batch is sent again or withdrawn.
- **Cause.** A list's merge keeps the old structures up, and fails if one is lost. The only way round is a merge anew, which needs every batch.
- **A fix** is to let a merge's order say that the structures are built anew from the old timeline. It has not been tried.
- **Test.** None yet.
