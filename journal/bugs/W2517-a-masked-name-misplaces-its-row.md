# W2517. A masked name puts its row in the wrong place

**Found by** a model's review of the policy, on running nodes.

**How it showed.** An order by a name from the vocabulary sorted a masked code as NULL, and an inner join kept its row.

**Cause.** The client does that join and that order, after the policy's checks.

**Fix.** Decoding fails by rule 4 if a masked code would decide either.

**Test.** `a_masked_name_decides_neither_the_place_nor_the_presence_of_a_row` in `trefoil/tests/stewards.rs`.
