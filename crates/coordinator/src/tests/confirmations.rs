//! Between an offer and the shares: a researcher who confirms something else, and permission that is taken back.

use std::time::Duration;

use trefoil_client::query::{for_release, run};
use trefoil_client::retention::RetentionClient;
use trefoil_protocol::audit::{Output, Proof, Question, charge_id};
use trefoil_protocol::query::{Ask, Confirmation, Reading, Refusal, Request};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_records::{Author, Ballot, Body, Proposal, Record, SignedVote, SignedVotes};
use trefoil_replies::{Offer, Reply};
use trefoil_sandbox::permit::basis_of;
use trefoil_store::Digest;
use trefoil_wire::{Channel, Endpoint, PARTIES, Party, Policy, Profile, Revocation, Service, rpc};

use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::records::tests::{propose, show, voted_by};
use crate::testing::{eventually, votes_for};

const COUNT: &str = "SELECT COUNT(*) FROM visits";

async fn start() -> (Cluster, Profile) {
    let cluster = Cluster::stopped(SCHEMA, Policy::guarded(2)).started();
    cluster.upload(1, "first", &[1, 2, 3]).await.unwrap();
    let ada = cluster.keys.approved("ada").unwrap();
    (cluster, ada)
}

/// The same for all three parties, since a job's name covers it.
fn times_s() -> [u64; PARTIES] {
    static FIRST: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
    [*FIRST.get_or_init(crate::audit::now_s); PARTIES]
}

/// A request that one party has made an offer for.
struct Offered {
    channel: Channel,
    request: Request,
    offer: Offer,
    /// In place of all three parties' votes for what is confirmed.
    votes: Option<SignedVotes>,
}

impl Offered {
    async fn at(party: Party, profile: &Profile, nonce: u8) -> Result<Self, Refusal> {
        let reading = Reading::Newest { at_least: 0 };
        let request = Request { nonce: Digest([nonce; 32]), sql: COUNT.into(), reading };
        let endpoint = Endpoint::client(profile).unwrap();
        let mut channel = endpoint.connect_coordinator(party, Service::Query).await.unwrap();
        let (key, signature, snapshot) =
            (profile.key.public(), request.sign(&profile.key), Default::default());
        let asked = Question { researcher: "ada".into(), key, request: request.clone(), signature, snapshot };
        channel.sender.post(&Ask::Submit(
            request.clone(),
            request.sign(&profile.key),
            basis_of(profile, COUNT),
            Proof::new(profile, &asked, None, times_s()).into(),
        ));
        loop {
            match channel.receiver.recv().await.unwrap() {
                Reply::Offered(offer) => return Ok(Self { channel, request, offer, votes: None }),
                Reply::Refused(refusal) => return Err(refusal),
                _ => {}
            }
        }
    }

    /// Confirms the offer as it now stands here.
    fn confirm(&self, cluster: &Cluster, profile: &Profile) {
        let (Offer { admission, output, .. }, signature) = (&self.offer, self.request.sign(&profile.key));
        let (key, snapshot) = (profile.key.public(), admission.snapshot);
        let question =
            Question { researcher: "ada".into(), key, request: self.request.clone(), signature, snapshot };
        let proof = Proof::new(profile, &question, Some(output), times_s());
        let votes = self
            .votes
            .clone()
            .unwrap_or_else(|| votes_for(&cluster.keys, charge_id(&question, output, times_s())));
        self.channel.sender.post(&Ask::Confirm(
            Confirmation { snapshot, job: admission.job, proof, votes, engine: trefoil_wire::engine() }
                .into(),
        ));
    }

    /// Confirms it, and returns why no shares come.
    async fn refusal(mut self, cluster: &Cluster, profile: &Profile) -> Refusal {
        self.confirm(cluster, profile);
        loop {
            match self.channel.receiver.recv().await.unwrap() {
                Reply::Shares(_) => panic!("shares have left"),
                Reply::Refused(refusal) => return refusal,
                _ => {}
            }
        }
    }
}

async fn offers(profile: &Profile, nonce: u8) -> Vec<Offered> {
    futures::future::try_join_all((0..PARTIES).map(|party| Offered::at(party, profile, nonce))).await.unwrap()
}

/// The party that refuses first may end the job for the others.
async fn assert_refused(cluster: &Cluster, offers: Vec<Offered>, profile: &Profile, words: &str) {
    let refusals = futures::future::join_all(offers.into_iter().map(|it| it.refusal(cluster, profile))).await;
    assert!(refusals.iter().any(|refusal| refusal.to_string().contains(words)), "{refusals:?}");
}

fn revoke_steward(cluster: &Cluster) {
    let key = cluster.keys.steward().unwrap().key.public();
    for party in 0..PARTIES {
        let revocation = Revocation::new(cluster.keys.authority(party), key);
        cluster.ledger(party).endpoint().revocations().learn(vec![revocation]);
    }
}

#[tokio::test]
async fn a_query_runs_only_if_its_researcher_has_signed_what_it_gives_out() {
    let (cluster, ada) = start().await;
    let mut understated = offers(&ada, 0).await;
    understated.iter_mut().for_each(|it| it.offer.output = Output { study: None, bits: 1 });
    assert_refused(&cluster, understated, &ada, "lacks the signature").await;

    let (mut other_job, job) =
        (offers(&ada, 1).await, Offered::at(0, &ada, 2).await.unwrap().offer.admission.job);
    other_job.iter_mut().for_each(|it| it.offer.admission.job = job);
    assert_refused(&cluster, other_job, &ada, "has changed").await;
}

#[tokio::test]
async fn and_all_three_parties_have_voted_for_that_very_query() {
    let (cluster, ada) = start().await;
    let (mut offers, another) = (offers(&ada, 0).await, Offered::at(2, &ada, 1).await.unwrap());
    let votes =
        SignedVotes([&offers[0], &offers[1], &offers[1], &another].map(|it| it.offer.vote.clone()).into());
    offers.iter_mut().for_each(|it| it.votes = Some(votes.clone()));
    assert_refused(&cluster, offers, &ada, "lacks party 2's vote").await;
}

#[tokio::test]
async fn a_confirmation_does_not_reach_a_snapshot_with_a_withdrawn_batch() {
    let (cluster, ada) = start().await;
    cluster.upload(2, "taken", &[4, 5]).await.unwrap();
    // A query that began in time keeps it on the disk.
    let query = cluster.ledger(1).newest_known();
    trefoil_client::upload::withdraw(&cluster.hospitals[&2], "taken").await.unwrap();
    let mut offered = Offered::at(1, &ada, 0).await.unwrap();
    offered.offer.admission.snapshot = query.position;
    let refusal = offered.refusal(&cluster, &ada).await;
    assert!(matches!(refusal, Refusal::SnapshotGone(gone) if gone == query.position.number), "{refusal}");
}

#[tokio::test]
async fn no_offer_is_made_beyond_the_budget() {
    let (cluster, mut ada) = start().await;
    let mut terms = ada.approvals[0].terms.clone();
    terms.budget.day_bits = 1;
    ada.approvals = vec![terms.sign(&cluster.keys.steward().unwrap().key)];
    let refusal = Offered::at(1, &ada, 0).await.err().expect("it is offered, and would be charged elsewhere");
    assert!(refusal.to_string().contains("left of the budget"), "{refusal}");
}

#[tokio::test]
async fn no_shares_leave_once_the_study_is_withdrawn() {
    let (cluster, ada) = start().await;
    let (offers, steward) = (offers(&ada, 0).await, cluster.keys.steward().unwrap());
    RetentionClient::new(&steward).unwrap().withdraw_study(&ada.approvals[0].terms.study).await.unwrap();
    assert_refused(&cluster, offers, &ada, "has withdrawn the study").await;
    assert!(Offered::at(1, &ada, 1).await.is_err());
}

#[tokio::test]
async fn nor_once_the_key_of_the_steward_who_approved_or_released_is_revoked() {
    let (cluster, ada) = start().await;
    let ticket = for_release(&ada, COUNT, None).await.unwrap();
    let steward = RetentionClient::new(&cluster.keys.steward().unwrap()).unwrap();
    eventually(async || !steward.waiting().await.unwrap().is_empty()).await;
    steward.release_result(steward.waiting().await.unwrap()[0].question.release_name()).await.unwrap();
    let researcher = RetentionClient::new(&ada).unwrap();
    researcher.fetch(ticket, drop).await.unwrap();

    let offers = offers(&ada, 0).await;
    revoke_steward(&cluster);
    assert_refused(&cluster, offers, &ada, "no longer one of this network's").await;
    let error = researcher.fetch(ticket, drop).await.err().expect("shares have left");
    assert!(error.to_string().contains("no longer one of this network's"), "{error}");
}

#[tokio::test]
async fn no_ticket_is_given_while_the_charge_is_not_in_the_store() {
    let (cluster, ada) = start().await;
    std::fs::write(cluster.path(1, "store/audit"), "no folder").unwrap();
    let mut offered = Offered::at(1, &ada, 0).await.unwrap();
    offered.confirm(&cluster, &ada);
    while !matches!(offered.channel.receiver.recv().await.unwrap(), Reply::Admitted(_)) {}
    let keep =
        rpc::Client::<_, RetentionReply>::coordinator(&Endpoint::client(&ada).unwrap(), 1, Service::Keep);
    let detach = RetentionRequest::Detach(offered.request.ticket());
    assert!(keep.call(&detach, Duration::from_secs(60)).await.unwrap().is_err());
}

#[tokio::test]
async fn another_first_schema_at_one_party_is_no_tampering() {
    let mut cluster = Cluster::stopped(SCHEMA, Policy::Open);
    [0, 1].into_iter().for_each(|party| cluster.start_party(party));
    cluster.network.schema = SCHEMA.replace("1000", "100000");
    cluster.start_party(2);
    cluster.await_first_coordinators();
    let ada = cluster.keys.approved("ada").unwrap();
    eventually(async || {
        let error = run(&ada, "SELECT MAX(person) FROM visits", None, drop).await.err().unwrap().to_string();
        assert!(!error.contains("tampering"), "{error}");
        error.contains("network file differs")
    })
    .await;
}

#[tokio::test]
async fn a_thief_s_release_does_not_hold_again_once_the_steward_has_a_new_key() {
    let (mut cluster, ada) = start().await;
    let ticket = for_release(&ada, COUNT, None).await.unwrap();
    let thief = cluster.keys.steward().unwrap();
    let release = async |steward: &Profile, name| RetentionClient::new(steward)?.release_result(name).await;
    let waiting = async || RetentionClient::new(&thief).unwrap().waiting().await.unwrap();
    eventually(async || !waiting().await.is_empty()).await;
    let name = waiting().await[0].question.release_name();
    release(&thief, name.clone()).await.unwrap();
    let fetch = async || RetentionClient::new(&ada).unwrap().fetch(ticket, drop).await;
    fetch().await.unwrap();

    let steward = cluster.keys.profile(thief.role.clone()).unwrap();
    let Policy::Guarded(rules) = &mut cluster.network.policy else { unreachable!() };
    rules.stewards[0].key = steward.key.public();
    for party in 0..PARTIES {
        cluster.kill_node(party, "coordinator");
        cluster.start_node(party, "coordinator");
    }
    cluster.await_first_coordinators();
    let error = fetch().await.err().expect("shares have left");
    assert!(error.to_string().contains("no longer one of this network's"), "{error}");
    release(&steward, name).await.unwrap();
    fetch().await.unwrap();
}

/// Another steward than the one who approved ada's study has withdrawn it, and has then left the network file.
async fn withdraw_and_leave() -> (Cluster, Profile) {
    let (mut cluster, ada) = start().await;
    let study = &ada.approvals[0].terms.study;
    let leaver = cluster.keys.profile(trefoil_wire::Role::Steward("leaver".into())).unwrap();
    let mut set_stewards = |others: Option<trefoil_wire::Steward>| {
        let Policy::Guarded(rules) = &mut cluster.network.policy else { unreachable!() };
        rules.stewards.truncate(1);
        rules.stewards.extend(others);
        for party in 0..PARTIES {
            cluster.kill_node(party, "coordinator");
            cluster.start_node(party, "coordinator");
        }
        cluster.await_first_coordinators();
    };
    set_stewards(Some(trefoil_wire::Steward { name: "leaver".into(), key: leaver.key.public() }));
    RetentionClient::new(&leaver).unwrap().withdraw_study(study).await.unwrap();
    set_stewards(None);
    (cluster, ada)
}

#[tokio::test]
async fn a_study_stays_withdrawn_through_losses_in_turn_after_its_steward_has_left() {
    let (cluster, ada) = withdraw_and_leave().await;
    let steward = cluster.keys.steward().unwrap();
    for party in 0..PARTIES {
        cluster.kill_party(party);
        std::fs::remove_dir_all(cluster.path(party, "")).unwrap();
        cluster.start_party(party);
        cluster.await_first_coordinators();
        eventually(async || !withdrawals_at(&steward, party).await.is_empty()).await;
    }
    let refusal = Offered::at(0, &ada, 0).await.err().expect("the study is allowed again");
    assert!(refusal.to_string().contains("has withdrawn the study"), "{refusal}");
}

#[tokio::test]
async fn and_if_only_one_other_party_is_a_witness() {
    let (cluster, ada) = withdraw_and_leave().await;
    let catalog_of = async |party| {
        trefoil_store::catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap()
    };
    // Party 2 shows nothing, as if it had lost its records each time too.
    for party in [0, 1] {
        cluster.kill_party(2);
        cluster.kill_party(party);
        for lost in ["catalog", "store/records"] {
            std::fs::remove_dir_all(cluster.path(party, lost)).unwrap();
        }
        cluster.start_party(party);
        let address = &cluster.network.parties[party].coordinators[0];
        eventually(async || std::net::TcpStream::connect(address).is_ok()).await;
        let catalog = catalog_of(party).await;
        eventually(async || !catalog.list("certified/").await.unwrap().is_empty()).await;
    }
    cluster.start_party(2);
    cluster.await_ready();
    let refusal = Offered::at(0, &ada, 0).await.err().expect("the study is allowed again");
    assert!(refusal.to_string().contains("has withdrawn the study"), "{refusal}");
}

#[tokio::test]
async fn but_that_party_can_withdraw_no_study_in_another_s_name() {
    let (cluster, ada) = withdraw_and_leave().await;
    let (cheat, steward) = (cluster.ledger(2), cluster.keys.steward().unwrap());
    let inherited = |study: &str, party, key| {
        let body = Body::WithdrawStudy(study.into());
        let proposal = Proposal::unsigned(&Record { author: Author::Parties, nonce: None, body });
        Ballot::new(proposal.clone(), vec![SignedVote::new(proposal.id(), party, key)])
    };
    let honest = cluster.ledger(0);
    let mut ballots = [0, 2, 9].map(|party| inherited("made-up", party, cheat.signing_key())).to_vec();
    ballots.push(inherited("true", 0, honest.signing_key()));
    let leaver = cluster.keys.profile(trefoil_wire::Role::Steward("leaver".into())).unwrap();
    ballots.push(voted_by(&cluster, &[2], propose(&leaver, Body::WithdrawStudy("too-late".into()))));
    show(&cluster, ballots).await;
    assert_eq!(
        withdrawals_at(&steward, 0).await,
        ["true".into(), ada.approvals[0].terms.study.clone()].into()
    );
}

#[tokio::test]
async fn nor_can_it_have_another_keep_a_padded_withdrawal() {
    let (cluster, _) = start().await;
    let steward = cluster.keys.steward().unwrap();
    let mut swollen = steward.clone();
    swollen.certificates[2] += &" ".repeat(1 << 20);
    let [plain, padded] = [&steward, &swollen].map(|it| propose(it, Body::WithdrawStudy("costs".into())));
    let long_vote =
        (2_usize, cluster.network.parties[2].signing_key, trefoil_wire::RECORD_VERSION, vec![0_u8; 1 << 20]);
    let long_vote = trefoil_store::decode(&trefoil_store::encode(&long_vote)).unwrap();
    show(&cluster, vec![voted_by(&cluster, &[2], padded), Ballot::new(plain, vec![long_vote])]).await;
    let catalog = trefoil_store::catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    let kept = catalog.list("certified/").await.unwrap();
    assert!(kept.len() == 1 && kept[0].1.len() < 4000, "two such can outgrow its answer to party 1");
}

async fn withdrawals_at(steward: &Profile, party: Party) -> std::collections::BTreeSet<String> {
    let client = rpc::Client::<_, RetentionReply>::coordinator(
        &Endpoint::client(steward).unwrap(),
        party,
        Service::Keep,
    );
    let reply = client.call(&RetentionRequest::Withdrawals, Duration::from_secs(60)).await;
    trefoil_wire::message::decode(&reply.unwrap().unwrap()).unwrap()
}
