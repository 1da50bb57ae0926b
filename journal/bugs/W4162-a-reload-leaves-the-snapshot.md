# W4162. A reload of the console left the chosen snapshot

- **Found by** a model's test of 2fc72f49.
- **Cause.** The page kept its forms and its SQL through a reload, but not the snapshot. The same query then read the newest.
- **Fix.** The choice is kept with the forms, and is back before the parties have listed their snapshots.
- **Test.** `console::a_reload_stays_on_the_chosen_snapshot`.
