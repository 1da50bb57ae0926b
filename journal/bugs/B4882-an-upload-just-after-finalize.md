# B4882. An upload could fail just after `finalize`

- **Found by** a model.
- **How it showed.** In one of three upgrades of a real network, three hospitals uploaded the moment that the third vote had printed "In force". The merge failed four times in 1.5 s, since party 2 had "not agreed to" its schema, and the uploads exited 3.
- **Cause.** Each coordinator hears of the last vote by asking once a second, and then stores it. Until all have, they expect different layouts. The proposer's four tries were shorter than that can take, and all used the layout of the first.
- **Fixed.** After a failed try, the proposer asks both others which format is finalized. While they differ it waits, as for a party that is away, and then makes a new order. A corrupt party can stall merges so, as it always could.
- **Test.** `an_upload_waits_for_a_party_that_is_slow_to_hear_of_finalize`.
