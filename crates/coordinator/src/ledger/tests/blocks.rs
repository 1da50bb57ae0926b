//! Packing into blocks while nodes fail, and a proposer that wants more bits than the log allows.

use trefoil_client::query::run;
use trefoil_schema::{Capacity, Datum, Packing};
use trefoil_wire::{Policy, Profile, Role};

use super::cluster::SCHEMA;
use super::*;

/// The usual schema, with an order within each person and room for more people.
pub fn schema() -> String {
    SCHEMA.replace("(person)", "(person, hospital_id)").replace("1000", "100000")
}

/// Blocks of eight, with no room for spare rows but the margin.
pub fn capacities() -> Vec<Capacity> {
    vec![Capacity { key: "person".into(), block: 8, percent: 100, measured_at: 0 }]
}

fn declared() -> Cluster {
    let mut cluster = Cluster::stopped(&schema(), Policy::Open);
    cluster.network.capacities = capacities();
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    cluster
}

pub async fn await_packing(cluster: &Cluster, packing: Packing) {
    for party in 0..PARTIES {
        let newest = async || cluster.log(party).await.pop().map(|snapshot| snapshot.manifest.sizes.packing);
        eventually(async || newest().await == Some(packing)).await;
    }
}

fn researcher(cluster: &Cluster) -> Profile {
    cluster.keys.profile(Role::Researcher("ada".into())).unwrap()
}

pub async fn assert_people(researcher: &Profile, people: i64) {
    let answer = run(researcher, "SELECT COUNT(DISTINCT person) FROM visits", None, drop).await.unwrap();
    assert_eq!(answer.rows.rows, [[Datum::Integer(people)]]);
}

/// What party 1 says to a proposer who asks for its shares of the newest snapshot's bit, and for a packed snapshot.
async fn assert_opens_nothing(cluster: &Cluster) {
    let (newest, follower) = (cluster.newest(1).await, posing_as(cluster, 0, 1));
    let parent = newest.position();
    let refusal = follower.call(&Request::Fit { snapshot: parent.number, round: 0 }, LONG).await.unwrap();
    assert!(matches!(refusal, Err(Failure::Refused(why)) if why.contains("not due")));
    let (pending_changes, schema) = (Vec::new(), newest.manifest.schema);
    let order =
        MergeCommand { parent, pending_changes, schema, anew: false, packs: true, time_s: 0, nonce: 0 };
    assert!(follower.call(&Request::Merge { order, round: 0 }, LONG).await.unwrap().is_err());
}

#[tokio::test]
async fn packing_outlasts_the_loss_of_any_node() {
    for (party, role) in [(0, "coordinator"), (1, "coordinator"), (2, "worker")] {
        let cluster = declared();
        cluster.upload(1, "first", &Vec::from_iter((0..4000).map(|row| row / 40))).await.unwrap();
        cluster.kill_node(party, role);
        cluster.start_node(party, role);
        await_packing(&cluster, Packing::Complete).await;
        assert_eq!(cluster.newest(0).await.manifest.sizes.table_groups[0].block, 8);
        assert_people(&researcher(&cluster), 100).await;
        assert_opens_nothing(&cluster).await;
    }
}

#[tokio::test]
async fn after_one_refusal_no_other_bit_is_opened() {
    let cluster = declared();
    cluster.upload(1, "short", &Vec::from_iter(0..8000)).await.unwrap();
    await_packing(&cluster, Packing::Lapsed).await;
    assert_opens_nothing(&cluster).await;
    cluster.upload(2, "long", &[7; 80_000]).await.unwrap();
    assert_eq!(cluster.newest(0).await.manifest.sizes.packing, Packing::Lapsed);
    assert_opens_nothing(&cluster).await;
    assert_people(&researcher(&cluster), 8000).await;
}
