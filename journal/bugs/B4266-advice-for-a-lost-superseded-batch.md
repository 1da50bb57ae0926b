# B4266. A lost superseded batch was to be uploaded again

That is refused, and only its withdrawal works. `withdraw --wait`, `status` and the manual say so, and `batches` marks such a batch as lost.

`batches` does not read its shares, but shows what a start, a scrub or a merge has found. It exits 0 and advises no step, since a refresh is the cure for lost batches, and a withdrawal would erase retained snapshots.

Fixed. The test is `a_superseded_batch_that_is_lost_is_named_with_the_step_that_works`.
