# B2232. A rolled-back CREATE keeps its lease

- **Found by.** A model's review of leads.
- **How it showed.** Two leases of a year were left with no table.
- **Cause.** Only a committed drop shortened leases.
- **Fix.** Leases are settled after every transaction on tables.
- **Test.** `claims::a_rollback_leaves_the_old_table_its_year_and_the_new_one_no_room`.
