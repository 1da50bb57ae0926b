# S2512. A finished ticket is fetched after the policy has become stricter

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Stored results left after `--min-cell` was raised, after their column became sensitive, and with raw rows after an open network was guarded.

**Cause.** A fetch checked only studies and stewards.

**Fix.** A result's file now ends with the checks that it was computed with, and a fetch compares them with those in force. If a later schema is stricter, the query must also compile under it.
An earlier release's file names no checks. Its query must compile under today's policy, but a `--min-cell` that was raised since cannot be seen.

**Test.** `a_stored_result_leaves_only_while_the_policy_is_no_stricter_than_its_own` in the coordinator, and `a_column_that_becomes_sensitive_is_so_in_retained_snapshots_too` in `trefoil/tests/stewards.rs`.

**Limit.** If the log no longer has a result's snapshot, its terms and its permit are checked, but not the schema's declarations. Refusing it would lose results that earlier releases gave out.
