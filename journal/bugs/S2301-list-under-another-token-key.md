# S2301. A list under the wrong token key was reported as erased

**Found by** a model that followed up other reviews' leads.

**How it showed.** A hospital forgot `--token-key` on `withdraw --patients`. The command succeeded, and the rows stayed.

**Cause.** No batch said which key it was sent under.

**Fix.** [The nonce records it](../token-keys.md), and a change that differs is refused. Earlier batches record nothing, so a list warns if there are only those.

**Test.** `a_change_under_another_token_key_or_none_is_refused_unless_it_is_meant` in `trefoil/tests/tokens.rs`.

**Open, with no possible fix.** Take one hospital that gave 6f922d06 identifiers and `--token-key`, and one that made the same tokens by hand. Their shares, MACs and receipts say the same.
A list without a key is a mistake of the first, and right for the second. Nor would it help to open whether a row matched: a patient may withdraw before any visit, or twice.
So a program must take both lists or refuse both. One upload with this release ends the doubt, since lists are compared with that.
`known_issue_a_list_without_the_token_key_of_a_batch_of_6f922d06_is_taken` in `trefoil/tests/releases.rs` shows it.
