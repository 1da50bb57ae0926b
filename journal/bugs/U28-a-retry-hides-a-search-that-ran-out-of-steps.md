# U28 (open). A retry hides a search that ran out of steps, and caps lowered the default of `join_rows`

- **Found by** a model that read the journal.
- **The retry.** Without the planner's last retry, by sorting alone, [seed 21 of the judge's cohorts was refused](../one-search.md). Today none of seeds 0 to 59 reaches that retry, so that case cannot be traced any more.
  [X6162](X6162-two-ranges-use-up-the-planner.md) shows how the steps run out: an attempt that ends in an obstacle is charged in full, and leaves the rest of the query only the reserve of a sixteenth.
  The retry stays, because a larger reserve was tried before, and got another query refused. It costs time to plan, and changes no answer.
- **The default.** [A cap lowers the default `join_rows`](../caps.md), so a join that 0.3.0 answered can pass its bound. The error names the setting to raise. The lower default was released in 0.4.0, and stays: the earlier one takes the weighted mean of 220 held-out queries in self-service from 216 to 229 gates a row, and the worst from 10,952 to 14,510.
- **Test.** None yet.
