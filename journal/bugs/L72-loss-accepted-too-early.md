# L72. `log resolve --accept-loss` could drop snapshots that were not lost

**How it showed.** By reading. Two parties have holes at different places in their logs, and have not yet fetched from each other, which the third can put off. The snapshots
beyond the holes are then in no log, and the command advised dropping them.

**Cause.** It judged before the parties had filled each other's holes.

**Fix.** It names a loss, and drops anything, only when the three logs are equally long.

**Test.** `no_loss_is_accepted_while_one_log_can_still_fill_a_hole_in_another` in `trefoil/src/log.rs`.

**Cost.** A party that shows a short log holds the command up, as it can the network.
