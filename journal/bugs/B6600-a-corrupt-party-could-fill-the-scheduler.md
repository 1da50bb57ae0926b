# B6600. A corrupt party's reports could fill the scheduler's memory

- **Found by** a model, by reading.
- **How it showed.** In two tests. Complaints about all pairs of 1,100 made-up workers left 1.2 million dead links, past `MAX_LINKS`, and 4,096 workers would have left 16 million. And each time that a party opened a job again, it could report the same attempt as settled again, which added to its stage's timings.
- **Cause.** Complaints were bounded by their holders, but not by their readers. An attempt was counted whenever it became settled, and a party can take its word back.
- **Fix.** Complaints make at most 16,384 links of one party dead. An attempt is counted once.
- **Tests.** Those of `scheduler/src/simulation/liars.rs`. Both fail without the fix.
