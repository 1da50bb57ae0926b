# U23. Healthy workers were suspected

- **Found by** a model's runs at full size: 15 times on one machine, 56 times on ten workers, and 1,014 times on 300 shared machines, where 55 were given up.
- **How it showed.** Queries had up to 402 attempts placed again with no fault, and sorts placed their first stages again.
- **Cause.** A worker was suspected after 140 ms, which is less than one retransmission takes. The wait grew only after a false alarm, and for seconds.
- **Fix.** Each worker's wait follows its own silences, and is longer while links are busy. A long job also waits before it acts on a suspicion. [Who holds an output](../who-holds-an-output.md#suspicion) has the numbers and the cost.
- **Test.** Those in `coordinator/src/jobs/suspicion.rs`, and `false_suspicions_cost_a_sort_no_try` in the scheduler's simulation.
- **Left.** A worker's first stall of over 0.3 s on calm links is still suspected, since it cannot be told from a fault.
