# S2301. A list under the wrong token key was reported as erased

**Found by** a model that followed up other reviews' leads.

**How it showed.** A hospital forgot `--token-key` on `withdraw --patients`. The command succeeded, and the rows stayed.

**Cause.** No batch said which key it was sent under.

**Fix.** [The nonce records it](../token-keys.md), and a change that differs is refused. Earlier batches record nothing, so a list warns if there are only those.

**Test.** `a_change_under_another_token_key_or_none_is_refused_unless_it_is_meant` in `trefoil/tests/tokens.rs`.

**Closed once the operators have signed a check value** ([W4140](W4140-two-token-keys.md)). A list for such batches then needs the network's key: `a_list_for_a_batch_of_6f922d06_needs_the_key_whose_check_value_is_signed`. Before that, a list with any key is refused.

**In a network with no check value,** nothing tells a hospital that gave 6f922d06 identifiers and `--token-key` from one that sent a linkage service's tokens. A list without a key is a mistake of the first, and right for the second.
So such a list, or such a refresh (U7), exits 2 until the hospital says which it is: `a_list_or_a_refresh_without_a_key_does_not_pass_a_batch_of_6f922d06_unasked`.

**A limit.** Nothing can tell that an old batch had another key than the one that the operators have signed, so a list still warns.
