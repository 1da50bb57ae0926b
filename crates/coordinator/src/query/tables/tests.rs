use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::Barrier;
use trefoil_client::query::{run, storing};
use trefoil_protocol::audit::{Proof, Question};
use trefoil_protocol::job::Delivery;
use trefoil_protocol::query::{Ask, Confirmation, Reading, Request};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest};
use trefoil_records::{Author, Proposal, Record, SignedVotes};
use trefoil_replies::Reply;
use trefoil_store::Digest;
use trefoil_wire::{Channel, Endpoint, PARTIES, Policy, Profile, Role, Service, random_bytes, rpc};

use super::*;
use crate::audit::now_s;
use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

fn count_of(name: &str) -> String {
    format!("WITH {name} AS TABLE WITH (max_rows = 1024) (SELECT * FROM visits) SELECT COUNT(*) FROM {name}")
}

async fn next<T>(channel: &mut Channel, pick: fn(Reply) -> Option<T>) -> T {
    loop {
        if let Some(picked) = pick(channel.receiver.recv().await.unwrap()) {
            return picked;
        }
    }
}

/// Has a table stored and not certified. The query stays attached while the channels live.
async fn store(cluster: &Cluster, ada: &Profile) -> (Ticket, [Digest; PARTIES], Vec<Channel>) {
    let request = Request {
        nonce: Digest(random_bytes()),
        sql: storing(0, &count_of("t")),
        reading: Reading::Retained(1),
    };
    let (key, signature, times_s) = (ada.key.public(), request.sign(&ada.key), [now_s(); PARTIES]);
    let mut question = Question {
        researcher: "ada".into(),
        key,
        request: request.clone(),
        signature: signature.clone(),
        snapshot: Position::default(),
    };
    let submit = Ask::Submit(
        request.clone(),
        signature,
        Basis::SelfService,
        Proof::new(ada, &question, None, times_s).into(),
    );
    let (endpoint, mut channels, mut offers) = (Endpoint::client(ada).unwrap(), Vec::new(), Vec::new());
    for party in 0..PARTIES {
        let mut channel = endpoint.connect_coordinator(party, Service::Query).await.unwrap();
        channel.sender.post(&submit);
        offers.push(
            next(&mut channel, |reply| if let Reply::Offered(offer) = reply { Some(offer) } else { None })
                .await,
        );
        channels.push(channel);
    }
    question.snapshot = cluster.newest(0).await.position();
    let (proof, votes) = (
        Proof::new(ada, &question, Some(&offers[0].output), times_s),
        SignedVotes(offers.iter().map(|it| it.vote.clone()).collect()),
    );
    let confirm = Ask::Confirm(
        Confirmation {
            engine: trefoil_wire::engine(),
            snapshot: question.snapshot,
            job: offers[0].admission.job,
            proof,
            votes,
        }
        .into(),
    );
    channels.iter().for_each(|channel| channel.sender.post(&confirm));
    let mut chunk = [Digest::default(); PARTIES];
    for (channel, commitment) in channels.iter_mut().zip(&mut chunk) {
        let outcome =
            next(channel, |reply| if let Reply::Shares(outcome) = reply { Some(outcome) } else { None })
                .await;
        let [Delivery::Stored([first, _])] = outcome.groups[0][..] else {
            panic!("a table's shares have left")
        };
        *commitment = first;
    }
    (request.ticket(), chunk, channels)
}

#[tokio::test]
async fn a_party_votes_only_for_what_it_has_stored_and_keeps_nothing_else() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let [ada, eve] = ["ada", "eve"].map(|name| cluster.keys.profile(Role::Researcher(name.into())).unwrap());
    let ((ticket, chunk, attached), (_, other, left)) =
        (store(&cluster, &ada).await, store(&cluster, &ada).await);
    let ask = async |profile: &Profile, request| {
        let party = rpc::Client::<_, RetentionReply>::coordinator(
            &Endpoint::client(profile).unwrap(),
            1,
            Service::Keep,
        );
        party.call(&request, Duration::from_secs(60)).await.unwrap()
    };
    let (time_s, terms): (u64, TableTerms) =
        trefoil_wire::message::decode(&ask(&ada, RetentionRequest::TableTerms(ticket)).await.unwrap())
            .unwrap();
    let gets_vote = async |profile: &Profile, terms: &TableTerms, time_s, chunks: &[_]| {
        let (author, body) =
            (Author::of(&profile.role).unwrap(), terms.clone().record(ticket, time_s, chunks.to_vec()));
        let proposal = Proposal::new(&Record { author, nonce: Some(random_bytes()), body }, profile);
        ask(profile, RetentionRequest::Vote(proposal.into())).await.is_ok()
    };
    for chunks in
        [&[[chunk[0], other[1], chunk[2]]][..], &[[chunk[0], chunk[1], other[2]]], &[], &[chunk, chunk]]
    {
        assert!(!gets_vote(&ada, &terms, time_s, chunks).await);
    }
    let changes: [fn(&mut TableTerms); 4] = [
        |terms| terms.shares.id[0] ^= 1,
        |terms| terms.shares.layout[0] ^= 1,
        |terms| terms.shares.dataset.folder = Folder::Timelines { snapshot: 1, nonce: 0 },
        |terms| terms.snapshot.number += 1,
    ];
    for change in changes {
        let mut changed = terms.clone();
        change(&mut changed);
        assert!(!gets_vote(&ada, &changed, time_s, &[chunk]).await);
    }
    assert!(
        !gets_vote(&eve, &terms, time_s, &[chunk]).await
            && !gets_vote(&ada, &terms, time_s + 2 * DAY_S, &[chunk]).await
    );
    assert!(gets_vote(&ada, &terms, time_s, &[chunk]).await);

    drop((attached, left));
    for (party, kept) in [(0, vec![]), (1, vec![terms.shares.dataset.folder])] {
        eventually(async || cluster.shares(party).table_folders().await.unwrap() == kept).await;
    }
}

#[tokio::test]
async fn the_oldest_tables_make_room_and_come_back_when_they_are_read() {
    let mut cluster = Cluster::stopped(SCHEMA, Policy::Open);
    cluster.retention.results_each = 2;
    let cluster = cluster.started();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    for (name, made) in [("a", 1), ("b", 2), ("c", 3), ("b", 3), ("a", 4)] {
        assert_eq!(run(&ada, &count_of(name), None, drop).await.unwrap().rows.rows[0][0].to_string(), "2");
        assert_eq!(cluster.ledger(0).ledger.records().state().tables.len(), made);
    }
    eventually(async || cluster.shares(0).table_folders().await.unwrap().len() == 2).await;
    let auditor = cluster.keys.profile(Role::Auditor("eve".into())).unwrap();
    assert!(trefoil_client::audit::audit(&auditor, &Default::default()).await.unwrap().findings.is_empty());
}

/// The first query whose text ends so waits twice at [`PLANNING`], at each party, once that has listed its tables.
const HELD: &str = "-- held";
static PLANNING: LazyLock<Barrier> = LazyLock::new(|| Barrier::new(PARTIES + 1));

pub(in crate::query) async fn hold_planning(sql: &str) {
    static ARRIVALS: AtomicUsize = AtomicUsize::new(0);
    if sql.ends_with(HELD) && ARRIVALS.fetch_add(1, Ordering::Relaxed) < PARTIES {
        PLANNING.wait().await;
        PLANNING.wait().await;
    }
}

/// See journal/bugs/B4665.
#[tokio::test]
async fn a_table_that_is_stored_again_while_a_query_is_planned_is_not_said_to_be_lost() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1, 2]).await.unwrap();
    let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    let store = async || run(&ada, &storing(0, &count_of("t")), None, drop).await.unwrap();
    store().await;
    let first_copy = cluster.shares(0).table_folders().await.unwrap()[0];
    let other_session = async {
        PLANNING.wait().await;
        store().await;
        // The second of these goes in a sweep that has begun after a whole one.
        for round in 0..2 {
            let stray = Folder::Table { snapshot: 1, id: Digest([round; 32]) };
            let strays = [0, 1, 2].map(|party| cluster.path(party, &format!("store/{stray}")));
            strays.iter().for_each(|stray| std::fs::create_dir(stray).unwrap());
            cluster.upload(1, &format!("wakes-the-sweep-{round}"), &[]).await.unwrap();
            eventually(async || !strays.iter().any(|stray| stray.exists())).await;
        }
        PLANNING.wait().await;
    };
    let sql = count_of("t") + HELD;
    let (answer, ()) = tokio::join!(run(&ada, &sql, None, drop), other_session);
    assert_eq!(answer.unwrap().rows.rows[0][0].to_string(), "2");
    eventually(async || !cluster.shares(0).table_folders().await.unwrap().contains(&first_copy)).await;
}
