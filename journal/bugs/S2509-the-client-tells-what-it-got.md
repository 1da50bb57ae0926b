# S2509. The client tells a party whether an answer was withheld, and its size

**Found by** a model's review of the protocol, on running nodes.

**How it showed.** A client downloaded the vocabulary only for an answer that was shown, and hung up later for a larger one.

**Cause.** It put the shares together while it still dealt with the parties.

**Fix.** Shares come as a `SealedAnswer`. The client closes its connections, and fetches the vocabulary that the public layout names, before it opens that.

**Test.** `a_client_asks_for_the_names_of_an_answer_that_is_withheld_too` in `trefoil/tests/stewards.rs`. The time of the hang-up was checked on nodes, and has no test.
