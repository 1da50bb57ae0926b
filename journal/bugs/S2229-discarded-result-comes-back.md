# S2229: A discarded result came back

**Found by** a model's review of faults.

**How it showed.** After `result_days` was lowered, an old disk brought a discarded result back.

**Cause.** A discard was forgotten by the present `result_days`, though its ticket had the earlier, longer term.

**Fix.** A party forgets no discard whose ticket has yet to expire there, and takes discards as old as its oldest ticket.

**Test.** `a_discard_is_needed_for_as_long_as_its_ticket_lasts_though_the_term_is_lowered` in `coordinator/src/query/detached/recompute/tests.rs`.
