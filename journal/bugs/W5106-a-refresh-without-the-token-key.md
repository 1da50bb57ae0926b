# W5106. A refresh without the token key stored record numbers

- **Found by** a model that upgraded a network of 0.3.0.
- **How it showed.** No check value was signed yet, so each upload with the key exited 2. One hospital left the key out of a refresh, which exited 0. The network counted 200 people for 100.
- **Cause.** A refresh was compared with none of the rows that it supersedes, so that it could follow the network to a new key. That also passed a refresh that dropped the key, and one that hashed tokens a second time.
- **Fix.** A refresh may go from one key to another. To go from a key to none, or from none to a key, it needs `--allow-other-token-key`. The refusal of other lists also named each three times.
- **Test.** `a_refresh_neither_takes_up_a_key_nor_drops_one_unasked`. Only the program of 0.3.0 can store rows under a key without a check value, so the test goes the other way round.
