# X76. Queries on a kept snapshot kept every later timeline

**How it showed.** While a query read kept snapshot 1, no party deleted timeline 2. Such queries may overlap without end, and each night adds a timeline.

**Cause.** A pin stood for its snapshot and all later ones.

**Fix.** A pin on a kept snapshot stands for that one alone.

**Test.** `queries_on_a_kept_snapshot_keep_that_one_alone_even_after_its_release` in `coordinator/src/ledger/tests/kept.rs`.

**Cost.** None.
