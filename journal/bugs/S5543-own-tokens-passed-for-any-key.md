# S5543. Tokens that were sent without a key passed for those of any key

- **Found by** a model that tested the operators' tools.
- **How it showed.** With `--tokens-made-with` and the network's second key, a refresh passed an old list, and a list reported an erasure of old rows.
- **Cause.** A batch without a key was taken to match whatever key the option named.
- **Fix.** It matches only the first key that the operators have signed. The parties list the schema's versions for that.
- **Test.** `tokens_that_were_sent_without_a_key_pass_only_for_those_of_the_first`.
