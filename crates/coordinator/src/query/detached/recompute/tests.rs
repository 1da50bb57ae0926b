use std::fs;
use std::process::Command;
use std::time::Duration;

use trefoil_client::audit::{Account, Seen, audit};
use trefoil_client::query::detach;
use trefoil_client::retention::{RetentionClient, Stage};
use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::{Ending, RemoteLog};
use trefoil_protocol::status::Status;
use trefoil_schema::Datum;
use trefoil_store::{Files, decode, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, Policy, Profile, Role};

use super::super::ResultFile;
use super::super::restore::Finished;
use super::*;
use crate::audit::DAY_S;
use crate::ledger::tests::cluster::{Cluster, FAILED_LOANS, SCHEMA, SLOW_TO_READ};
use crate::testing::eventually;

const SQL: &str = "SELECT COUNT(*) FROM visits";

struct Scene {
    cluster: Cluster,
    ada: Profile,
}

impl Scene {
    async fn new() -> Self {
        let cluster = Cluster::stopped(SCHEMA, Policy::guarded(2)).started();
        cluster.upload(1, "first", &[1, 2, 3]).await.unwrap();
        let scene = Self { ada: cluster.keys.approved("ada").unwrap(), cluster };
        scene.await_compared_log().await;
        scene
    }

    /// Until then party 0 could copy a first fetch from the other logs, just before it records that itself.
    async fn await_compared_log(&self) {
        let auditor = self.cluster.keys.profile(Role::Auditor("eve".into())).unwrap();
        let log = RemoteLog::new(&Endpoint::client(&auditor).unwrap(), 0);
        eventually(async || log.page(0).await.is_ok_and(|page| page.incomplete.is_none())).await;
    }

    async fn finished(&self) -> Ticket {
        let ticket = detach(&self.ada, SQL, None).await.unwrap();
        self.fetch(ticket).await.unwrap();
        ticket
    }

    async fn fetch(&self, ticket: Ticket) -> Result<(), String> {
        let answer = RetentionClient::new(&self.ada).unwrap().fetch(ticket, drop).await;
        assert_eq!(answer.map_err(|error| error.to_string())?.rows.rows, [[Datum::Integer(3)]]);
        Ok(())
    }

    async fn assert_refused(&self, ticket: Ticket, why: &str) {
        let error = self.fetch(ticket).await.unwrap_err();
        assert!(error.contains(why), "{error}");
    }

    /// Returns what they were.
    fn lose_shares(&self, party: Party) -> Vec<u8> {
        let results = self.cluster.path(party, "store/results");
        let shares =
            fs::read(fs::read_dir(&results).unwrap().next().unwrap().unwrap().path().join("content"));
        self.cluster.lose(&[(party, "store/results")]);
        shares.unwrap()
    }

    /// Runs `script` at two parties, so that neither can borrow what it removes.
    fn offline_at_two(&self, script: &str) {
        self.cluster.kill_node(1, "coordinator");
        self.cluster.kill_node(0, "coordinator");
        for party in [0, 1] {
            let mut shell = Command::new("sh");
            assert!(
                shell
                    .args(["-ec", script])
                    .current_dir(self.cluster.path(party, ""))
                    .status()
                    .unwrap()
                    .success()
            );
            self.cluster.start_node(party, "coordinator");
        }
        self.cluster.await_first_coordinators();
    }

    /// Restarts every coordinator under that policy, and has `script` run at two.
    fn set_min_cell(&mut self, min_cell: u32, script: &str) {
        let Policy::Guarded(rules) = &mut self.cluster.network.policy else { unreachable!() };
        rules.min_cell = min_cell;
        self.offline(2, "true");
        self.offline_at_two(script);
    }

    /// Runs `script` in the party's folder, while its coordinator is down.
    fn offline(&self, party: Party, script: &str) {
        self.cluster.kill_node(party, "coordinator");
        let ended =
            Command::new("sh").args(["-ec", script]).current_dir(self.cluster.path(party, "")).status();
        assert!(ended.unwrap().success());
        self.cluster.start_node(party, "coordinator");
        self.cluster.await_first_coordinators();
    }

    /// Changes the only ticket at each party, while its coordinator is down.
    async fn edit_slots(&self, change: fn(&mut Slot)) {
        for party in 0..PARTIES {
            self.cluster.kill_node(party, "coordinator");
            let [catalog, store] = ["catalog", "store"].map(|folder| self.cluster.path(party, folder));
            let detached = super::super::tests::open(&catalog, &store).await;
            let (name, record) = detached.records().next().unwrap();
            detached.update(&name, record.label, change).await.unwrap();
            self.cluster.start_node(party, "coordinator");
        }
    }

    fn lose_all_results_and_raise_min_cell(&mut self) {
        self.offline_at_two(LOSE_RESULTS);
        self.offline(2, LOSE_RESULTS);
        self.set_min_cell(3, "true");
    }

    fn results(&self, party: Party) -> Files {
        Files::results(self.cluster.path(party, "store").to_str().unwrap()).unwrap()
    }

    async fn files(&self, party: Party) -> Vec<(String, ResultFile)> {
        let (results, mut files) = (self.results(party), Vec::new());
        for name in results.list().await.unwrap() {
            let bytes = results.get(&name).await.unwrap();
            files.extend(bytes.map(|bytes| (name, decode(&bytes).unwrap())));
        }
        files
    }

    async fn await_receipts(&self) {
        let has_both = |(_, file): &(String, ResultFile)| file.receipts.iter().all(Option::is_some);
        for party in 0..PARTIES {
            eventually(async || self.files(party).await.iter().any(has_both)).await;
        }
    }

    /// A query that has ended, and that ran when parties 1 and 2 were backed up.
    async fn finished_after_backups(&self) -> Ticket {
        self.cluster.kill_node(0, "worker");
        let ticket = detach(&self.ada, SQL, None).await.unwrap();
        [1, 2].into_iter().for_each(|party| self.offline(party, BACK_UP));
        self.cluster.start_node(0, "worker");
        self.fetch(ticket).await.unwrap();
        ticket
    }

    /// What party 0 says of each query, once the audit logs agree.
    async fn endings(&self) -> Vec<Account> {
        let auditor = self.cluster.keys.profile(Role::Auditor("eve".into())).unwrap();
        let report = async || audit(&auditor, &Seen::default()).await;
        eventually(async || report().await.is_ok_and(|report| report.findings.is_empty())).await;
        report().await.unwrap().queries.into_iter().map(|query| query.accounts[0].clone()).collect()
    }
}

const LOSE_RESULTS: &str = "rm -rf store/results";
const BACK_UP: &str = "mkdir backup; cp -r store catalog backup";
const RESTORE: &str = "rm -r store catalog; mv backup/* .";

#[tokio::test]
async fn lost_shares_are_computed_again_with_fresh_masks_but_only_so_often() {
    let scene = Scene::new().await;
    let (ticket, mut seen) = (scene.finished().await, std::collections::BTreeSet::new());
    for _ in 0..MAX_TRIES {
        assert!(seen.insert(scene.lose_shares(1)));
        scene.offline_at_two(LOSE_RESULTS);
        scene.fetch(ticket).await.unwrap();
    }
    assert_eq!(scene.endings().await, [Account::Ended(Ending::Answered)]);
    // The others have counted too.
    scene.offline_at_two(LOSE_RESULTS);
    scene.offline(1, "rm -r store/* catalog");
    scene.assert_refused(ticket, "has been done 3 times").await;
}

#[tokio::test]
async fn a_party_with_an_empty_or_an_old_disk_gets_the_result_back() {
    let scene = Scene::new().await;
    let ticket = scene.finished_after_backups().await;
    [1, 2].into_iter().for_each(|party| scene.offline(party, RESTORE));
    scene.fetch(ticket).await.unwrap();

    scene.offline(0, BACK_UP);
    scene.offline(2, "rm -r store/* catalog");
    scene.fetch(ticket).await.unwrap();
    scene.offline_at_two(LOSE_RESULTS);
    scene.fetch(ticket).await.unwrap();
    // Party 0 then has sound shares of an earlier run.
    scene.offline(0, RESTORE);
    scene.fetch(ticket).await.unwrap();
    assert_eq!(scene.endings().await, [Account::Ended(Ending::Answered)]);
}

#[tokio::test]
async fn a_result_whose_snapshot_is_gone_is_not_waited_for() {
    let scene = Scene::new().await;
    let ticket = scene.finished_after_backups().await;
    let old = scene.cluster.newest(0).await.manifest.datasets[0].folder;
    scene.cluster.upload(1, "second", &[4]).await.unwrap();
    // As a release did whose tickets saved no snapshot.
    for party in 0..PARTIES {
        scene.cluster.shares(party).retain(old, &Default::default()).await.unwrap();
    }
    scene.offline_at_two(LOSE_RESULTS);
    scene.offline(1, RESTORE);
    scene.assert_refused(ticket, "is gone").await;
}

#[tokio::test]
async fn a_ticket_and_its_snapshot_outlast_a_merge_and_each_party_s_disks_in_turn_until_the_discard() {
    let scene = Scene::new().await;
    let (ticket, cluster) = (scene.finished().await, &scene.cluster);
    let old = cluster.newest(0).await.manifest.datasets.clone();
    cluster.upload(1, "second", &[4]).await.unwrap();
    cluster.upload(1, "third", &[5]).await.unwrap();
    for party in 0..PARTIES {
        scene.offline(party, "rm -r store/* catalog");
        let newest = cluster.newest((party + 1) % PARTIES).await.manifest.datasets.clone();
        let needed = [old.clone(), newest].concat();
        eventually(async || cluster.ledger(party).missing(&needed).await.unwrap().is_empty()).await;
    }
    scene.fetch(ticket).await.unwrap();
    scene.offline_at_two(LOSE_RESULTS);
    scene.fetch(ticket).await.unwrap();
    RetentionClient::new(&scene.ada).unwrap().discard(ticket).await.unwrap();
    eventually(async || !cluster.shares(0).folders().await.unwrap().contains(&old[0].folder)).await;
}

#[tokio::test]
async fn a_query_that_still_runs_outlasts_a_party_s_disks() {
    let scene = Scene::new().await;
    scene.cluster.kill_node(0, "worker");
    let ticket = detach(&scene.ada, SQL, None).await.unwrap();
    scene.offline(1, "rm -r store/* catalog");
    scene.cluster.start_node(0, "worker");
    scene.fetch(ticket).await.unwrap();
    assert_eq!(scene.endings().await, [Account::Ended(Ending::Answered)]);
}

#[tokio::test]
async fn a_kept_snapshot_that_is_yet_to_be_repaired_is_not_gone() {
    let scene = Scene::new().await;
    let ticket = scene.finished().await;
    RetentionClient::new(&scene.ada).unwrap().keep(1, 1).await.unwrap();
    scene.cluster.upload(1, "second", &[4]).await.unwrap();
    scene.lose_shares(1);
    scene.cluster.lose(&[(1, "store/timelines")]);
    scene.fetch(ticket).await.unwrap();
}

#[tokio::test]
async fn an_approval_that_has_expired_has_nothing_computed_again() {
    let mut scene = Scene::new().await;
    let terms = trefoil_wire::Terms { until_s: now_s() + 15, ..scene.ada.approvals[0].terms.clone() };
    scene.ada.approvals = vec![terms.clone().sign(&scene.cluster.keys.steward().unwrap().key)];
    let ticket = scene.finished().await;
    eventually(async || now_s() > terms.until_s).await;
    scene.fetch(ticket).await.unwrap();
    scene.lose_shares(2);
    scene.fetch(ticket).await.unwrap();
    scene.offline_at_two(LOSE_RESULTS);
    scene.assert_refused(ticket, "has expired").await;
}

#[tokio::test]
async fn nor_has_a_snapshot_with_a_withdrawn_batch() {
    let scene = Scene::new().await;
    let ticket = scene.finished().await;
    scene.offline_at_two(LOSE_RESULTS);
    let _still_read = scene.cluster.ledger(0).pin(1).await.unwrap();
    trefoil_client::upload::withdraw(&scene.cluster.hospitals[&1], "first").await.unwrap();
    scene.assert_refused(ticket, "has been withdrawn").await;
}

#[tokio::test]
async fn a_result_outlasts_each_party_s_disks_after_a_withdrawal_from_its_snapshot() {
    let scene = Scene::new().await;
    let ticket = scene.finished_after_backups().await;
    trefoil_client::upload::withdraw(&scene.cluster.hospitals[&1], "first").await.unwrap();
    let losses =
        [(1, RESTORE), (0, LOSE_RESULTS), (1, LOSE_RESULTS), (2, "rm -r store/* catalog"), (0, LOSE_RESULTS)];
    for (party, loss) in losses {
        scene.offline(party, loss);
        scene.fetch(ticket).await.unwrap();
        scene.await_receipts().await;
    }
    assert_eq!(scene.endings().await, [Account::Ended(Ending::Answered)]);
}

#[tokio::test]
async fn a_result_outlasts_the_disks_of_a_party_that_is_slow_to_read_it() {
    let scene = Scene::new().await;
    SLOW_TO_READ.lock().push(scene.cluster.network.parties[0].signing_key);
    let ticket = scene.finished().await;
    trefoil_client::upload::withdraw(&scene.cluster.hospitals[&1], "first").await.unwrap();
    scene.offline(0, LOSE_RESULTS);
    scene.fetch(ticket).await.unwrap();
}

#[tokio::test]
async fn an_earlier_release_s_result_gets_receipts_and_is_then_repaired_without_a_fetch() {
    let scene = Scene::new().await;
    let ticket = scene.finished().await;
    trefoil_client::upload::withdraw(&scene.cluster.hospitals[&1], "first").await.unwrap();
    for party in 0..PARTIES {
        scene.cluster.kill_node(party, "coordinator");
        for (name, ResultFile { label, admission, outcome, .. }) in scene.files(party).await {
            scene.results(party).put(&name, encode(&(label, (admission, outcome)))).await.unwrap();
        }
        scene.cluster.start_node(party, "coordinator");
    }
    for party in 0..PARTIES {
        scene.await_receipts().await;
        scene.offline(party, LOSE_RESULTS);
    }
    scene.fetch(ticket).await.unwrap();
}

#[tokio::test]
async fn a_stored_result_leaves_only_while_the_policy_is_no_stricter_than_its_own() {
    let mut scene = Scene::new().await;
    let mut tickets = Vec::new();
    for (policy, leave) in [
        (Policy::Open, &[][..]),
        (Policy::guarded(2), &[false]),
        (Policy::guarded(3), &[false, false]),
        (Policy::guarded(2), &[false, true, true]),
    ] {
        scene.cluster.network.policy = policy;
        scene.ada.approvals.clear();
        (0..PARTIES).for_each(|party| scene.offline(party, "true"));
        for (&ticket, &leaves) in tickets.iter().zip(leave) {
            match leaves {
                true => scene.fetch(ticket).await.unwrap(),
                false => scene.assert_refused(ticket, "has become stricter").await,
            }
        }
        tickets.push(scene.finished().await);
    }
}

/// See journal/bugs/W2417.
#[tokio::test]
async fn a_ticket_gives_no_other_answer_under_another_policy() {
    let mut scene = Scene::new().await;
    let ticket = detach(&scene.ada, &format!("SET small_cells = 'suppress'; {SQL}"), None).await.unwrap();
    RetentionClient::new(&scene.ada).unwrap().fetch(ticket, drop).await.unwrap();
    scene.set_min_cell(4, "true");
    scene.offline(0, LOSE_RESULTS);
    scene.assert_refused(ticket, "has become stricter").await;
    scene.offline_at_two(LOSE_RESULTS);
    scene.assert_refused(ticket, "the answer could differ").await;
}

#[tokio::test]
async fn nor_does_one_that_was_fetched_under_an_earlier_release() {
    let mut scene = Scene::new().await;
    let ticket = scene.finished().await;
    scene.edit_slots(|slot| slot.recomputation.job = None).await;
    scene.lose_all_results_and_raise_min_cell();
    scene.assert_refused(ticket, "the answer could differ").await;
}

/// See journal/bugs/W3524.
#[tokio::test]
async fn a_ticket_that_every_party_has_restored_still_counts_as_fetched() {
    let mut scene = Scene::new().await;
    let ticket = scene.finished().await;
    for party in 0..PARTIES {
        scene.await_receipts().await;
        scene.offline(party, "rm -r store/* catalog");
        let timelines = scene.cluster.newest((party + 1) % PARTIES).await.manifest.datasets.clone();
        eventually(async || scene.cluster.ledger(party).missing(&timelines).await.unwrap().is_empty()).await;
    }
    scene.await_receipts().await;
    scene.lose_all_results_and_raise_min_cell();
    scene.assert_refused(ticket, "the answer could differ").await;
}

#[tokio::test]
async fn the_loan_of_a_result_s_share_is_counted() {
    let scene = Scene::new().await;
    let ticket = scene.finished().await;
    scene.await_receipts().await;
    scene.offline(0, LOSE_RESULTS);
    scene.fetch(ticket).await.unwrap();
    let endpoint = Endpoint::client(&scene.cluster.hospitals[&1]).unwrap();
    for lender in [1, 2] {
        let status = Status::ask(&endpoint, lender, Duration::from_secs(60)).await.unwrap();
        assert!(status.lent_objects[0] > 0);
    }
}

/// See journal/bugs/L3752.
#[tokio::test]
async fn a_party_is_not_ready_while_a_lender_of_its_result_is_silent() {
    let scene = Scene::new().await;
    scene.finished().await;
    scene.await_receipts().await;
    let lender = scene.cluster.network.parties[1].signing_key;
    FAILED_LOANS.lock().insert(lender, 0);
    scene.offline(0, LOSE_RESULTS);
    let endpoint = Endpoint::client(&scene.cluster.hospitals[&1]).unwrap();
    let status = async || Status::ask(&endpoint, 0, Duration::from_secs(60)).await.unwrap();
    eventually(async || FAILED_LOANS.lock()[&lender] > 1).await;
    let waiting = status().await;
    assert!(!waiting.ready && waiting.obstacles.iter().any(|it| it.contains("still fetching")));
    FAILED_LOANS.lock().remove(&lender);
    eventually(async || status().await.ready).await;
}

/// As K1682.
#[tokio::test]
async fn a_result_that_nobody_has_seen_is_computed_again_by_the_plan_that_is_now_in_force() {
    let mut scene = Scene::new().await;
    // A party at which the query ends before its client has left sends its shares, and records an answer.
    scene.cluster.kill_node(0, "worker");
    let ticket = detach(&scene.ada, SQL, None).await.unwrap();
    scene.cluster.start_node(0, "worker");
    let client = RetentionClient::new(&scene.ada).unwrap();
    eventually(async || matches!(client.parked().await.unwrap()[0].stage, Stage::Ready)).await;
    scene.set_min_cell(3, LOSE_RESULTS);
    scene.await_compared_log().await;
    scene.fetch(ticket).await.unwrap();
    // One party's loss needs no plan.
    scene.set_min_cell(2, "true");
    scene.offline(0, LOSE_RESULTS);
    scene.fetch(ticket).await.unwrap();
    assert_eq!(scene.endings().await, [Account::Ended(Ending::Answered)]);
}

#[tokio::test]
async fn but_not_if_that_gives_out_more_than_was_charged_and_shares_that_turn_up_again_are_good() {
    let scene = Scene::new().await;
    let ticket = scene.finished().await;
    scene.edit_slots(|slot| slot.edit(|it| it.output_bits -= 1)).await;
    scene.offline_at_two("mv store/results aside");
    scene.assert_refused(ticket, "larger than what was charged").await;
    scene.offline_at_two("mv -T aside store/results");
    scene.fetch(ticket).await.unwrap();
}

#[tokio::test]
async fn a_query_that_is_discarded_while_it_runs_has_an_ending_and_does_not_come_back() {
    let scene = Scene::new().await;
    scene.cluster.kill_node(0, "worker");
    let ticket = detach(&scene.ada, SQL, None).await.unwrap();
    RetentionClient::new(&scene.ada).unwrap().discard(ticket).await.unwrap();
    assert_eq!(scene.endings().await, [Account::Ended(Ending::Abandoned)]);
    scene.offline(1, "rm -r store/* catalog");
    scene.assert_refused(ticket, "no query with the ticket").await;
}

#[test]
fn one_party_adds_nothing_to_a_ticket_that_is_restored() {
    let honest = || Finished {
        record: Record { until_s: now_s() + 1000, ..RECORD.clone() },
        lineage: Digest([2; 32]),
        fetched_job: Some(Digest([3; 32])),
    };
    static RECORD: std::sync::LazyLock<Record> = std::sync::LazyLock::new(super::super::tests::record);
    let restored = |lie: fn(&mut Finished)| {
        let mut cheat = honest();
        lie(&mut cheat);
        Finished::agreed(cheat, honest())?.record
    };
    assert!(restored(|it| it.record.basis = Basis::SelfService).is_none());
    assert!(restored(|it| it.record.question.snapshot.number += 1).is_none());
    assert!(restored(|it| it.record.output_bits += 1).is_none());
    assert!(restored(|it| it.record.released_by = Some("sam".into())).unwrap().needs_release());
    assert!(restored(|it| it.record.until_s = u64::MAX).unwrap().until_s < now_s() + 2000);
    for fetched_job in [None, Some(Digest([4; 32]))] {
        let slot = Finished::agreed(Finished { fetched_job, ..honest() }, honest()).unwrap();
        // Its own first fetch is still to be logged.
        assert!(slot.check_same_answer(Digest([4; 32])).is_err() && !slot.is_fetched);
    }
    assert!(Finished::agreed(honest(), honest()).unwrap().check_same_answer(Digest([3; 32])).is_ok());
}

#[tokio::test]
async fn a_discard_is_needed_for_as_long_as_its_ticket_lasts_though_the_term_is_lowered() {
    let [catalog, store] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (detached, mut state) =
        (super::super::tests::open(&catalog, &store).await, trefoil_records::State::default());
    let (name, since_s) = (name_of("ada", Ticket(0)), now_s() - 20 * DAY_S);
    // An old disk has the ticket, and has yet to take the discard.
    detached.write(&name, Slot::of(Record { since_s, ..super::super::tests::record() })).await.unwrap();
    assert!(detached.discard_age_s(&state) > 20 * DAY_S);
    state.discarded_tickets.insert(("ada".into(), 0), since_s);
    detached.discard(name.clone()).await.unwrap();
    assert!(detached.discard_age_s(&state) > 20 * DAY_S);
    detached.slots.remove(&name).await.unwrap();
    assert_eq!(detached.discard_age_s(&state), 8 * DAY_S);
}
