# X2004. A narrow table panicked every withdrawal

**Found by** a model's review of the ledger and of the protocol.

**How it showed.** Withdrawals and updates exited 3 with "attempt to subtract with overflow".

**Cause.** `closed_up` asked about a sort whose key, a row's number, was wider than the whole row.

**Fix.** The width is at least that of the key.

**Test.** `rows_leave_the_narrowest_tables_and_wide_ones`.
