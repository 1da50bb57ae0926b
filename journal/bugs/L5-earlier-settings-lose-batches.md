# L5. Settings from before a change of keys lost the batches since

**How it showed.** All three parties started on their earlier settings, counted 100 rows for 300, and wrote a rival over snapshot 2.

**Cause.** An entry signed by an unknown key was taken for damage.

**Fix.** It is a stray. The party signs, answers and deletes nothing, and `status` tells its operator to use the newest settings.

**Test.** `entries_under_an_unknown_key_stop_the_log_until_the_key_is_listed` in `store/tests/log_copies.rs`.
