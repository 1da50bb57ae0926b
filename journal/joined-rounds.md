# Two rounds of gates in one flight

**Problem.** Two thirds of a query's rounds carry 2% of its products, and each costs 5 ms. A count of patients spent 256 of its 347 ms in them. The goal was 0.7 times e31de846's flights.

| option | | |
| --- | --- | --- |
| shallower trees | not tried | Scans, adders and comparisons already choose their depth by the cost model, and a counter takes one round for each halving. |
| gates of four inputs, on factors that are opened under masks by both holders | on paper | The opening takes a flight of its own, and 11 products of masks. Every circuit would have to be rewritten for it, and a counter's chain of adders has no such form. |
| **show the masked factors in the flight of the round before** | chosen | It works on any two rounds, so no circuit changes. It costs three bits a product, and nothing more to prove. |

The price of the third is that the second holder of a shown share can vouch for it only a flight later. Delayed checks have broken other protocols. Our first sketch checked all vouchers at the end, and
that **would have leaked**: after a false share, a later voucher lets the cheat test a secret. So each is checked before the next is made, and a joined round is never the last of a task.
`docs/protocol.md` has the argument, and [review-of-tapes](review-of-tapes.md) the attack on it.

**Which rounds.** In each stage, the set with no two neighbours that gains most at a price for a flight. The price starts at the cost model's, and falls until the job spends at most 1/32 of its gates.
We tried no other budget. The planner does not know of the joining, and still weighs every round alike.

**Counted**, at 30 million encounters under the default policy: the flights of the gates on the longest path.

| | without | with |
| --- | --- | --- |
| `i2b2_three_panels` | 86 | 56 |
| `median_stay` | 140 | 88 |
| `stay_and_charge_by_site` | 131 | 98 |
| `top_inpatient_groups` | 168 | 143 |
| `polypharmacy` | 441 | 356 |
| `kaplan_meier` | 1,238 | 716 |

**Measured**, at 4 million encounters: eight cheap queries send 2.1% more, three middling ones 1.0%, and `polypharmacy` 2.7%. The time a bit did not change beyond the noise. With the faster move and short stages, the analysts' queries take 0.65 times
e31de846's flights, and a count 0.72 times its wait ([tapes](tapes.md)).

**Left.** A sort's moves and openings take six flights each, and none is joined. A query also pays three flights for placing and five for its last proof.
