# L4. A proposer that held a signed entry back could have its shares deleted

**How it showed.** The entry was committed after the honest parties had deleted its raw batch or its timeline. An acknowledged batch could be lost, or the network stopped for good.

**Cause.** A signature protected only the timeline, and only in memory. Absence from the log counted as evidence. The old timeline went as soon as this party alone had the new one.

**Fix.** The rules in ARCHITECTURE.md, "Deletion needs positive evidence". What a signature covers is recorded in catalog and store first, and what a coordinator finds at its start counts as signed. Both go once all three hold an entry of that number. An old timeline waits until all three have read the new one.

**Test.** `coordinator/src/ledger/tests/log/held_back.rs`, and `store/tests/custody_model.rs`, which finds the bug under the old rules.

**Cost.** One more write to catalog and store for each signature. Each party reads a new timeline once before the old one goes. Leftovers of a crash wait for the next entry, so the log can have entries that change nothing. New requests between coordinators.
