# Saved cohorts: shares as a cache of SQL

## The problem

Each step of a paper built its cohort again, on all 75 million rows. The stored tables of ed4d51c saved nothing when tried, fixed their ties without the policy, and had a sweeper and grants outside the collector and the records.

## What it gives

Counted by `costs --guarded`, in gates for each of the 75 million rows; rounds. The cohort has new users of two drug classes, 12 covariates and admission within a year, in 19 columns. N is 262,144.

| step | SQL in place | stored |
| --- | --- | --- |
| making the table | | 1,459; 411 |
| size of the arms | 152; 162 | 0.04; 40 |
| Table 1, with two deviations | 980; 982 | 6.9; 551 |
| quartiles of age | 287; 252 | 0.5; 62 |
| incidence; by strata | 517; 313 and 1,098; 279 | 0.3; 106 and 2.1; 58 |
| life table by day | 892; 463 | 17; 1,059 |
| Kaplan-Meier at two days; log-rank | 814; 1,165 and 842; 544 | 6.0; 944 and 4.7; 332 |

On running nodes, with 500,000 encounters and N = 4,096, all 15 steps showed the same cells stored as in place, and each equalled DuckDB's. A count went from 45 MB to 20 KB.
Table 1's rounds are those of its quotients and square roots, and no smaller table lowers them much: 385 at N = 4,096.

## Options

**What the policy sees.** A stored table could have been one more table of the schema, with a patient column. The policy would then have lost which values are constants that stand in for data, which rows rest on two patients, and that a patient has one row.
So it guards the defining SQL, and what it adds is stored too. The planner swaps a subtree for shares only if their digests are equal. A mismatch costs time, and never an answer.

**Who has the definition.** With the parties, a request would be short, but a record has 8 KiB, and the audit log would no longer say what was asked. So each query carries the SQL, as it does a view's. Reading it again takes 0.1 to 0.2 s.
The client then needs no name for the shares: a party that lacks them says so, and `query::run` stores them. That gave detached queries, the console and models their repair for nothing.

**Where the layout is.** Column domains come from planning the defining SQL. To do that for every query would take as long as the rest. They are in the record, with at most 2,000 bytes of listed values.

**Repair from the other holder** would be cheaper than making a table again, but widens what a party lends. Expiry, eviction and upgrades need the making anyway.

**A new ending** was not needed: `Discard` ends the ticket of the query that made the table, and both are forgotten after a week.

**A query that also reads the network's tables** gets the SQL in place. A join of two timelines is a sort of both, at 2,000 gates a row or more, and a cohort costs 150 to 700.

## Wrong guesses, and what is left

- We meant to sort every table. At N rows that is 9 gates a stored row, but thousands of rounds. Rows that still lie on a timeline's own key and date wires are in order, and all of the paper's are.
- A table's name cannot be found by its word, as a view's is. A column or a CTE of that name would have moved a query to an old snapshot. The binder says which tables are read.
- The patient's token is 64 of the planes that the compaction moves. A table that never joins another could keep a number of 27 bits.
- Two stored tables of one cohort could share a timeline, and then join by scans.
- In a stored table the planner no longer knows that the patient is unique. The policy still does.
