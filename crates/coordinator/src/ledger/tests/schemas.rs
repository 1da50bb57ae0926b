//! Changes of the schema on which the parties do not agree, and manifests that are not what they should be.

use trefoil_client::query::run;
use trefoil_protocol::schema::{SchemaChange, definition_of};
use trefoil_protocol::status::Status;
use trefoil_schema::{Datum, Order, SchemaVersion, Selection, Structure};
use trefoil_store::{Files, RecordedSchema, SchemaId, catalog};
use trefoil_wire::{Party, Role};

use super::cluster::SCHEMA;
use super::*;

/// Under it every stored code stands for a value that is less by 7.
fn wider() -> String {
    SCHEMA.replace("BETWEEN 0", "BETWEEN -7")
}

pub(super) fn restart_with(cluster: &mut Cluster, parties: &[Party], ddl: &str) {
    cluster.network.schema = ddl.into();
    for &party in parties {
        cluster.kill_node(party, "coordinator");
        cluster.start_node(party, "coordinator");
    }
}

async fn status(cluster: &Cluster, party: Party) -> Status {
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    eventually(async || Status::ask(&endpoint, party, LONG).await.is_ok_and(|status| status.ready)).await;
    Status::ask(&endpoint, party, LONG).await.unwrap()
}

async fn assert_sum(cluster: &Cluster, sum: i64) {
    let researcher = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    let answer = run(&researcher, "SELECT SUM(note) FROM notes", None, drop).await.unwrap();
    assert_eq!(answer.rows.rows, [[Datum::Integer(sum)]]);
}

/// What the network file's schema would be called as version 2.
fn second_version(cluster: &Cluster) -> SchemaId {
    let first = SchemaVersion::first(definition_of(&cluster.keys.network)).unwrap();
    RecordedSchema::first(first.next(&definition_of(&cluster.network)).unwrap()).id
}

#[tokio::test]
async fn the_schema_changes_only_when_all_three_files_ask_for_the_same() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[10, 30]).await.unwrap();
    restart_with(&mut cluster, &[2], &wider().replace("-7", "-8"));
    restart_with(&mut cluster, &[0, 1], &wider());
    cluster.upload(2, "second", &[20]).await.unwrap();
    assert_sum(&cluster, 60).await;
    assert_eq!(cluster.newest(0).await.manifest.schema, cluster.first_schema);
    assert_eq!(status(&cluster, 0).await.schema_change, SchemaChange::Pending);

    restart_with(&mut cluster, &[2], &wider());
    for party in 0..PARTIES {
        eventually(async || status(&cluster, party).await.schema_change == SchemaChange::None).await;
    }
    assert_eq!(cluster.newest(0).await.manifest.schema, second_version(&cluster));
    assert_sum(&cluster, 60).await;

    // A standby may well start with last week's file.
    restart_with(&mut cluster, &[1], SCHEMA);
    cluster.upload(3, "third", &[5]).await.unwrap();
    assert_sum(&cluster, 65).await;
}

#[tokio::test]
async fn a_follower_neither_merges_into_nor_signs_a_schema_that_its_own_file_does_not_ask_for() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[10]).await.unwrap();
    // This change moves no bit, so its merge would need nothing from the other parties.
    cluster.network.schema = format!("{SCHEMA} CREATE TABLE more (a INT);");
    let (parent, schema) = (cluster.newest(0).await.position(), second_version(&cluster));
    let order = MergeCommand { parent, schema, ..Default::default() };
    let follower = posing_as(&cluster, 0, 1);
    let refusal = loop {
        match follower.call(&Request::Merge { order: order.clone(), round: 0 }, LONG).await.unwrap() {
            Ok(reply) => assert_eq!(decode::<Option<Step>>(&reply), Some(None)),
            Err(failure) => break failure,
        }
    };
    assert!(refusal.to_string().contains("has not agreed to"), "{refusal}");
    assert!(follower.call(&Request::Sign { order, time_s: now_s() }, LONG).await.unwrap().is_err());
}

#[tokio::test]
async fn a_schema_that_the_data_cannot_follow_is_not_applied_even_if_all_three_have_it() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[10, 900]).await.unwrap();
    restart_with(&mut cluster, &[0, 1, 2], &SCHEMA.replace("BETWEEN 0 AND 1000", "BETWEEN 5 AND 500"));
    let is_refused = async || match status(&cluster, 0).await.schema_change {
        SchemaChange::Refused(why) => why.contains("notes.note must be between 5 and 500"),
        _ => false,
    };
    eventually(is_refused).await;
    cluster.upload(2, "second", &[1000]).await.unwrap();
    assert_sum(&cluster, 1910).await;
}

#[tokio::test]
async fn a_batch_is_taken_only_with_the_manifest_that_the_party_would_give_it() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[10]).await.unwrap();
    cluster.network.schema = wider();
    let (batch, unknown) = (cluster.newest(0).await.change.added[0].clone(), second_version(&cluster));
    let (rows, order) = (Selection::All { table_group: 0 }, Order::Sorted { columns: vec![1..2, 2..3] });
    let order = Structure { rows, order, ..Structure::default() };
    type Forgery<'a> = &'a dyn Fn(&mut Manifest);
    let forgeries: [(Forgery, &str); 4] = [
        (&|manifest| manifest.schema = unknown, "not in force"),
        (&|manifest| manifest.format += 1, "format 2"),
        (&|manifest| manifest.sizes.table_groups[0].rows = 1, "do not fit"),
        (&|manifest| manifest.sizes.structures = vec![order.clone()], "do not fit"),
    ];
    let endpoint = Endpoint::client(&cluster.hospitals[&1]).unwrap();
    let party = rpc::Client::<_, Result<Reply, Failure>>::coordinator(&endpoint, 1, Service::Storage);
    for (forge, words) in forgeries {
        let mut batch = batch.clone();
        forge(&mut batch.manifest);
        let refusal = party
            .call(&upload::Request::SubmitAt(batch, Default::default(), None), LONG)
            .await
            .unwrap()
            .unwrap_err();
        assert!(refusal.to_string().contains(words), "{refusal}");
    }
}

#[tokio::test]
async fn a_damaged_record_of_an_old_schema_is_fetched_again_from_the_other_parties() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[10]).await.unwrap();
    cluster.upload(2, "second", &[20]).await.unwrap();
    restart_with(&mut cluster, &[0, 1, 2], &wider());
    cluster.await_settled(|it| it.manifest.schema.version == 2).await;
    let ids = [cluster.first_schema, second_version(&cluster)];
    for party in 0..PARTIES {
        cluster.kill_node(party, "coordinator");
        let files = Files::schemas(cluster.path(party, "store").to_str().unwrap()).unwrap();
        for id in ids {
            files.put(&id.digest.to_string(), b"another record".to_vec()).await.unwrap();
        }
        cluster.start_node(party, "coordinator");
        for id in ids {
            let record = async || files.get(&id.digest.to_string()).await.unwrap();
            eventually(async || record().await.is_some_and(|record| id.matches(&record))).await;
        }
    }
    withdraw(&cluster.hospitals[&2], "second").await.unwrap();
    assert_sum(&cluster, 10).await;
}

#[tokio::test]
async fn a_catalog_from_before_manifests_is_refused_and_left_alone() {
    let cluster = Cluster::stopped(SCHEMA, trefoil_wire::Policy::Open);
    let catalog = catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    assert!(catalog.swap(&[], &[("log/00000000000000000001", Some(b"an old entry"))]).await.unwrap());
    let config = cluster.keys.coordinator(0, 0, &cluster.path(0, "")).unwrap();
    let trefoil_node::Duty::Coordinator(own) = &config.duty else { unreachable!() };
    let refusal = crate::run(&config, own, &trefoil_node::Monitor::new(&config)).await.unwrap_err();
    assert!(refusal.to_string().contains("earlier release"), "{refusal}");
    assert_eq!(catalog.list("log/").await.unwrap().len(), 1);
}

#[tokio::test]
async fn a_change_that_has_failed_does_not_wait_for_an_upload_that_was_given_up() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "first", &[10]).await.unwrap();
    let paths =
        ["schemas", "uploads"].map(|name| (cluster.path(2, &format!("store/{name}")), cluster.path(2, name)));
    let block = |cluster: &Cluster, (folder, aside): &(_, _)| {
        cluster
            .harm(|| {
                fs::rename(folder, aside)
                    .and_then(|()| fs::write(folder, "nothing can be written below this"))
            })
            .unwrap()
    };
    block(&cluster, &paths[0]);
    restart_with(&mut cluster, &[0, 1, 2], &wider());
    eventually(async || matches!(status(&cluster, 0).await.schema_change, SchemaChange::Failed(_))).await;
    // The upload reaches the proposer, and not all three.
    block(&cluster, &paths[1]);
    let has_arrived = async || cluster.ledger(0).uploads.backlog().0 > 0;
    tokio::select! {
        () = async { loop { cluster.upload(2, "second", &[20]).await.unwrap_err(); } } => {}
        () = eventually(has_arrived) => {}
    }
    for (folder, aside) in paths {
        cluster.harm(|| fs::remove_file(&folder).and_then(|()| fs::rename(aside, folder)).unwrap());
    }
    eventually(async || cluster.newest(0).await.manifest.schema == second_version(&cluster)).await;
}

#[tokio::test]
async fn a_batch_that_is_lost_after_a_change_of_schema_and_key_can_be_sent_again() {
    let mut cluster = Cluster::start();
    let first = cluster.upload(1, "first", &[10, 30]).await.unwrap();
    let lost = cluster.newest(0).await.change.added[0].folder();
    restart_with(&mut cluster, &[0, 1, 2], &wider());
    cluster.await_settled(|it| it.manifest.schema == second_version(&cluster)).await;
    let lost = format!("store/{lost}");
    cluster.lose(&[0, 1, 2].map(|party| (party, &*lost)));
    let mut renewed = cluster.keys.profile(Role::Hospital(1)).unwrap();
    renewed.earlier_keys.push(cluster.hospitals[&1].key.clone());
    cluster.hospitals.insert(1, renewed);
    assert_eq!(cluster.upload(1, "first", &[10, 30]).await.unwrap().receipt, first.receipt);
    // A withdrawal reads the new shares.
    cluster.upload(2, "second", &[5]).await.unwrap();
    withdraw(&cluster.hospitals[&2], "second").await.unwrap();
    assert_sum(&cluster, 40).await;
}

#[tokio::test]
async fn a_network_that_has_only_empty_entries_can_take_any_schema() {
    let mut cluster = Cluster::start();
    let ask = async || posing_as(&cluster, 1, 0).call(&Request::EmptyEntry(1), LONG).await;
    eventually(async || ask().await.is_ok() && cluster.log(2).await.len() == 1).await;
    let narrower = SCHEMA.replace("BETWEEN 0 AND 1000", "BETWEEN 5 AND 500");
    restart_with(&mut cluster, &[0, 1, 2], &narrower);
    for party in 0..PARTIES {
        eventually(async || match status(&cluster, party).await.schema_change {
            SchemaChange::Refused(why) => panic!("{why}"),
            change => change == SchemaChange::None,
        })
        .await;
    }
    cluster.upload(1, "first", &[10, 500]).await.unwrap();
    assert_sum(&cluster, 510).await;
    // No merge could convert a batch under the earlier schema.
    assert!(!cluster.ledger(1).has_been_in_force(cluster.first_schema));
    restart_with(&mut cluster, &[0, 1, 2], &narrower.replace("500", "400"));
    eventually(async || matches!(status(&cluster, 0).await.schema_change, SchemaChange::Refused(_))).await;
}

/// A network with an empty entry under a schema that [`SCHEMA`] cannot follow.
async fn start_with_another_schema() -> Cluster {
    let ddl = SCHEMA.replace(
        "note INT NOT NULL CHECK (note BETWEEN 0 AND 1000)",
        "note DECIMAL(4, 1) NOT NULL CHECK (note BETWEEN 0 AND 100)",
    );
    let cluster = Cluster::stopped(&ddl, trefoil_wire::Policy::Open).started();
    let ask = async || posing_as(&cluster, 1, 0).call(&Request::EmptyEntry(1), LONG).await;
    eventually(async || ask().await.is_ok() && cluster.log(2).await.len() == 1).await;
    cluster
}

#[tokio::test]
async fn a_network_that_starts_over_reads_nothing_under_its_earlier_schema() {
    let mut cluster = start_with_another_schema().await;
    restart_with(&mut cluster, &[0, 1, 2], SCHEMA);
    cluster.await_settled(|it| it.manifest.schema != cluster.first_schema).await;
    cluster.await_ready();
    cluster.upload(1, "first", &[10, 500]).await.unwrap();
    assert_sum(&cluster, 510).await;
}

#[tokio::test]
async fn no_party_starts_over_with_a_batch_or_after_one() {
    let mut cluster = start_with_another_schema().await;
    restart_with(&mut cluster, &[1], SCHEMA);
    cluster.await_ready();
    let ledger = cluster.ledger(1);
    let targets = async || ledger.targets_after(&ledger.newest_known().manifest).await.unwrap();
    let before = targets().await;
    let next = before.next_version().unwrap().id;
    assert!(before.find(next, false).is_some() && before.find(next, true).is_none());
    cluster.upload(1, "first", &[1]).await.unwrap();
    assert!(targets().await.next_version().is_none());
}

#[tokio::test]
async fn a_withdrawal_that_has_waited_for_a_merge_anew_goes_before_a_change_of_the_schema() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "kept", &[10]).await.unwrap();
    cluster.upload(2, "taken", &[20]).await.unwrap();
    cluster.kill_node(1, "worker");
    _ = cluster.ledger(0).commit.clone().remerge(2).await;
    let is_merging = |name: &(Folder, Digest)| name.0 > Folder::Timelines { snapshot: 3, nonce: 0 };
    eventually(async || cluster.ledger(0).commit.merges.any(is_merging)).await;
    restart_with(&mut cluster, &[0, 1, 2], &wider());
    cluster.await_first_coordinators();
    let resume = async {
        eventually(async || !cluster.ledger(0).intake.withdrawals(&cluster.ledger(0).log).is_empty()).await;
        cluster.start_node(1, "worker");
    };
    tokio::join!(resume, eventually(async || withdraw(&cluster.hospitals[&2], "taken").await.is_ok()));
    eventually(async || cluster.newest(0).await.manifest.schema == second_version(&cluster)).await;
    let log = cluster.log(0).await;
    let withdrawal = log.iter().find(|it| !it.change.withdrawn.is_empty()).unwrap();
    assert!(withdrawal.manifest.schema == cluster.first_schema, "the schema went first");
    assert_sum(&cluster, 10).await;
}
