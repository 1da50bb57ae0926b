# B3104. An earlier release's table whose lease was released must be refreshed

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** The new client refused a table that the earlier one still read.
- **Cause.** That release noted only the snapshot's number. Without the lease, nothing shows that no restore has given the number to other rows (W2109).
- **Fix.** The parties still have the record of an ended lease, with its snapshot's digest. They now say whether the researcher has ever had a lease on the very snapshot that has the number.
- **Test.** `claims::an_earlier_release_s_table_is_read_though_its_lease_was_released`. `a_table_is_not_read_from_another_snapshot_that_has_got_its_number` checks the refusal after a restore.
