# B5200. Beside other queries, a query of many minutes had no checkpoints

- **Found by** a model's run at full size, on separate machines.
- **How it showed.** Beside 600 queries an hour, a sort of 46 GB had no checkpoint after 100 s, and so exited 3 when a party was cut off. A sort of 90 GB began again when a worker was lost after four minutes of work.
- **Cause.** Two things hung on one clock: whether a job wrote checkpoints, and through those, whether it waited for a party. That clock ran at an eighth of the real speed beside a more urgent job, stood still behind a long one, and began again at a takeover.
- **Fix.** A job waits for a party once it is 50 s old by the wall's clock, with checkpoints or without. Its [cuts](../cuts.md) go by measured time.
- **Tests.** `a_query_of_a_minute_waits_for_a_party_though_it_has_no_checkpoints` in the simulator; `a_query_has_its_cuts_beside_others_and_on_machines_that_are_slower_than_its_plan` and `takeovers_do_not_put_a_cut_off` in the scheduler's simulation.
- **Cost.** A query that has waited a minute for its turn now also waits 15 minutes for a party, and keeps its snapshot and its memory meanwhile. A query that has not been admitted by all three parties still exits 3, uncharged.
