//! Only its researcher discards a result, and it then stays discarded.

use trefoil_protocol::retention::{SignedTicket, StoredResult, Ticket};

use super::*;

async fn finished(ada: &Profile) -> Ticket {
    let ticket = trefoil_client::query::detach(ada, "SELECT COUNT(*) FROM visits", None).await.unwrap();
    RetentionClient::new(ada).unwrap().fetch(ticket, drop).await.unwrap();
    ticket
}

async fn tickets_at(party: Party, ada: &Profile) -> BTreeSet<u64> {
    let results: Vec<StoredResult> = ask(party, ada, RetentionRequest::StoredResult).await.unwrap();
    results.iter().map(|result| result.ticket.0).collect()
}

/// L360.
#[tokio::test]
async fn another_party_s_discard_counts_only_if_the_researcher_has_signed_it_with_a_key_in_force() {
    let (cluster, ada, _) = start().await;
    let [stolen, mut mistaken, eve] = ["ada", "ada", "eve"].map(|name| profile(&cluster, name));
    revoke(&cluster, &stolen);
    // Party 0 never certified this one, so only party 1 has reason to revoke it.
    mistaken.certificates[0].clear();
    let revocation = Revocation::new(cluster.keys.authority(1), mistaken.key.public());
    for party in HONEST {
        cluster.ledger(party).endpoint().revocations().learn(vec![revocation.clone()]);
    }
    let impostor = Profile { role: ada.role.clone(), ..eve.clone() };
    let (mut tickets, mut claims) = (Vec::new(), Vec::new());
    for signer in [
        profile(&cluster, "ada"),
        crate::testing::expired(&cluster.keys, "ada"),
        stolen,
        mistaken,
        impostor,
        eve,
    ] {
        let Ticket(ticket) = finished(&ada).await;
        tickets.push(ticket);
        claims.push(voted_by(&cluster, &[LIAR], propose(&signer, Body::Discard { ticket, time_s: now_s() })));
    }
    show(&cluster, claims).await;
    for party in HONEST {
        assert_eq!(tickets_at(party, &ada).await, tickets[1..].iter().copied().collect());
    }
}

/// L331.
#[tokio::test]
async fn a_discard_outlasts_its_key_an_empty_disk_and_a_backup_until_its_ticket_would_have_expired() {
    let (cluster, ada, adas) = start().await;
    let ticket = finished(&ada).await;
    let catalog = async || catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    let backup = catalog().await.list("ticket/").await.unwrap();
    assert_eq!(backup.len(), 1);
    adas.discard(ticket).await.unwrap();
    hide(&cluster, |_| true);
    revoke(&cluster, &ada);
    lose_records(&cluster, &[1]).await;
    go_back(&cluster, &[0], &backup).await;
    assert_eq!(tickets_at(0, &profile(&cluster, "ada")).await, [].into());

    let records = records(&cluster, 0);
    let is_forgotten = async || {
        records.forget_discards(8 * DAY_S).await.unwrap();
        hear(&cluster, 0).await;
        catalog().await.list(PREFIX).await.unwrap().is_empty()
    };
    for party in [0, LIAR, 1] {
        assert!(!is_forgotten().await);
        cluster.ledger(party).clock().set_error_s(9 * DAY_S as i64);
    }
    eventually(is_forgotten).await;
}

#[tokio::test]
async fn an_earlier_release_s_signed_discard_does_not_pass_for_a_fetch() {
    let (cluster, ada, _) = start().await;
    for (purpose, is_a_fetch) in [(0_u8, true), (1, false)] {
        let signature = ada.key.sign("trefoil use of a ticket", &encode(&(&ada.role, purpose, Ticket(7))));
        let signed: SignedTicket =
            decode(&encode(&(Ticket(7), ada.key.public(), signature, &ada.certificates))).unwrap();
        assert_eq!(signed.holds("ada", cluster.ledger(0).endpoint()), is_a_fetch);
    }
}
