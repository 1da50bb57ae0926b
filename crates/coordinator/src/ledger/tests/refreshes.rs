//! What no proposer or hospital can make of a refresh, and how it meets other changes that wait.

use trefoil_client::files::{Action, Dialect, Export, Sources};
use trefoil_client::upload::{Duplicates, FullExport, Workspace, refresh};
use trefoil_store::{OptOuts, Refresh};

use super::sequence::{until_waiting, without_merges};
use super::*;
use crate::ledger::erasure::Erasure;

impl Cluster {
    /// Refreshes with a visit of each of `people`, no note, and a list of the `opt_outs`.
    pub async fn refresh(
        &self,
        hospital: u32,
        name: &str,
        people: &[u64],
        opt_outs: &[u64],
    ) -> Result<(), Failure> {
        let folder = tempfile::tempdir().unwrap();
        let file = |name: &str, people: &[u64]| {
            let rows = String::from_iter(people.iter().map(|person| format!("{person},{hospital},0\n")));
            fs::write(folder.path().join(name), format!("person,hospital_id,note\n{rows}")).unwrap();
            folder.path().join(name)
        };
        let export = |files| Export {
            sources: Sources::Files(files),
            dialect: Dialect { ignores_extra_columns: true, ..Dialect::default() },
            replaces: None,
        };
        let tables = [("visits", people), ("notes", &[])]
            .map(|(it, rows)| (Action::Insert(it.into()), file(it, rows)));
        let mut tables = export(tables.into());
        tables.dialect.stated_rows = vec![("visits".into(), people.len() as u64), ("notes".into(), 0)];
        let export = FullExport {
            answering: None,
            tables,
            opt_outs: Some(export(vec![(Action::Withdraw, file("list", opt_outs))])),
            ends: Default::default(),
        };
        let (profile, workspace) = (&self.hospitals[&hospital], Workspace::new(self.work_folder()));
        refresh(profile, None, name, export, Duplicates::Allow, &workspace, drop).await.map(drop)
    }
}

impl crate::ledger::Ledger {
    pub fn history(&self) -> tokio::sync::watch::Ref<'_, trefoil_store::History> {
        self.log.history()
    }
}

async fn visits(cluster: &Cluster) -> Vec<u64> {
    cluster.first_column(0, &cluster.newest(0).await.manifest.datasets[0]).await
}

fn name(name: &str) -> BatchName {
    BatchName { hospital: 1, name: name.into() }
}

/// Waits until party 1 would merge the change with this name.
async fn passed(cluster: &Cluster, wanted: &str) -> Digest {
    let find = || {
        let mut changes = cluster.ledger(1).intake.changes_of(1).0.into_iter();
        changes.find(|it| it.stage == Stage::Passed && *it.pending.name() == name(wanted)).map(|it| it.digest)
    };
    eventually(async || find().is_some()).await;
    find().unwrap()
}

#[tokio::test]
async fn no_party_merges_half_a_refresh_or_one_beside_another_change_of_its_hospital() {
    let cluster = Cluster::start();
    cluster.upload(1, "old", &[1]).await.unwrap();
    let proposing = async {
        let night = until_waiting(&cluster, cluster.upload(1, "night", &[2])).await;
        let mut refreshing = Box::pin(cluster.refresh(1, "all", &[3, 4], &[4]));
        let waiting =
            futures::future::join_all(["night", "all", "all.opt-outs"].map(|it| passed(&cluster, it)));
        let waiting = tokio::select! { it = waiting => it, ended = &mut refreshing => panic!("{ended:?}") };
        let (ledger, parent) = (cluster.ledger(1), cluster.ledger(1).newest_known());
        for (chosen, is_taken) in [(1..3, true), (1..2, false), (2..3, false), (0..3, false), (0..2, false)] {
            let pending_changes = waiting[chosen].to_vec();
            let (position, schema) = (parent.position, parent.manifest.schema);
            let order = MergeCommand { parent: position, schema, pending_changes, ..Default::default() };
            assert_eq!(ledger.commit.change_for(&order, &parent).is_ok(), is_taken);
        }
        let is_admitted = |it| matches!(cluster.ledger(0).intake.look_up(it), Some((_, Stage::Admitted(_))));
        let admitted = eventually(async || waiting.iter().all(is_admitted));
        tokio::select! { () = admitted => (night, refreshing), ended = &mut refreshing => panic!("{ended:?}") }
    };
    let (night, refreshing) = without_merges(&cluster, proposing).await;
    let (night, refreshed) = tokio::join!(night, refreshing);
    night.unwrap();
    assert!(
        matches!(&refreshed, Err(Failure::Refused(why)) if why.contains("after the refresh began")),
        "{refreshed:?}"
    );
    assert_eq!(visits(&cluster).await, [1, 2]);
    assert_eq!(cluster.ledger(0).log.history().standing_lists(1).count(), 0);
}

/// See journal/bugs/S4269.
#[tokio::test]
async fn the_shares_of_a_refresh_go_with_the_erasure_that_gets_it_refused() {
    let cluster = Cluster::start();
    cluster.upload(1, "old", &[1]).await.unwrap();
    let sending = async {
        let list = until_waiting(&cluster, cluster.correct(1, "out", Action::Withdraw, &[1], None)).await;
        (list, until_waiting(&cluster, cluster.refresh(1, "all", &[1, 2], &[])).await)
    };
    let (list, refreshing) = without_merges(&cluster, sending).await;
    let waiting = cluster.ledger(0).intake.changes_of(1).0;
    let folder = waiting.iter().find_map(|it| it.pending.refresh().and(it.pending.batch())).unwrap().folder();
    let (list, refreshed) = tokio::join!(list, refreshing);
    assert!(list.is_ok() && matches!(refreshed, Err(Failure::Refused(_))), "{refreshed:?}");
    trefoil_client::upload::await_erasure(&cluster.hospitals[&1], "out").await.unwrap();
    for party in 0..PARTIES {
        assert!(cluster.shares(party).list_all([folder].into()).await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn a_change_that_is_sent_while_a_refresh_waits_takes_effect_after_it() {
    let cluster = Cluster::start();
    cluster.upload(1, "old", &[1]).await.unwrap();
    let sending = async {
        let refreshing = until_waiting(&cluster, cluster.refresh(1, "all", &[3], &[])).await;
        (refreshing, until_waiting(&cluster, cluster.upload(1, "night", &[2])).await)
    };
    let (refreshing, night) = without_merges(&cluster, sending).await;
    futures::future::try_join(refreshing, night).await.unwrap();
    assert_eq!(visits(&cluster).await, [2, 3]);
}

#[tokio::test]
async fn no_party_discards_a_live_batch_or_one_that_a_lease_needs() {
    let cluster = Cluster::start();
    cluster.upload(1, "kept", &[1]).await.unwrap();
    crate::records::tests::client(&cluster, "ada").keep(1, 1).await.unwrap();
    cluster.upload(1, "later", &[2]).await.unwrap();
    cluster.refresh(1, "all", &[3], &[]).await.unwrap();
    let ledger = cluster.ledger(1);
    eventually(async || !ledger.log.history().is_stored(&name("later"))).await;

    let (parent, schema) = (ledger.head(), ledger.newest_known().manifest.schema);
    for names in [&["kept"][..], &["all"], &["later"], &["unknown"], &[]] {
        let erasure = Some(Erasure::Superseded(names.iter().map(|it| name(it)).collect()));
        let order = MergeCommand { parent, schema, erasure, ..Default::default() };
        let ending = loop {
            if let Some(ending) = ledger.commit.poll_merge(order.clone(), 0).await.transpose() {
                break ending;
            }
        };
        assert!(ending.is_err_and(|it| it.to_string().contains("would discard")), "{names:?}");
        ledger.commit.abandon(&order).await.unwrap();
    }
    assert!(ledger.log.history().is_stored(&name("kept")));
}

#[tokio::test]
async fn a_batch_that_is_no_part_of_the_refresh_that_it_names_is_refused() {
    let cluster = Cluster::start();
    cluster.upload(1, "rows", &[1]).await.unwrap();
    let rows = cluster.newest(1).await.change.added[0].clone();
    let of = |name: &str, opt_outs| Some(Refresh { name: name.into(), opt_outs, ..Refresh::default() });
    let (sound, list) =
        (Batch { refresh: of("rows", OptOuts::Listed), ..rows }, trefoil_store::BatchKind::Patients);
    let sound_list = Batch { kind: list, name: name("rows.opt-outs"), ..sound.clone() };
    for (batch, is_sound) in [
        (Batch { refresh: of("other", OptOuts::Listed), ..sound.clone() }, false),
        (Batch { replaces: Some("old".into()), ..sound.clone() }, false),
        (Batch { kind: list, ..sound.clone() }, false),
        (Batch { refresh: of("rows", OptOuts::Empty), ..sound_list.clone() }, false),
        (Batch { spares_later_batches: true, ..sound_list.clone() }, false),
        (sound, true),
        (sound_list, true),
    ] {
        assert_eq!(
            cluster.ledger(1).check_refresh(&PendingChange::Add(batch.into())).await.is_ok(),
            is_sound
        );
    }
}

/// See journal/bugs/B5006.
#[tokio::test]
async fn a_withdrawal_behind_a_refresh_does_not_wait_for_the_window() {
    let mut cluster = Cluster::start();
    cluster.upload(1, "old", &[1]).await.unwrap();
    super::histories::change_network(&mut cluster, cluster::SCHEMA.into(), true).await;
    let refreshing = until_waiting(&cluster, cluster.refresh(1, "all", &[2], &[])).await;
    let both = futures::future::try_join(refreshing, withdraw(&cluster.hospitals[&1], "old"));
    tokio::time::timeout(2 * LONG, both).await.expect("they wait for the window").unwrap();
    assert_eq!(visits(&cluster).await, [2]);
}
