//! A release that stores other planes than the one before. An index stands in for it: here it changes what a merge
//! derives, and not what a hospital sends.

use trefoil_client::query::run;
use trefoil_wire::{Policy, Profile, Role};

use super::cluster::SCHEMA;
use super::*;

/// Restarts every node on its old disk, and returns a researcher's profile.
fn restart_with(cluster: &mut Cluster, schema: &str) -> Profile {
    (0..PARTIES).for_each(|party| cluster.kill_party(party));
    cluster.network.schema = schema.into();
    cluster.keys.network = cluster.network.clone();
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    cluster.keys.profile(Role::Researcher("ada".into())).unwrap()
}

#[tokio::test]
async fn outdated_timelines_are_merged_anew_unasked() {
    let mut cluster = Cluster::stopped(&format!("{SCHEMA} CREATE INDEX ON notes (note);"), Policy::Open);
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    cluster.upload(1, "first", &[1, 3]).await.unwrap();
    cluster.upload(2, "second", &[2]).await.unwrap();
    let old = cluster.newest(0).await;
    let researcher = restart_with(&mut cluster, SCHEMA);
    for party in 0..PARTIES {
        eventually(async || cluster.newest(party).await.parent == old.position()).await;
    }
    assert_eq!(cluster.newest(0).await.timelines[1].size.planes, old.timelines[1].size.planes - 1);
    cluster.assert_holds(&[1, 2, 3]).await;
    run(&researcher, "SELECT COUNT(*) FROM notes", None, drop).await.unwrap();
}

#[tokio::test]
async fn batches_that_do_not_fit_are_neither_merged_nor_read() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 3]).await.unwrap();
    let researcher = restart_with(&mut cluster, &SCHEMA.replace("1000", "100"));
    let is_refused = async || match run(&researcher, "SELECT COUNT(*) FROM notes", None, drop).await {
        Ok(_) => panic!("it was read"),
        Err(error) => error.to_string().contains("this one cannot read it"),
    };
    eventually(is_refused).await;
    assert_eq!(cluster.newest(0).await.position().number, 1);
}
