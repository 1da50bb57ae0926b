# S3183. The resume token of a refused try stayed after a change of schema

**Found by** a model's test of the fixes of keys.

**How it showed.** An upload exited 3, was later refused for a key, and was sent otherwise under a new schema. The first token stayed for two days.

**Cause.** A command knew only its own token, and that of the try which a receipt names.

**Fix.** A token's file ends with a MAC of the batch's name. Once the parties have taken or refused a try, all tokens of that name go.

**Test.** `a_refused_try_s_token_is_spent_even_after_a_change_of_schema` in `trefoil/tests/repeats.rs`.
