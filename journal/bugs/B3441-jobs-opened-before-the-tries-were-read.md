# B3441. A new coordinator opened jobs before it had read the counted tries

- **Found by** a model's review of the design, by reading.
- **How it could show.** While the catalog failed after a takeover, a cheat had further guesses at a proof, and the workers' attempts were thrown away.
- **Cause.** A failed read of the list of workers counted as an empty list, and nothing waited for the tries.
- **Fix.** Jobs wait until both are read (`jobs/membership.rs`).
- **Test.** `no_job_is_opened_before_the_counted_tries_and_the_workers_are_read`.
- **Cost.** A takeover has two more reads of the catalog in a row.
