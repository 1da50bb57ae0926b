# U34 (open in part). Some mechanisms had met no check

- **Found by** a model's review of 0.4.0.
- **Fix.** `mpc/tests/cheating_in_graphs.rs` alters each message of each task in turn: in the making of a timeline of keys, on both ways to it, and in a compaction by blocks with a payload. An honest party notices each.
  The model of restores has interrupted commands and second restores, as [its journal](../after-a-restore.md) says.
- **Left.** `cargo deny`'s advisories have never been run, since their database is out of reach.
