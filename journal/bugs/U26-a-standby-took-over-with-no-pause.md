# U26 (open in part). A standby took over from a coordinator that nobody had paused

- **Found by** a model, in 2 runs of 74 of a test of upgrades on overloaded cores ([T3850](T3850-a-repair-undid-a-test-s-loss.md)). No log of it was kept.
- **One cause,** found by reading. A pulse is a durable write. If the catalog takes no writes for 1.5 s, as behind a slow `fsync`, the standby finds the holder silent and queues its own write. Whichever of the two the catalog takes first decides.
- **Fix.** The standby first writes the last pulse once more, and then leaves the holder twice the time that this took. It also logs the silence that it has seen.
- **Cost.** A takeover takes three more writes' time: milliseconds on a sound catalog.
- **Test.** `a_holder_is_not_deposed_for_a_catalog_that_stalls` in `store/tests/catalog_in_a_folder.rs`.
- **Left.** It is not known that this was the cause in those two runs. The pulse also shares a task with the coordinator's other loops, so one that blocks for 1.5 s costs the term. That is on purpose, since a coordinator that hangs must be replaced.
