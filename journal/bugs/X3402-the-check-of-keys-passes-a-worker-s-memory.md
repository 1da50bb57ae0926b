# X3402. The check of keys passed a worker's memory (open in part)

**Found by** a model's test of the fixes of keys.

**How it showed.** With a `VARCHAR(36)` key, no `hospital_id` and 500 small batches, one upload took workers of 400 MiB to 580 MB.

**Cause.** Most of it was the sort, whose memory grows with the key's length: one batch of as many rows took 400 MB. The rest were gates and reads for each batch.

**Fix.** A key of over 104 bits is hashed to that length by XORs, which brings that batch to 210 MB. Earlier batches are laid end to end before any gate.

**Open.** The plan still names each plane of each batch's key, which takes about 100 kB a batch for such a key. Bounding that needs stored parts, as in a merge.
A worker now [counts those planes](../one-account-of-memory.md), so it stays within its bound, and a check that no worker can hold is refused.

**Test.** `the_check_s_plan_grows_far_less_than_its_key` and `known_issue_the_check_of_keys_grows_with_the_batches_of_a_table_without_hospitals`, in `ingest/tests/timeline/correcting.rs`.
