# S6220. A finished query's checkpoints outlasted an erasure while its client stayed

- **Found by** a model that tested the new cuts.
- **How it showed.** A researcher's client was stopped during a long query, and a worker was killed while it wrote a cut. `withdraw --wait` then exited 0, with 1.7 MB of the query's intermediate shares in one party's store.
- **Cause.** A query frees its snapshot when it ends, but its job stays open while the client is connected. The erasure passed over the files of every open job, so whatever the single deletions had missed stayed.
- **Fix.** An erasure spares only the files of running queries, and of checks and merges. It waits for the former by their snapshots, and ends the latter if they have read the shares.
- **Test.** `an_erasure_takes_the_files_of_a_finished_query_whose_client_stays`.
