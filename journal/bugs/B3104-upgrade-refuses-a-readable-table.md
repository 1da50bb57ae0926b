# B3104 (open). An earlier release's table whose lease was released must be refreshed

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** The new client refused a table that the earlier one still read.
- **Cause.** That release noted only the snapshot's number. Without the lease, nothing shows that no restore has given the number to other rows (W2109).
- **Fix.** The error now says so, and gives the `SET snapshot` and `REFRESH TABLE` that accept the snapshot.
- **Test.** `claims::known_issue_an_earlier_release_s_table_without_a_lease_must_be_refreshed`.
