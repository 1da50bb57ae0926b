# W4140. Two hospitals' different token keys were both accepted

**Found by** a model that tried the program as a new user.

**How it showed.** Two hospitals sent the same 300 people under different keys. The network counted 600, and nothing warned.

**Cause.** A key was compared only with the same hospital's earlier batches.

**Fix.** [The operators sign the key's check value](../token-keys.md), and uploads compare their key with it.

**Test.** `all_hospitals_name_patients_under_the_key_that_the_operators_have_signed` and `a_new_key_blocks_no_withdrawal_and_brings_no_patient_back` in `trefoil/tests/uploads/tokens.rs`.

**Limits.** Rows that were stored under another key stay until their hospital sends them again. Its next upload is refused. Tokens that are made outside the program, in a network with no check value, are compared with nothing.
