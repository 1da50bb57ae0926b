# U14. An offer could follow an old comparison, and a stale export counted twice

- **Found by** a model that read the limits of W3700 and C1104.
- **How it showed.** No run showed it. An uploader that was paused for 20 seconds between its last comparison and its offer went in beside a copy of its rows. So did two uploads of one file that began at the same instant from different work folders.
- **Cause.** The client compared by a timer, and the party did not know with what.
- **Fix.** Each offer has a digest of the batches that this party listed for the comparison. A party takes the batch only if it still lists just those, and otherwise has the client compare again. The timer is gone.
- **Why that suffices.** A party lists a batch before it takes it, so of two copies it takes the second only after a comparison that has met the first. One of the two is second at two parties, and two parties' word counts. If both meet each other, both exit 3, and the first repeat after 20 seconds goes in.
- **What the parties learn.** The digest is of their own list, and they ask for another comparison whatever the rows are.
- **A signed batch.** A corrupt proposer could hide a signed entry for over an hour, until the others had ceased to list its batch, and show it after a copy had been taken (C1104). A party now takes no compared offer while it has signed, for the next number, an upload that it does not list. It asks for an empty entry, after which that batch is in or never will be.
  Its record of signatures has only folders, so all hospitals' compared uploads wait meanwhile. To keep the batches themselves would have made every signature write them to catalog and store.
- **Tests.** `no_party_takes_an_offer_that_was_not_compared_with_the_latest_batches` in `coordinator/src/ledger/tests/starts.rs`, `no_copy_goes_in_beside_a_batch_that_was_held_back`, `a_copy_goes_in_once_a_signed_batch_no_longer_can` and `an_upload_that_was_paused_is_compared_with_those_that_went_ahead`.
