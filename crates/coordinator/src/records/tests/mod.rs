//! Three real parties, of which party 2 may lie, and the other two may lose their records.

mod discards;
mod inherited;
mod leases;
mod limits;
mod one_liar;

use std::fs;
use std::time::Duration;

use trefoil_client::retention::RetentionClient;
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_records::{Body, LeaseStatus, SnapshotName, Vote, Votes};
use trefoil_schema::Datum;
use trefoil_store::{catalog, decode, encode};
use trefoil_wire::message::Message;
use trefoil_wire::{PARTIES, Party, Profile, Revocation, Role, Service, random_bytes, rpc};

use super::*;
use crate::audit::{DAY_S, now_s};
use crate::ledger::tests::cluster::Cluster;
use crate::testing::eventually;

const HONEST: [Party; 2] = [0, 1];
const LIAR: Party = 2;
const ALL: [Party; PARTIES] = [0, 1, 2];

/// A catalog's cells.
type Backup = Vec<(String, Vec<u8>)>;

fn profile(cluster: &Cluster, researcher: &str) -> Profile {
    cluster.keys.profile(Role::Researcher(researcher.into())).unwrap()
}

pub fn client(cluster: &Cluster, researcher: &str) -> RetentionClient {
    RetentionClient::new(&profile(cluster, researcher)).unwrap()
}

/// A network with one snapshot, and its researcher.
async fn start() -> (Cluster, Profile, RetentionClient) {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ada = profile(&cluster, "ada");
    let client = RetentionClient::new(&ada).unwrap();
    (cluster, ada, client)
}

fn records(cluster: &Cluster, party: Party) -> Arc<Records> {
    cluster.ledger(party).records().clone()
}

pub fn propose(author: &Profile, body: Body) -> Proposal {
    Proposal::new(
        &Record { author: Author::of(&author.role).unwrap(), nonce: Some(random_bytes()), body },
        author,
    )
}

fn name_of(cluster: &Cluster, number: u64) -> SnapshotName {
    cluster.ledger(LIAR).snapshot_name(number).unwrap()
}

fn keep(cluster: &Cluster, days: u64) -> Body {
    Body::Keep { snapshot: name_of(cluster, 1), until_s: now_s() + days * DAY_S, replaces: vec![] }
}

/// Ends the leases on snapshot 1 that party 0 has now.
fn release(cluster: &Cluster) -> Body {
    Body::EndLeases {
        snapshot: 1,
        leases: records(cluster, 0).state().leases.iter().map(|lease| lease.id).collect(),
    }
}

/// Signed with those parties' keys, though they know nothing of it.
pub fn voted_by(cluster: &Cluster, parties: &[Party], proposal: Proposal) -> Ballot {
    let votes = parties.iter().map(|&party| records(cluster, party).sign(proposal.id())).collect();
    Ballot::new(proposal, votes)
}

/// Party 2 says that it has inherited this lease.
pub fn claim_on(cluster: &Cluster, number: u64, researcher: &str) -> Ballot {
    claim(cluster, name_of(cluster, number), researcher, now_s() + DAY_S)
}

fn claim(cluster: &Cluster, snapshot: SnapshotName, researcher: &str, until_s: u64) -> Ballot {
    let body = Body::Keep { snapshot, until_s, replaces: vec![] };
    let record = Record { author: Author::Researcher(researcher.into()), nonce: None, body };
    voted_by(cluster, &[LIAR], Proposal::unsigned(&record))
}

async fn ask<T: Message>(party: Party, asker: &Profile, request: RetentionRequest) -> Result<T, Failure> {
    let client =
        rpc::Client::<_, RetentionReply>::coordinator(&Endpoint::client(asker)?, party, Service::Keep);
    Ok(trefoil_wire::message::decode(&client.call(&request, Duration::from_secs(60)).await??).unwrap())
}

async fn vote(party: Party, asker: &Profile, proposal: &Proposal) -> Result<SignedVote, Failure> {
    ask(party, asker, RetentionRequest::Vote(proposal.clone().into())).await
}

/// Asks the parties for their votes in this order, and keeps the ballot to itself.
async fn gather(parties: &[Party], asker: &Profile, proposal: &Proposal) -> Ballot {
    let mut votes = Vec::new();
    for &party in parties {
        votes.push(vote(party, asker, proposal).await.unwrap());
    }
    Ballot::new(proposal.clone(), votes)
}

async fn deliver(asker: &Profile, certificate: Ballot) {
    for party in ALL {
        ask::<()>(party, asker, RetentionRequest::Deliver(certificate.clone().into())).await.unwrap();
    }
}

/// Returns once this party has stored what it takes of all that both others show now.
async fn hear(cluster: &Cluster, party: Party) {
    let records = records(cluster, party);
    for peer in [0, 1].map(|index| records.peer(index)) {
        eventually(async || records.compare(&peer, &mut None).await.is_ok()).await;
    }
    records.store_all().await;
}

/// From now on party 2 shows these too, whatever the others have. Returns once they have seen them.
pub async fn show(cluster: &Cluster, ballots: Vec<Ballot>) {
    let liar = records(cluster, LIAR);
    let body = Body::EndLeases { snapshot: 0, leases: vec![] };
    let cover = Record { author: Author::Parties, nonce: None, body };
    for ballot in ballots {
        let (known, id) = (&mut *liar.known.lock(), RecordId(random_bytes()));
        known.set.insert(id, (cover.clone(), None), Votes([Vote::Present; PARTIES]));
        known.ballots.insert(id, ballot);
    }
    liar.settle(&mut liar.known.lock());
    for party in HONEST {
        hear(cluster, party).await;
    }
}

/// From now on party 2 shows none of these records that it has.
fn hide(cluster: &Cluster, is_hidden: impl Fn(&Record) -> bool) {
    let nothing = Record { author: Author::Parties, nonce: None, body: Body::WithdrawStudy(String::new()) };
    for ballot in records(cluster, LIAR).known.lock().ballots.values_mut() {
        if ballot.proposal.record().is_some_and(|record| is_hidden(&record)) {
            *ballot = Ballot::new(Proposal::unsigned(&nothing), vec![]);
        }
    }
}

fn back_up(cluster: &Cluster, party: Party) -> Backup {
    let stored = records(cluster, party).stored.all();
    stored.iter().map(|(name, ballot)| (format!("{PREFIX}{name}"), encode(ballot))).collect()
}

/// These parties lose their records in both catalog and store, at the same time, and start from a backup.
async fn go_back(cluster: &Cluster, parties: &[Party], backup: &Backup) {
    parties.iter().for_each(|&party| cluster.kill_party(party));
    for &party in parties {
        restore(cluster, party, backup).await;
    }
    cluster.await_ready();
}

async fn restore(cluster: &Cluster, party: Party, backup: &Backup) {
    for lost in ["catalog", "store/records"] {
        _ = fs::remove_dir_all(cluster.path(party, lost));
    }
    let catalog = catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
    for (key, value) in backup {
        assert!(catalog.swap(&[], &[(key, Some(value))]).await.unwrap());
    }
    cluster.start_party(party);
}

async fn lose_records(cluster: &Cluster, parties: &[Party]) {
    go_back(cluster, parties, &Backup::new()).await;
}

fn revoke(cluster: &Cluster, holder: &Profile) {
    let revocations = ALL.map(|party| Revocation::new(cluster.keys.authority(party), holder.key.public()));
    ALL.into_iter()
        .for_each(|party| cluster.ledger(party).endpoint().revocations().learn(revocations.to_vec()));
}

/// For how many more days each honest party has granted its longest lease.
fn days(cluster: &Cluster) -> [Option<u64>; 2] {
    HONEST.map(|party| {
        let until_s =
            cluster.ledger(party).leases(LeaseStatus::Granted).iter().map(|lease| lease.until_s).max()?;
        Some((until_s + DAY_S / 2 - now_s()) / DAY_S)
    })
}

fn is_saved(cluster: &Cluster) -> [bool; 2] {
    HONEST.map(|party| !cluster.ledger(party).saved_timelines().is_empty())
}

async fn sum(researcher: &Profile, number: u64) -> Result<Datum, String> {
    let answer =
        trefoil_client::query::run(researcher, "SELECT SUM(person) FROM visits", Some(number), drop).await;
    answer.map(|answer| answer.rows.rows[0][0].clone()).map_err(|error| error.to_string())
}
