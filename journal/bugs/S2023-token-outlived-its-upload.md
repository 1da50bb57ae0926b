# S2023. A resume token outlived its upload

**Found by** a model's review of the ledger.

**How it showed.** An upload exited 3 and went in. Its repeat after a change of schema exited 0, and left the token from which the stored shares follow.

**Cause.** A token is named after a MAC that covers the schema, and only the last try's was deleted.

**Fix.** The token that the receipt names is deleted too.

**Test.** `a_repeat_under_another_schema_spends_the_first_try_s_token`, in `trefoil/tests/repeats.rs`.
