# L3242. The repeat of a withdrawn list erased rows of a later batch

**Found by** a model's test of restores.

**How it showed.** A restore lost a standing list and its withdrawal. A machine without those receipts uploaded a new row of the patient, who had consented again. Repeating the list, as `batches` advised, erased that confirmed row.

**Cause.** The check of W3085 passed over all standing lists, as if their order never mattered. It does matter for one that is withdrawn.

**Fix.** A lost list is exempt only if no withdrawal of it is to follow. Otherwise its repeat is refused, and the later batch is named. Likewise, a list in the log is exempt only until it is withdrawn, since a lost batch would then bring its patients back.

**Tests.** `a_standing_list_that_was_withdrawn_is_not_repeated_after_a_later_batch` and `a_lost_batch_is_repeated_after_a_later_list_only_while_that_stands` in `client/src/upload/losses.rs`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
