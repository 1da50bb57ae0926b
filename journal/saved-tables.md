# Saved tables, and a CTE that is planned once

**A CTE once.** The binder and the policy copied a CTE for each use, so a chain in which each step reads the last twice doubled at each step, and 14 steps were too many.
Now a CTE is one shared node through binding, normal form, the policy and the planner. A chain of 100 such steps is planned in 0.06 to 1.6 s under the policy (`costs --guarded`).
Sharing made a new way to waste memory: a public `UNION ALL` that doubles 60 times took 33 GB before its size was bounded and charged to the planner's budget.

**A table is its lineage.** We could have had the parties interpret scripts, with a catalog of tables agreed among them. Instead the client keeps each table's text, and writes it into
each query as CTEs that are named by their content. The parties still answer one signed `SELECT`, which the policy and the audit log see whole, and no new thing must survive a crash.
The cost is that lineages live beside the researcher's profile, and that errors in the data come when a table is read.

**Stored shares are a cache.** The client asks all three parties what they have, and names a stored part only if they agree. So there is no consensus and no repair: a part that is missing
anywhere is made again. [The argument](../docs/stored-tables.md) says why a party cannot swap one for another.

An attack found that a stored error flag covers all columns, while the policy sees only those that are read: a division by zero in an unread column asked about one patient.
Self-service now reads no table that has such a flag. And a condition on a shared CTE never came down to its table, where self-service counts whom a filter leaves out;
that check now reads a tree with copies, if it is small.

| a count by age and sex, at 75 million rows | AND gates for each stored row |
| --- | --- |
| from the lineage | 219 |
| from stored shares | 11.4 (1.43 bytes), in 88 rounds |
| storing it, once | 481, and 234 MiB |

These are the planner's counts. The time of that count has not been measured at full size.

**A hang that small tests hid.** A query's outcome went to the client only if its job had one final task. Storing has one for each chunk and projection, so it hung on 200 patients.
The outcome that the scheduler chooses is now sent too.

**Snapshots.** The parties retain few snapshots for researchers, so a lasting table asks for one day, and a temporary table takes a snapshot only when it is first read.

**Left to do.** Self-service still counts whom each filter of the lineage leaves out, at each reading; those counts could be stored too. `explain` gives the cost from the lineage.
