# B7. Renewals dropped quotas, retention and approvals

**How it showed.** A researcher with a quota of 0 could ask again, and a renewed profile had lost its study.

**Cause.** Settings and profiles were made from nothing.

**Fix.** Both keep those from the file that they replace.

**Test.** `a_renewal_keeps_limits_and_approvals` in `trefoil/tests/procedures.rs`.
