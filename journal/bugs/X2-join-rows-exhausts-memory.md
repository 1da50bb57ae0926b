# X2. A large `join_rows` took all the memory of three coordinators

**How it showed.** With `SET join_rows = 4294967296`, a self-join of 2,048 rows passed 8 GB in 5 s.

**Cause.** `Route::exchange` listed the square of the chunks, uncounted.

**Fix.** An exchange is kept as a formula. A plan with over 2^26 pairs of exchanging tasks, whose list could never have been sent to a
worker, is refused before they are listed. Charging the pieces to the budget was tried first: it refused queries of `workload/` at a billion
rows.

**Test.** `a_short_text_takes_little_memory_and_is_refused_by_counting` in `trefoil/tests/planning.rs`.

**Cost.** The encoding of a plan changes.
