# X4863. `status` exited 3 on a busy network with no fault in force

- **Found by** a model's run of `scripts/promises/run --combined --tables`, with the seed 486101, on cfddd3a2. It also showed four times on separate machines, while the queue was long.
- **How it showed.** Two parties were not ready, and `status` exited 3 after 8.6 s. Their self-tests had been opened, and had not ended, while queries were answered.
- **Cause.** Once the oldest query is overdue and waits for room, no later query of its kind may begin. That held up the self-test too, which needs no room, for up to 49 s in the simulation. The oldest upload is itself overdue, and so passed.
  A long queue alone did not show it, since the query with the least work goes first.
- **Fix.** A self-test is overdue from its start. So it is admitted at once, goes before any researcher's turn, and gets one attempt on a worker however full that is. It is one gate on one chunk, and each party may ask for four a second.
- **Test.** `a_self_test_waits_for_no_other_job` in the scheduler's simulation.
- **Left.** The real runs were not traced, so they may have had another cause. A store or a catalog that takes over 8 s for one write still fails the self-test, as it should.
