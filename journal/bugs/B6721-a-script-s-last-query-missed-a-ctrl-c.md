# B6721. A script's last query still missed a Ctrl-C at its start

- **Found by** a model that tested the fix of [B6401](B6401-a-ctrl-c-at-a-statement-s-start-was-missed.md). It showed in 11 of 30 runs under load.
- **Cause.** The same: each step had a listener of its own, and a signal between two of them was swallowed.
- **Fix.** The process has one listener (`trefoil/src/interrupt.rs`). A signal is kept until one wait takes it, and the listeners that were passed around are gone.
- **Test.** `a_signal_between_two_waits_is_taken_once`.
