# A review of tapes and joined rounds

A model that had written none of it read "The order of an attempt" and "Two rounds in one flight" in `docs/protocol.md` against
`mpc/src/{joined,protocol,tape,proof}` and `gates/src/joining.rs`. It found no break. This is a reading with tests, not a proof.
The arithmetic kernels were not read.

| tried | outcome |
| --- | --- |
| Show a false share, then read the secret error from a voucher | The next voucher is made only after the last has fitted. |
| The same, and read it from a proof | A segment is closed before the share is learnt, or after its voucher. |
| The same while several proofs overlap | They can take several steps, if the gates wait for them. None reads a false share. Now tested. |
| The same, and go on feeding the other honest party | **The argument was wrong:** it said that this party goes on for one flight. It can finish all its gates, since it hears gates from the cheat alone. It tells the cheat nothing, and gets no `Verified`. Now tested, and the page says so. |
| A false gate, with a shown share that fits it | An ordinary false gate, which the proof rejects. |
| A false product of the masks | The same. |
| Show before the ids are compared | The pad is from the key that the receiver lacks. Vouchers come after the comparison. |
| Have a pad meet a gate's mask | Both take their stream from one counter. |
| Set the spare bits of a shown share | They are cleared before the hash. |
| Have one proof's message taken for another's on the shared lane | An honest party sends a prefix of one fixed sequence. Its only other message is a rejection. |
| Honest parties with different copies of an input | Excluded by the assumptions. Vouchers would then let the third party test guesses, so the page names that need. |

**Tests that changed.** `alarms.rs` tested the alarm of a proof's own thread, which is gone. Its successor checks that a false proof is reported though the verdict
cannot be sent, and the worker still raises the alarm for an attempt that was dropped. The slow mover's test has fewer cases because the proof has fewer challenges, and covers both.
No other test of cheating lost a case.
The test of a failed proof on nodes now alters only what goes to the previous party. Those are the gates, which is what it altered before there were shown shares.

**Sweeps.** Each tile takes its own lines of its gate's stream. No instruction passes a shown share, a receipt or a step of a proof, and messages keep their order.
