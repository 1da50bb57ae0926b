# U13. After a change of the token key, people counted twice and no answer said so

- **Found by** a model that read the limits of W4140.
- **How it showed.** The operators sign a new check value, and one of two hospitals sends its rows again. A person whom both have then counts as two.
- **Cause.** Only the signers were told. Nothing looked at the keys of a snapshot's batches.
- **Fix.** Each batch names its schema, and so the check value that its uploader compared its key with. A party refuses a researcher's query on a snapshot whose batches name patients under two values, and says which hospitals are behind. That follows from the log and the padded sizes, so it discloses nothing.
- **Why every query is refused.** One that names no patient's column still counts patients under the policy, where six people could pass for eleven. A hospital's totals count only rows, and are answered.
- **Costs.** The newest snapshot cannot be read from the first hospital's new rows until the last hospital's. A hospital that has left with rows under the old key keeps it so, unless the operators go back to that key. Once a network has a check value and a second schema, each query passes over the log's batches. That was not timed.
- **A limit.** Rows from before the first check value have no known key, and are answered as before.
- **Test.** `no_query_is_answered_while_rows_under_two_keys_are_current`.
