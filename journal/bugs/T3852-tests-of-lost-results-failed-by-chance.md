# T3852. Tests of lost results and of etcd failed by chance

**Found by** a model's runs of the coordinator's tests, with three to a core and random delays of up to 0.4 s in `fsync` and `recv`.

**`a_ticket_that_every_party_has_restored_still_counts_as_fetched`** was told that shares are lost, and not why they cannot be computed again.

- **Cause.** A party gives that reason once its three tries are spent. A client asked for five recoveries. Each may find two parties still trying, so the tries can last for nine.
- **Fix.** A client asks for ten.
- **Test.** `a_fetch_learns_why_it_fails_though_the_parties_spend_their_three_tries_in_turn`.

**`lost_shares_are_computed_again_with_fresh_masks_but_only_so_often`** found party 0's account of a fetch to be a copy.

- **Cause.** After a start, a party compares its audit log with the others'. It read their records of the first fetch just before it wrote its own, and copied them.
  A reader joins a fetch to the latest entry of its query, which was then the copy. With that order forced, four tests failed.
- **Fix.** These tests wait for the comparison before the first fetch. They demand the same, and pass in the forced order.
- **Left.** An audit could so call a party's account restored though the party had lost nothing, which is [U20](U20-an-own-account-was-called-restored.md).

**`a_result_that_nobody_has_seen_is_computed_again_by_the_plan_that_is_now_in_force`** found a copy for a second reason.

- **Cause.** Its short query ended while it was being detached. Two parties sent their shares to the client, and recorded an answer. Party 0 rightly copied that after its restart.
- **Fix.** One worker is down until the query is detached.

**`etcd_may_know_its_clients_by_certificate_and_have_one_for_servers_only`** once hung, in a run with no added delays.

- **Cause.** Not proved, since etcd's output is not kept. The store's tests chose their ports by their process number modulo 61, so two that started together could get the same.
  `etcdctl user add` waits for a missing server beyond its `--command-timeout`.
- **Fix.** A test claims a block of ports by holding the first of them.

**Not explained.** These tests are unchanged. The first two ran five to ten times slower than usual.

- In `models_make_the_same_traffic_for_no_patients`, a client once heard nothing from a coordinator for 8 s.
- In `floods_and_slow_clients_stop_no_upload_and_no_query`, a party was once out of reach for 15 s. The added delays also met each byte of the flood, on the node's two threads.
- In `etcd_that_is_full_of_old_values_recovers_and_stays_small`, etcd was full again after its recovery, in one of 20 runs beside up to 19 other tests of servers.
