# S14. One party hid a batch from its hospital

**How it showed.** A party left a thief's batch out of its list, and `trefoil batches` left it out too, with no word.

**Cause.** The client dropped whatever was not unanimous.

**Fix.** It asks again until all three agree on every batch that any listed at first. After 15 s it fails with exit 3, and says who lists each such
batch.

**Test.** `no_party_can_hide_a_batch_from_its_hospital` in `coordinator/src/ledger/tests/one_partys_word.rs`.

**Cost.** One party can now make the listing fail, where it could make it short.
