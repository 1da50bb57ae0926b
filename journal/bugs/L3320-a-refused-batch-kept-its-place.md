# L3320. A refused batch kept its place, and an earlier deletion took its rows

**Found by** a model's test of the core.

**How it showed.** An upload was refused for a key. The hospital deleted those keys and, while that waited, repeated the upload. Both exited 0, and the new rows were gone.

**Cause.** The parties offered the place of every try that they still knew, even of a refused one.

**Fix.** A refused try has no place.

**Test.** `a_batch_that_was_refused_for_a_key_comes_last_when_it_is_sent_again` in `coordinator/src/ledger/tests/sequence.rs`.
