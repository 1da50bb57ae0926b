//! Opt-ins and totals, for hospitals and researchers who cheat.

use trefoil_client::upload::{Failure, Upload, Workspace};
use trefoil_protocol::approval::{Basis, totals_query};
use trefoil_protocol::query::{Ask, Reading, Reply, Request};
use trefoil_store::{BatchName, Digest};
use trefoil_wire::{
    Budget, Endpoint, OptIn, PARTIES, Policy, PrivateKey, Profile, Role, Service, StudyTerms,
};

use super::LONG;
use super::cluster::{Cluster, SCHEMA};

async fn loaded() -> Cluster {
    let cluster = Cluster::stopped(SCHEMA, Policy::guarded(11));
    (0..PARTIES).for_each(|party| cluster.start_party(party));
    cluster.upload(1, "first", &[1]).await.unwrap();
    cluster
}

#[tokio::test]
async fn no_hospital_can_opt_another_in_or_make_up_a_study() {
    let cluster = loaded().await;
    let (steward, [own, other]) = (cluster.keys.steward().unwrap(), [1, 2].map(|k| &cluster.hospitals[&k]));
    let study = |key: &PrivateKey| {
        let (name, purpose, steward) = ("s".into(), "p".into(), trefoil_node::dev::STEWARD.into());
        StudyTerms { name, purpose, steward, researchers: Vec::new(), until_s: 0, budget: Budget::default() }
            .sign(key)
    };
    let mut relabelled = OptIn::new(2, study(&steward.key), &own.key);
    relabelled.hospital = 1;
    for opt_in in [
        OptIn::new(2, study(&steward.key), &own.key),
        OptIn::new(2, study(&steward.key), &other.key),
        OptIn::new(1, study(&steward.key), &other.key),
        OptIn::new(1, study(&own.key), &own.key),
        relabelled,
    ] {
        let upload = Upload {
            name: format!("{}s 1", BatchName::OF_OPT_IN),
            opt_in: Some(opt_in),
            ..Upload::default()
        };
        let sent = upload.send(own, &Workspace::new(cluster.work_folder()), drop).await;
        assert!(matches!(sent, Err(Failure::Refused(_))), "{sent:?}");
    }
}

/// Whether party 1 admits the query.
async fn is_admitted(profile: &Profile, service: Service, basis: Basis, sql: &str) -> bool {
    let mut channel = Endpoint::client(profile).unwrap().connect_coordinator(1, service).await.unwrap();
    let request =
        Request { nonce: Digest::default(), sql: sql.into(), reading: Reading::Newest { at_least: 0 } };
    channel.sender.post(&Ask::Submit(request.clone(), request.sign(&profile.key), basis));
    loop {
        match channel.receiver.recv_within::<Reply>(LONG).await {
            Ok(Reply::Progress(_)) => {}
            reply => return matches!(reply, Ok(Reply::Admitted(_))),
        }
    }
}

#[tokio::test]
async fn the_totals_are_for_their_own_hospital_and_are_all_that_it_can_ask() {
    let cluster = loaded().await;
    let (hospital, totals) = (&cluster.hospitals[&1], totals_query(&cluster.schema));
    let researcher = &cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    assert!(!is_admitted(hospital, Service::Totals, Basis::OwnTotals(2), &totals).await);
    assert!(!is_admitted(hospital, Service::Totals, Basis::OwnTotals(1), "SELECT * FROM visits").await);
    assert!(!is_admitted(hospital, Service::Totals, Basis::SelfService, &totals).await);
    assert!(!is_admitted(researcher, Service::Query, Basis::OwnTotals(1), &totals).await);
    assert!(is_admitted(hospital, Service::Totals, Basis::OwnTotals(1), &totals).await);
}
