# B2232. A rolled-back CREATE keeps its lease

- **Found by.** A model's review of leads.
- **How it showed.** Two leases of a year were left with no table.
- **Cause.** Only a committed drop shortened leases.
- **Fix.** Leases are settled after every transaction on tables.
- **Test.** None in the project yet. The review's reproduction passes on running nodes.
