# B3184. `--wait` exited 2 for a list that had gone in

**Found by** a model's test of the core across an upgrade.

**How it showed.** Before an upgrade was finalized, a list of `CHAR(n)` patients took effect, with the exit code for no change.

**Cause.** The wait shared its verdict with the refusal to withdraw such a list.

**Fix.** The wait exits 3.

**Test.** `padded_keys_of_6f922d06_stay_deleted_and_a_patient_whom_it_missed_is_erased` in `trefoil/tests/releases.rs`.
