//! A coordinator that has been replaced, before and after it knows that. See journal/bugs/B3853.

use trefoil_protocol::approval::Basis;
use trefoil_protocol::audit::{Proof, Question};
use trefoil_protocol::query::{Ask, Reading, Request};
use trefoil_replies::Reply;
use trefoil_store::Digest;
use trefoil_store::catalog::{self, Term};
use trefoil_wire::{Endpoint, PARTIES, Role, Service};

use crate::ledger::tests::cluster::Cluster;

#[tokio::test]
async fn a_replaced_coordinator_hangs_up_and_refuses_nobody() {
    let cluster = Cluster::start();
    cluster.upload(1, "first", &[1]).await.unwrap();
    let ada = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    let (sql, reading) = ("SELECT COUNT(*) FROM visits".into(), Reading::Newest { at_least: 0 });
    let request = Request { nonce: Digest([1; 32]), sql, reading };
    let (key, signature, snapshot) = (ada.key.public(), request.sign(&ada.key), Default::default());
    let asked = Question { researcher: "ada".into(), key, request: request.clone(), signature, snapshot };
    let proof = Proof::new(&ada, &asked, None, [crate::audit::now_s(); PARTIES]);
    let endpoint = Endpoint::client(&ada).unwrap();
    let connect = async || endpoint.connect_coordinator(1, Service::Query).await.unwrap();
    let (mut early, mut late) = (connect().await, connect().await);
    let submit = Ask::Submit(request, asked.signature, Basis::SelfService, proof.into());

    let catalog = catalog::open(cluster.path(1, "catalog").to_str().unwrap()).await.unwrap();
    let _successor = Term::seize(catalog, crate::ELECTION_TIMEOUT).await;
    early.sender.post(&submit);
    while let Ok(reply) = early.receiver.recv().await {
        match reply {
            // An offer waits for no write, so it can leave before the first write fails. It charges and runs nothing.
            Reply::Progress(_) | Reply::Offered(_) => {}
            Reply::Refused(refusal) => panic!("a client would give up at this refusal: {refusal}"),
            _ => panic!("the replaced coordinator has taken the query"),
        }
    }

    late.sender.post(&submit);
    assert!(late.receiver.recv::<Reply>().await.is_err(), "it knows that it is replaced, and has answered");
}
