//! What one party can make of others' signatures. The numbers name files in journal/bugs.

use trefoil_wire::{PublicKey, Signature};

use super::*;

/// S1230.
#[tokio::test]
async fn one_party_cannot_fill_an_author_s_room_with_copies_of_one_ending() {
    type Parts = (Vec<u8>, Option<(PublicKey, [String; PARTIES], Signature)>);
    let (cluster, ada, _) = start().await;
    let ending = propose(&ada, release(&cluster));
    deliver(&ada, gather(&ALL, &ada, &ending).await).await;
    let copy = |number: usize| {
        let mut parts: Parts = decode(&encode(&ending)).unwrap();
        parts.1.as_mut().unwrap().1[LIAR] = number.to_string();
        voted_by(&cluster, &[LIAR], decode(&encode(&parts)).unwrap())
    };
    show(&cluster, (0..10).map(copy).collect()).await;
    assert_eq!(HONEST.map(|party| back_up(&cluster, party).len()), [1; 2]);
}

/// L1231.
#[tokio::test]
async fn a_revoked_key_ends_nothing_at_a_party_whose_disk_is_older_than_the_revocation() {
    for is_asked_for in [false, true] {
        let (cluster, _, adas) = start().await;
        adas.keep(1, 30).await.unwrap();
        let (stolen, backup) = (profile(&cluster, "ada"), back_up(&cluster, 0));
        let ending = propose(&stolen, release(&cluster));
        let mut with_revocations = back_up(&cluster, 1);
        with_revocations.extend(HONEST.map(|party| {
            let revocation = Revocation::new(cluster.keys.authority(party), stolen.key.public());
            (format!("revoked/{party}"), encode(&revocation))
        }));
        // The thief's client does not ask again.
        let thief = Endpoint::client(&stolen).unwrap();
        thief.await_revocations(Duration::from_secs(60)).await.unwrap();

        HONEST.into_iter().for_each(|party| cluster.kill_party(party));
        restore(&cluster, 0, &backup).await;
        cluster.await_first_coordinators_of(&[0]);
        if is_asked_for {
            let client = rpc::Client::<_, RetentionReply>::coordinator(&thief, 0, Service::Keep);
            let request = RetentionRequest::Vote(ending.clone().into());
            let refusal = client.call(&request, Duration::from_secs(60)).await.unwrap().unwrap_err();
            assert!(refusal.to_string().contains("which keys are revoked"), "{refusal}");
        }
        records(&cluster, 0).take(vec![voted_by(&cluster, &[LIAR], ending)]);
        restore(&cluster, 1, &with_revocations).await;
        cluster.await_ready();
        assert_eq!(days(&cluster), [Some(30); 2]);
    }
}

/// K1232.
#[tokio::test]
async fn one_party_s_claim_saves_files_for_no_longer_than_a_lease_could() {
    let (cluster, ..) = start().await;
    let claim_for = |days| claim(&cluster, name_of(&cluster, 1), "nobody", now_s() + days * DAY_S);
    show(&cluster, vec![claim_for(732)]).await;
    assert_eq!(is_saved(&cluster), [false; 2]);
    show(&cluster, vec![claim_for(730)]).await;
    assert_eq!(is_saved(&cluster), [true; 2]);
}
