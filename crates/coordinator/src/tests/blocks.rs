//! A party that tampers with the test for room. A false yes would lose rows.

use trefoil_schema::Packing;
use trefoil_wire::{PARTIES, Policy};

use super::message::Message;
use super::tapped::Tapped;
use crate::ledger::tests::blocks::{assert_people, await_packing, capacities, schema};

/// From the first request for the bit on, `cheat` flips the last bit of all that it sends of this `kind`.
async fn assert_lapses(cheat: usize, kind: &'static str, visits: &[u64], people: i64) {
    let network = Tapped::start_with(&schema(), Policy::Open, &capacities()).await;
    let mut has_begun = false;
    network.watch(move |message| {
        has_begun |= message.kind == "request: Fit";
        // A shorter reply says only that the shares are not ready.
        let is_target =
            message.kind == kind && message.path.from.party == cheat && message.payload().len() > 32;
        if !has_begun || !is_target {
            return message.pass();
        }
        let mut payload = message.payload().to_vec();
        *payload.last_mut().unwrap() ^= 1;
        message.with_payload(&payload).pass();
    });
    network.cluster.upload_tables(1, "first", [visits, &[]]).await.unwrap();
    await_packing(&network.cluster, Packing::Lapsed).await;
    network.watch(Message::pass);
    for party in 0..PARTIES {
        let log = network.cluster.log(party).await;
        assert!(log.iter().all(|snapshot| snapshot.manifest.sizes.table_groups[0].block == 1));
    }
    assert_people(&network.researcher, people).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_share_of_the_bit_packs_nothing() {
    for cheat in 0..PARTIES {
        assert_lapses(cheat, "reply: Fit", &Vec::from_iter(0..8000), 8000).await;
        assert_lapses(cheat, "reply: Fit", &[7; 100], 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_gate_in_the_test_packs_nothing() {
    for cheat in 0..PARTIES {
        assert_lapses(cheat, "mesh: gate", &[7; 100], 1).await;
    }
}
