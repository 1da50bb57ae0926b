# U30. `explain` gave only party 0's bytes

- **Found by** a model that read the journal, in [B4861](B4861-explain-counts-only-party-0.md).
- **How it showed.** The figure was 15% too low for party 1 on a stored move, and was never right for the party that a counting sort shows no places.
- **Cause.** A program's cost counted each move and each opening for party 0 alone.
- **Fix.** It counts them for each party. Where the three differ, `explain` gives all of them. In its JSON, `bytes_sent` is the greatest and `bytes_by_party` has each. The outside check again demands the exact figure of every party.
- **Test.** `sent_as_planned` in `coordinator/src/jobs/tests/shuffles.rs`, which had excused one party.
