# L1. A key retired too early rolled the log back

**How it showed.** With 130 snapshots and `--last-snapshot 13`, all three parties started, counted 13 rows, and later deleted the other batches.

**Cause.** A page with a retired key was taken for damage. The entries after it then did not follow, and were taken for damage too.

**Fix.** The log is read from pages, catalog and copy together, and whatever they show beyond it is a stray (`store/src/strays.rs`). A stray with a
retired key refuses the start, wherever it lies.

**Test.** `a_key_that_is_retired_too_early_is_refused_wherever_the_entry_lies` in `store/tests/log_copies.rs`.
