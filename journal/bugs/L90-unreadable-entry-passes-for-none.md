# L90. An entry that no party could read was taken for no entry

**How it showed.** The newest entry was unreadable in all three catalogs, and the stores' copies of the log were gone. `COUNT(*)` then left out an acknowledged
batch, with exit 0. On 8b0ad91 that is all it takes. Since [L10](L10-rival-taken-after-logs-are-lost.md) the notes of the newest receipt had to be missing too, as they are on disks that 8b0ad91 wrote.

**Cause.** A cell that did not decode, or that no signature fitted, was passed over. Its key still says that the log went on.

**Fix.** Such a cell beyond the log's end is a stray of which only the number is known. The party stays recovering until it has an entry with that number,
or its operator has accepted the loss.

**Test.** `an_entry_that_no_party_can_read_stops_the_network_until_one_has_it_again` in `coordinator/src/ledger/tests/log/lost_logs.rs`, and
`an_entry_that_nobody_can_read_stops_the_log_until_operators_drop_it` in `store/tests/log_copies.rs`.

**Cost.** An entry that only one party had stored, and that is then damaged there, needs `trefoil log resolve --accept-loss`.
