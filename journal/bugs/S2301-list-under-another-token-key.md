# S2301. A list under the wrong token key was reported as erased

**Found by** a model that followed up other reviews' leads.

**How it showed.** A hospital forgot `--token-key` on `withdraw --patients`. The command succeeded, and the rows stayed.

**Cause.** No batch said which key it was sent under.

**Fix.** [The nonce records it](../token-keys.md), and a change that differs is refused. Earlier batches record nothing, so a list warns if there are only those.

**Test.** `a_change_under_another_token_key_or_none_is_refused_unless_it_is_meant` in `trefoil/tests/tokens.rs`.
