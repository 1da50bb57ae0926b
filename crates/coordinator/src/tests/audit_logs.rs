//! A party's audit log is made whole from the others', and a corrupt party can neither spoil it nor hide it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::watch;
use trefoil_client::audit::{Account, Report, Seen, audit};
use trefoil_protocol::audit::{
    Countersigned, Ending, Entry, Event, Evidence, Output, Page, Proof, Question, Record, RemoteLog,
};
use trefoil_protocol::query::{Reading, Request};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Files, Position, decode, encode};
use trefoil_wire::{
    Budget, Channel, Endpoint, Party, Policy, PrivateKey, Profile, Role, Service, random_bytes, rpc,
};

use crate::audit::{DAY_S, now_s};
use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

const COUNT: &str = "SELECT COUNT(*) FROM visits";

fn ada(cluster: &Cluster) -> Profile {
    cluster.keys.profile(Role::Researcher("ada".into())).unwrap()
}

fn auditor(cluster: &Cluster) -> Profile {
    cluster.keys.profile(Role::Auditor("eve".into())).unwrap()
}

/// An answered query of ada's as an earlier release recorded it, or as anybody can make one up.
fn unproved(key: &PrivateKey, sql: String, time_s: u64) -> Entry {
    let request = Request { nonce: Digest(random_bytes()), sql, reading: Reading::Retained(0) };
    let (signature, snapshot) = (request.sign(key), Position::default());
    let question = Question { researcher: "ada".into(), key: key.public(), request, signature, snapshot };
    let (output, ending) = (Some(Output { study: None, bits: 1 }), Some(Ending::Answered));
    Entry { question, time_s, output, ending, restored_from: Vec::new(), evidence: Evidence::default() }
}

fn chain_of(entries: &[Entry]) -> Vec<Vec<u8>> {
    let mut previous = Position::default();
    let link = |entry: &Entry| {
        let record = Record { previous, time_s: entry.time_s, event: entry.clone().into() };
        previous = record.position();
        encode(&record)
    };
    entries.iter().map(link).collect()
}

/// Serves party 0's audit log with `page`, until parties 1 and 2 have each begun to read it `passes` times.
async fn cheat(cluster: &Cluster, passes: usize, page: impl Fn() -> Page + Send + Sync + 'static) {
    let endpoint = cluster.keys.coordinator(0, 0, Path::new("")).unwrap().endpoint().unwrap();
    let listener = crate::listen_when_free(cluster.network.parties[0].coordinators[0].parse().unwrap()).await;
    let listener = trefoil_node::asynchronous(listener.unwrap()).unwrap();
    let (page, (begun, mut readers)) = (Arc::new(page), watch::channel([0; 3]));
    let serve = move |service, channel: Channel| {
        let (page, begun, reader) = (page.clone(), begun.clone(), channel.peer.party);
        async move {
            if service == Service::Audit {
                begun.send_modify(|passes| passes[reader] += 1);
                // A pass that fails at its last page is soon made again.
                let first_pages = Arc::new(std::sync::atomic::AtomicUsize::new(0));
                let answer = move |number: u64| {
                    let is_last =
                        number == 0 && first_pages.fetch_add(1, std::sync::atomic::Ordering::Relaxed) > 0;
                    std::future::ready(if is_last {
                        Err(Failure::Unavailable("later".into()))
                    } else {
                        Ok(page())
                    })
                };
                rpc::serve(channel, answer).await;
            }
        }
    };
    [1, 2].into_iter().for_each(|party| cluster.start_party(party));
    tokio::select! {
        () = endpoint.listen(listener, serve) => {}
        _ = readers.wait_for(|begun| begun[1] >= passes && begun[2] >= passes) => {}
    }
}

async fn bytes_in_log(cluster: &Cluster, party: Party) -> usize {
    let log = RemoteLog::new(&Endpoint::client(&auditor(cluster)).unwrap(), party);
    let mut bytes = 0;
    for page in 0..=log.page(0).await.unwrap().newest {
        bytes += log.page(page).await.unwrap().records.concat().len();
    }
    bytes
}

#[tokio::test]
async fn a_false_audit_log_adds_nothing_to_the_honest_ones_and_does_not_stop_them() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let (key, long) = (PrivateKey::generate(), "x".repeat(900_000));
    let plain = unproved(&key, "SELECT 1".into(), now_s());
    // Joined, the first two would make a record that is too large to be written.
    let records = chain_of(&[
        Entry { output: Some(Output { study: Some(long.clone()), bits: 1 }), ..plain.clone() },
        Entry { ending: Some(Ending::NotAnswered(long.clone())), ..plain },
        unproved(&key, long, now_s()),
    ]);
    cheat(&cluster, 2, move || Page { newest: 1, records: records.clone(), incomplete: None }).await;

    cluster.start_party(0);
    cluster.await_ready();
    cluster.upload(1, "first", &[1]).await.unwrap();
    assert_eq!([bytes_in_log(&cluster, 1).await, bytes_in_log(&cluster, 2).await], [0, 0]);
    trefoil_client::query::run(&ada(&cluster), COUNT, None, drop).await.unwrap();
}

#[tokio::test]
async fn a_party_and_a_researcher_together_add_no_more_than_the_researcher_s_quota_of_text() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let profile = ada(&cluster);
    let signed = move || {
        let mut entry = unproved(&profile.key, "x".repeat(900_000), now_s() - 9 * DAY_S);
        entry.evidence.proof =
            Some(Proof::new(&profile, &entry.question, entry.output.as_ref(), [entry.time_s; 3]));
        Page { newest: 25, records: chain_of(&[entry]), incomplete: None }
    };
    cheat(&cluster, 3, signed).await;
    let bytes = bytes_in_log(&cluster, 1).await;
    assert!((1..34 << 20).contains(&bytes), "{bytes}");
}

#[tokio::test]
async fn a_party_that_names_another_study_for_a_query_gives_no_budget_back() {
    let cluster = Cluster::stopped(SCHEMA, Policy::guarded(11));
    let (profile, output) = (ada(&cluster), Output { study: None, bits: Budget::default().day_bits });
    let mut spent = Entry { output: Some(output.clone()), ..unproved(&profile.key, COUNT.into(), now_s()) };
    spent.evidence.proof = Some(Proof::new(&profile, &spent.question, Some(&output), [spent.time_s; 3]));
    let renamed = Output { study: Some("other".into()), bits: output.bits + 1 };
    let renamed = Entry { output: Some(renamed), ..spent.clone() };

    // Both honest parties get the true account, and then lose their logs in turn.
    for (entry, losers) in [(spent, &[][..]), (renamed.clone(), &[1]), (renamed, &[2])] {
        for &party in losers {
            std::fs::remove_dir_all(cluster.path(party, "catalog")).unwrap();
            _ = std::fs::remove_dir_all(cluster.path(party, "store/audit"));
        }
        cheat(&cluster, 3, move || Page {
            newest: 1,
            records: chain_of(std::slice::from_ref(&entry)),
            incomplete: None,
        })
        .await;
        for party in [1, 2] {
            eventually(async || bytes_in_log(&cluster, party).await > 0).await;
            let log = RemoteLog::new(&Endpoint::client(&auditor(&cluster)).unwrap(), party);
            let records = log.page(0).await.unwrap().records.concat();
            assert!(!records.windows(5).any(|bytes| bytes == b"other"), "party {party} has copied it");
        }
        [1, 2].into_iter().for_each(|party| cluster.kill_party(party));
    }
    let cluster = cluster.started();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let refusal =
        trefoil_client::query::run(&profile, COUNT, None, drop).await.err().expect("it is answered");
    assert!(refusal.to_string().contains("left of the budget"), "{refusal}");
}

#[tokio::test]
async fn a_party_whose_log_has_no_end_does_not_keep_the_honest_logs_from_the_auditor() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    trefoil_client::query::run(&ada(&cluster), COUNT, None, drop).await.unwrap();

    let mut auditor = auditor(&cluster);
    let front = cluster.keys.coordinator(0, 0, Path::new("")).unwrap().endpoint().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    auditor.network.parties[0].coordinators = vec![listener.local_addr().unwrap().to_string()];
    // Four million empty pages, each within its time limit, take two years.
    let slowly = |_: u64| async {
        tokio::time::sleep(Duration::from_secs(15)).await;
        Ok::<_, Failure>(Page { newest: 1 << 22, records: Vec::new(), incomplete: None })
    };
    tokio::spawn(async move {
        front.listen(listener, move |_, channel: Channel| rpc::serve(channel, slowly)).await
    });

    let report = tokio::time::timeout(Duration::from_secs(150), audit(&auditor, &Seen::default())).await;
    let Report { queries, notes, .. } = report.expect("the audit does not end").unwrap();
    assert!(queries.len() == 1 && notes[0].contains("party 0's log cannot be read"), "{notes:?}");
}

#[tokio::test]
async fn a_refused_query_comes_back_from_the_one_party_that_has_it() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let has_one = async |is_wanted: fn(&[Account; 3]) -> bool| {
        let report = audit(&auditor(&cluster), &Seen::default()).await;
        report.is_ok_and(|report| report.queries.iter().any(|query| is_wanted(&query.accounts)))
    };
    // The client leaves at the first refusal, perhaps before party 2 has heard of the query.
    eventually(async || {
        assert!(trefoil_client::query::run(&ada(&cluster), "SELECT nothing", None, drop).await.is_err());
        has_one(|accounts| matches!(accounts[2], Account::Ended(_))).await
    })
    .await;
    [0, 1].into_iter().for_each(|party| cluster.kill_party(party));
    for party in [0, 1] {
        std::fs::remove_dir_all(cluster.path(party, "catalog")).unwrap();
        _ = std::fs::remove_dir_all(cluster.path(party, "store/audit"));
        cluster.start_party(party);
    }
    let is_restored =
        |accounts: &[Account; 3]| accounts[..2].iter().all(|it| matches!(it, Account::Restored { .. }));
    eventually(async || has_one(is_restored).await).await;
}

/// It runs a query while the record is written, so the other two may answer one of which its disks have no trace.
#[tokio::test]
async fn a_party_that_falls_with_a_query_unwritten_is_not_accused_before_it_has_compared() {
    let cluster = Cluster::start();
    trefoil_client::query::run(&ada(&cluster), COUNT, None, drop).await.unwrap();
    await_queries(&cluster, 1).await;
    cluster.kill_party(2);
    std::fs::remove_dir_all(cluster.path(2, "store/audit")).unwrap();
    let catalog = trefoil_store::catalog::open(cluster.path(2, "catalog").to_str().unwrap()).await.unwrap();
    for (key, _) in catalog.list("audit/").await.unwrap() {
        assert!(catalog.swap(&[], &[(&key, None)]).await.unwrap());
    }

    // It comes back to find that it cannot yet reach the others.
    let mut config = cluster.keys.coordinator(2, 0, &cluster.path(2, "")).unwrap();
    config.network.parties[..2].iter_mut().for_each(|party| party.coordinators = vec!["127.0.0.1:1".into()]);
    cluster.start_with(2, "coordinator", config);
    cluster.await_first_coordinators();
    let Report { queries, gaps, findings, .. } = audit(&auditor(&cluster), &Seen::default()).await.unwrap();
    assert_eq!(findings, [""; 0]);
    assert!(queries.len() == 1 && gaps[0].contains("party 2's log lacks"), "{gaps:?}");
    cluster.kill_party(2);
    cluster.start_party(2);
    await_queries(&cluster, 1).await;
}

/// Waits until all three logs have so many queries.
async fn await_queries(cluster: &Cluster, count: usize) {
    let has_all = |report: Report| {
        let mut accounts = report.queries.iter().flat_map(|query| &query.accounts);
        report.queries.len() == count && accounts.all(Account::is_answered)
    };
    eventually(async || audit(&auditor(cluster), &Seen::default()).await.is_ok_and(has_all)).await;
}

#[tokio::test]
async fn old_stores_at_all_three_parties_hide_no_query_however_old() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    trefoil_client::query::run(&ada(&cluster), COUNT, None, drop).await.unwrap();

    // Each store comes back with a full page of another chain, in place of the one that the catalog is on. Only two
    // have the last of its queries.
    let old: Vec<_> =
        (0..63).map(|_| unproved(&ada(&cluster).key, COUNT.into(), now_s() - 9 * DAY_S)).collect();
    for party in 0..3 {
        cluster.kill_node(party, "coordinator");
        let mut entries = old.clone();
        entries[62] = old[if party == 0 { 61 } else { 62 }].clone();
        let archive = Files::audit_archive(cluster.path(party, "store").to_str().unwrap()).unwrap();
        archive.put(&format!("{:020}", 0), encode(&chain_of(&entries))).await.unwrap();
    }
    (0..3).for_each(|party| cluster.start_node(party, "coordinator"));
    await_queries(&cluster, 64).await;
}

async fn countersigned_in(cluster: &Cluster, party: Party) -> Vec<Countersigned> {
    let (log, mut all) = (RemoteLog::new(&Endpoint::client(&auditor(cluster)).unwrap(), party), Vec::new());
    for page in 0..=log.page(0).await.unwrap().newest {
        for bytes in log.page(page).await.unwrap().records {
            if let Event::Countersigned(it) = decode::<Record>(&bytes).unwrap().event {
                all.push(*it);
            }
        }
    }
    all
}

#[tokio::test]
async fn an_earlier_release_s_queries_come_back_from_the_one_party_that_has_them() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let old =
        Vec::from_iter((0..63).map(|_| unproved(&ada(&cluster).key, COUNT.into(), now_s() - 9 * DAY_S)));
    for party in 0..3 {
        let archive = Files::audit_archive(cluster.path(party, "store").to_str().unwrap()).unwrap();
        archive.put(&format!("{:020}", 0), encode(&chain_of(&old))).await.unwrap();
        cluster.start_party(party);
    }
    // The second time, the witness is a party that had them from another.
    for (parties, witness) in [([0, 1], 2), ([1, 2], 0)] {
        cluster.await_first_coordinators();
        eventually(async || countersigned_in(&cluster, witness).await.len() == 3).await;
        parties.into_iter().for_each(|party| cluster.kill_party(party));
        for party in parties {
            std::fs::remove_dir_all(cluster.path(party, "")).unwrap();
            cluster.start_party(party);
        }
        await_queries(&cluster, old.len()).await;
    }
    assert_eq!(audit(&auditor(&cluster), &Seen::default()).await.unwrap().findings, [""; 0]);
}

/// The third party is silent, and they are more than one party's word is taken for in a day.
#[tokio::test]
async fn so_does_a_long_history_of_queries_with_proofs() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let profile = ada(&cluster);
    let proved = |_| {
        let mut entry = unproved(&profile.key, "x".repeat(450_000), now_s() - 9 * DAY_S);
        entry.evidence.proof =
            Some(Proof::new(&profile, &entry.question, entry.output.as_ref(), [entry.time_s; 3]));
        entry
    };
    let old = Vec::from_iter((0..63).map(proved));
    for party in [1, 2] {
        let archive = Files::audit_archive(cluster.path(party, "store").to_str().unwrap()).unwrap();
        archive.put(&format!("{:020}", 0), encode(&chain_of(&old))).await.unwrap();
        cluster.start_node(party, "coordinator");
    }
    for (loser, witness) in [(1, 2), (2, 1)] {
        cluster.await_first_coordinators_of(&[1, 2]);
        eventually(async || countersigned_in(&cluster, witness).await.iter().any(|it| it.party == loser))
            .await;
        cluster.kill_party(loser);
        std::fs::remove_dir_all(cluster.path(loser, "")).unwrap();
        cluster.start_node(loser, "coordinator");
        let has_all = |report: Report| {
            report.queries.iter().filter(|it| it.accounts[loser].is_answered()).count() == old.len()
        };
        eventually(async || audit(&auditor(&cluster), &Seen::default()).await.is_ok_and(has_all)).await;
    }
}

#[tokio::test]
async fn made_up_queries_that_an_honest_party_has_copied_do_not_crowd_out_its_own() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let profile = ada(&cluster);
    let proved = |sql, time_s, restored_from| {
        let mut entry = Entry { restored_from, ..unproved(&profile.key, sql, time_s) };
        entry.evidence.proof =
            Some(Proof::new(&profile, &entry.question, entry.output.as_ref(), [time_s; 3]));
        entry
    };
    let made_up = (0..62).map(|_| proved("x".repeat(600_000), now_s(), vec![0]));
    let entries =
        Vec::from_iter([proved(COUNT.into(), now_s() - 600, Vec::new())].into_iter().chain(made_up));
    let archive = Files::audit_archive(cluster.path(2, "store").to_str().unwrap()).unwrap();
    archive.put(&format!("{:020}", 0), encode(&chain_of(&entries))).await.unwrap();
    // Party 0 says which keys are revoked, and nothing else.
    let liar = cluster.keys.coordinator(0, 0, Path::new("")).unwrap().endpoint().unwrap();
    let listener = TcpListener::bind(&cluster.network.parties[0].coordinators[0]).await.unwrap();
    tokio::spawn(async move { liar.listen(listener, async |_, _| ()).await });
    [1, 2].into_iter().for_each(|party| cluster.start_node(party, "coordinator"));
    let has_it =
        |report: Report| report.queries.iter().any(|it| it.sql == COUNT && it.accounts[1].is_answered());
    eventually(async || audit(&auditor(&cluster), &Seen::default()).await.is_ok_and(has_it)).await;
}

#[tokio::test]
async fn so_do_those_of_a_researcher_whose_key_is_revoked() {
    let cluster = Cluster::start();
    let thief = ada(&cluster);
    trefoil_client::query::run(&thief, COUNT, None, drop).await.unwrap();
    await_queries(&cluster, 1).await;
    let list = cluster.work_folder().with_file_name("revoked");
    std::fs::write(&list, String::from(thief.key.public())).unwrap();
    let restart_empty = |parties: &[Party]| {
        parties.iter().for_each(|&party| cluster.kill_party(party));
        for &party in parties {
            std::fs::remove_dir_all(cluster.path(party, "")).unwrap();
            let mut config = cluster.keys.coordinator(party, 0, &cluster.path(party, "")).unwrap();
            config.revoked = Some(list.clone());
            cluster.start_with(party, "coordinator", config);
        }
        cluster.await_first_coordinators();
    };
    // The loss comes with the revocation (journal/bugs/L1051). The second time, the witness had it from another.
    for parties in [[0, 1], [1, 2]] {
        restart_empty(&parties);
        await_queries(&cluster, 1).await;
    }
    assert_eq!(audit(&auditor(&cluster), &Seen::default()).await.unwrap().findings, [""; 0]);
}

#[tokio::test]
async fn and_those_that_were_certified_under_keys_that_are_all_retired() {
    let mut cluster = Cluster::start();
    trefoil_client::query::run(&ada(&cluster), COUNT, None, drop).await.unwrap();
    await_queries(&cluster, 1).await;
    for party in 0..3 {
        cluster.kill_party(party);
        cluster.retire_signing_key(party, 0);
    }
    let cluster = cluster.started();
    eventually(async || countersigned_in(&cluster, 1).await.len() == 3).await;
    [0, 2].into_iter().for_each(|party| cluster.kill_party(party));
    std::fs::remove_dir_all(cluster.path(0, "")).unwrap();
    cluster.start_party(0);
    let on_its_own_word = Account::Restored { from: vec![1, 0], ending: Some(Ending::Answered) };
    let has_it = |report: Report| report.queries[0].accounts[0] == on_its_own_word;
    eventually(async || audit(&auditor(&cluster), &Seen::default()).await.is_ok_and(has_it)).await;
}

#[tokio::test]
async fn a_party_cannot_countersign_for_another_nor_fill_the_honest_logs_with_signatures() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let trefoil_node::Duty::Coordinator(own) = cluster.keys.coordinator(0, 0, Path::new("")).unwrap().duty
    else {
        unreachable!()
    };
    let entry = Entry { output: None, ..unproved(&ada(&cluster).key, COUNT.into(), now_s()) };
    let (subject, snapshot) = (entry.question.submission(), Position::default());
    let summary = trefoil_protocol::audit::Summary { subject, snapshot, time_s: now_s(), ending: None };
    let mut records = chain_of(&[entry]);
    for party in 0..4 {
        let event =
            Event::Countersigned(Countersigned::new(party, &own.signing_key, vec![summary.clone()]).into());
        records.push(encode(&Record { previous: snapshot, time_s: now_s(), event }));
    }
    cheat(&cluster, 2, move || Page { newest: 1, records: records.clone(), incomplete: None }).await;
    assert_eq!([bytes_in_log(&cluster, 1).await, bytes_in_log(&cluster, 2).await], [0, 0]);
}

#[tokio::test]
async fn nor_can_it_pad_its_signature_on_a_true_query() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let trefoil_node::Duty::Coordinator(own) = cluster.keys.coordinator(0, 0, Path::new("")).unwrap().duty
    else {
        unreachable!()
    };
    let profile = ada(&cluster);
    let mut entry = unproved(&profile.key, COUNT.into(), now_s());
    entry.evidence.proof =
        Some(Proof::new(&profile, &entry.question, entry.output.as_ref(), [entry.time_s; 3]));
    let subject = Digest::of("trefoil charge", &(entry.question.identity(), entry.output.as_ref().unwrap()));
    let (mut records, snapshot) = (chain_of(std::slice::from_ref(&entry)), Position::default());
    for party in [1, 2] {
        let archive = Files::audit_archive(cluster.path(party, "store").to_str().unwrap()).unwrap();
        archive.put(&format!("{:020}", 0), encode(&chain_of(&vec![entry.clone(); 63]))).await.unwrap();
    }
    for (copies, time_s) in [(100, 0), (1, 1), (1, 2)] {
        let summaries =
            vec![trefoil_protocol::audit::Summary { subject, snapshot, time_s, ending: None }; copies];
        let event = Event::Countersigned(Countersigned::new(0, &own.signing_key, summaries).into());
        records.push(encode(&Record { previous: snapshot, time_s: now_s(), event }));
    }
    cheat(&cluster, 2, move || Page { newest: 1, records: records.clone(), incomplete: None }).await;
    for party in [1, 2] {
        assert_eq!(
            Vec::from_iter(
                countersigned_in(&cluster, party)
                    .await
                    .iter()
                    .filter(|it| it.party == 0)
                    .map(|it| it.summaries.len())
            ),
            [1]
        );
    }
}

#[tokio::test]
async fn nor_do_they_add_a_record_that_is_too_large_to_be_written() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let profile = ada(&cluster);
    let output = Output { study: Some("x".repeat(2 << 20)), bits: 1 };
    let mut entry =
        Entry { output: Some(output.clone()), ..unproved(&profile.key, "SELECT 1".into(), now_s()) };
    entry.evidence.proof = Some(Proof::new(&profile, &entry.question, Some(&output), [entry.time_s; 3]));
    cheat(&cluster, 2, move || Page {
        newest: 1,
        records: chain_of(std::slice::from_ref(&entry)),
        incomplete: None,
    })
    .await;
    assert_eq!(bytes_in_log(&cluster, 1).await, 0);
}
