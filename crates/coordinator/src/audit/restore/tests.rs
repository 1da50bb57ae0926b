use trefoil_node::dev::DevNetwork;
use trefoil_protocol::audit::{Ending, Evidence, MAX_CLOCK_ERROR_S, Output, Proof, Question};
use trefoil_protocol::query::{Reading, Request};
use trefoil_protocol::retention::{SignedTicket, sign_release};
use trefoil_store::Position;
use trefoil_wire::{Policy, Profile};

use super::*;

const NOW_S: u64 = 9 * DAY_S;

fn network() -> DevNetwork {
    DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::Open, 1).unwrap()
}

fn ada(keys: &DevNetwork) -> Profile {
    keys.profile(Role::Researcher("ada".into())).unwrap()
}

/// A query that the holder of `profile` has confirmed under the name of `researcher`.
fn confirmed(profile: &Profile, researcher: &str) -> Entry {
    let request = Request { nonce: Digest([0; 32]), sql: "SELECT 1".into(), reading: Reading::Retained(0) };
    let (key, signature, snapshot) = (profile.key.public(), request.sign(&profile.key), Position::default());
    let question = Question { researcher: researcher.into(), key, request, signature, snapshot };
    let output = Output { study: None, bits: 9 };
    let evidence = Evidence {
        proof: Some(Proof::new(profile, &question, Some(&output), [5; 3])),
        ..Evidence::default()
    };
    Entry { question, time_s: 5, output: Some(output), ending: None, restored_from: Vec::new(), evidence }
}

/// What party 0 copies, if it has `own` and the others give these accounts.
fn copies(keys: &DevNetwork, own: &[Entry], accounts: &[(Party, Entry)]) -> Vec<Entry> {
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    let mut missing = Missing::default();
    own.iter().for_each(|entry| missing.note_own(entry, true));
    accounts.iter().for_each(|(party, entry)| _ = missing.note(*party, entry.clone()));
    missing.drop_false_signatures(&endpoint);
    missing.into_copies(|entry| is_proved(entry, &endpoint), NOW_S)
}

fn voted_by(keys: &DevNetwork, parties: &[Party], mut entry: Entry) -> Entry {
    let times_s = entry.evidence.proof.as_ref().unwrap().times_s;
    let all =
        crate::testing::votes_for(keys, charge_id(&entry.question, entry.output.as_ref().unwrap(), times_s));
    entry.evidence.votes = SignedVotes(parties.iter().map(|&party| all.0[party].clone()).collect());
    entry
}

/// See journal/bugs/S1050.
#[test]
fn one_party_with_an_expired_key_makes_up_no_query() {
    let keys = network();
    let query = confirmed(&crate::testing::expired(&keys, "ada"), "ada");
    let is_copied = |entry| !copies(&keys, &[], &[(2, entry)]).is_empty();
    assert!(!is_copied(query.clone()) && !is_copied(voted_by(&network(), &[0, 1, 2], query.clone())));
    for (voters, convince) in [(&[2, 2][..], false), (&[1], false), (&[0], true), (&[1, 2], true)] {
        assert_eq!(is_copied(voted_by(&keys, voters, query.clone())), convince);
    }
}

/// As L1231.
#[test]
fn a_party_that_has_yet_to_hear_the_revocations_copies_only_what_has_votes() {
    let keys = network();
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    for voters in [&[2][..], &[0]] {
        let mut missing = Missing { doubts_keys: true, ..Missing::default() };
        missing.note(2, voted_by(&keys, voters, confirmed(&ada(&keys), "ada")));
        missing.drop_false_signatures(&endpoint);
        assert_eq!(missing.into_copies(|entry| is_proved(entry, &endpoint), NOW_S).is_empty(), voters == [2]);
    }
}

/// See journal/bugs/K1821, and K1660 before it.
#[test]
fn whatever_a_log_has_it_gains_each_signature_that_a_witness_shows_and_then_stays_as_it_is() {
    let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::guarded(11), 1).unwrap();
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    let profile = ada(&keys);
    let asked = voted_by(&keys, &[0, 1, 2], confirmed(&profile, "ada"));
    let (stored, unsigned) =
        (reaching(&asked, Ending::Stored, None), reaching(&asked, Ending::Answered, Some("steward")));
    let mut released = reaching(&asked, Ending::Stored, Some("steward"));
    released.evidence.release = Some(sign_release(&asked.question.release_name(), &keys.steward().unwrap()));
    let mut fetched = reaching(&released, Ending::Answered, Some("steward"));
    let boast = fetched.clone();
    fetched.evidence.fetch = Some(SignedTicket::new(&profile, asked.question.request.ticket()).into());
    let lone = Entry { restored_from: vec![2], ..unsigned.clone() };
    for own in [None, Some(&asked), Some(&stored), Some(&lone), Some(&unsigned)] {
        for (honest, other) in
            [(&fetched, Some(&fetched)), (&fetched, Some(&unsigned)), (&fetched, None), (&released, None)]
        {
            let accounts = Vec::from_iter((1..).zip([honest].into_iter().chain(other).cloned()));
            // Its first pass comes before it has heard the revocations.
            let (mut log, mut early) =
                (Vec::from_iter(own.cloned()), Missing { doubts_keys: true, ..Missing::default() });
            log.iter().for_each(|entry| early.note_own(entry, true));
            accounts.iter().for_each(|(party, entry)| _ = early.note(*party, entry.clone()));
            early.drop_false_signatures(&endpoint);
            log.extend(early.into_copies(|entry| is_proved(entry, &endpoint), NOW_S));
            log.extend(copies(&keys, &log, &accounts));
            assert!(log.iter().any(|entry| entry.evidence.release.is_some()));
            assert_eq!(
                log.iter().any(|entry| entry.evidence.fetch.is_some()),
                honest.evidence.fetch.is_some()
            );
            assert!(copies(&keys, &log, &accounts).is_empty());
        }
    }
    assert_eq!(copies(&keys, &[stored], &[(2, boast)])[0].ending, None, "a release passes for a fetch");
}

#[test]
fn votes_count_only_for_what_was_offered_and_confirmed() {
    let keys = network();
    let profile = crate::testing::expired(&keys, "ada");
    let (honest, mut padded) = (voted_by(&keys, &[0, 1, 2], confirmed(&profile, "ada")), profile.clone());
    padded.certificates[0] += &" ".repeat(8000);
    let larger = Entry { output: Some(Output { study: None, bits: 99 }), ..honest.clone() };
    let asked = signed_for(&profile, [5; PARTIES], Entry { output: None, ..honest.clone() });
    for lie in [
        signed_for(&profile, [NOW_S; PARTIES], Entry { time_s: NOW_S, ..honest.clone() }),
        signed_for(&profile, [5; PARTIES], larger),
        signed_for(&padded, [5; PARTIES], honest.clone()),
        Entry { output: honest.output.clone(), ..asked },
    ] {
        assert!(copies(&keys, &[], &[(2, lie.clone())]).is_empty());
        let [copy] = &copies(&keys, &[], &[(1, honest.clone()), (2, lie)])[..] else {
            panic!("it is not copied once")
        };
        assert_eq!(
            (&copy.evidence.proof, &copy.evidence.votes),
            (&honest.evidence.proof, &honest.evidence.votes)
        );
        assert!(copy.time_s <= 5 + MAX_CLOCK_ERROR_S);
    }
}

#[test]
fn one_party_cannot_make_two_witnesses() {
    let keys = network();
    let unproved = Entry { evidence: Evidence::default(), ..confirmed(&ada(&keys), "ada") };
    let witnesses = |accounts: &[(Party, &[Party])]| {
        let account =
            |&(party, from): &(_, &[_])| (party, Entry { restored_from: from.to_vec(), ..unproved.clone() });
        let copies = copies(&keys, &[], &Vec::from_iter(accounts.iter().map(account)));
        Vec::from_iter(copies.into_iter().map(|entry| entry.restored_from))
    };
    assert_eq!(witnesses(&[(1, &[]), (2, &[0, 1])]), [[1, 2]]);
    assert!(witnesses(&[(1, &[2]), (2, &[])]).is_empty());
    assert!(witnesses(&[(2, &[]), (2, &[1]), (2, &[0, 1])]).is_empty());
}

#[test]
fn one_party_s_copy_is_taken_only_as_the_researcher_signed_it() {
    let keys = network();
    let honest = confirmed(&ada(&keys), "ada");
    let forgeries: [&dyn Fn(&mut Entry); _] = [
        &|entry| entry.question.researcher = "innocent".into(),
        &|entry| entry.question.snapshot.number = 7,
        &|entry| entry.output = Some(Output { study: Some("other".into()), bits: 10 }),
        &|entry| entry.output = Some(Output { study: None, bits: u64::MAX }),
        &|entry| *entry = confirmed(&ada(&keys), "innocent"),
        &|entry| *entry = confirmed(&ada(&network()), "ada"),
    ];
    for forge in forgeries {
        let mut forged = honest.clone();
        forge(&mut forged);
        let copies =
            copies(&keys, &[], &[(2, forged), (1, Entry { restored_from: vec![2], ..honest.clone() })]);
        let [copy] = &copies[..] else { panic!("{copies:?}") };
        assert_eq!((subject_of(copy), &copy.restored_from[..]), (subject_of(&honest), &[1][..]));
    }
}

#[test]
fn a_second_witness_corrects_the_first_once_and_a_lost_ending_comes_back() {
    let keys = network();
    let asked = confirmed(&ada(&keys), "ada");
    let answered = Entry { ending: Some(Ending::Answered), ..asked.clone() };
    let accounts = [(1, answered.clone()), (2, Entry { time_s: 0, ..answered })];
    for own in [copies(&keys, &[], &accounts[1..]), vec![asked]] {
        assert!(copies(&keys, &own, &accounts[1..]).is_empty());
        let second = copies(&keys, &own, &accounts);
        assert_eq!((second[0].time_s, &second[0].ending), (5, &Some(Ending::Answered)));
        assert!(copies(&keys, &[own, second].concat(), &accounts).is_empty());
    }
}

/// See journal/bugs/K1482. Party 0 has lost an ending, and hears one witness. Then both others lose their logs.
#[test]
fn an_ending_that_one_party_lacks_comes_back_from_one_witness_who_is_named() {
    let keys = network();
    let asked = voted_by(&keys, &[0, 1, 2], confirmed(&ada(&keys), "ada"));
    let accounts = [(1, asked.clone()), (2, reaching(&asked, Ending::Answered, None))];
    for accounts in [&accounts[..], &accounts[1..]] {
        for restored_from in [vec![], vec![1, 2]] {
            let mut log = vec![Entry { restored_from, ..asked.clone() }];
            log.extend(copies(&keys, &log, accounts));
            let [_, copy] = &log[..] else { panic!("no log has the answer") };
            assert_eq!((&copy.ending, &copy.restored_from[..]), (&Some(Ending::Answered), &[2][..]));
            assert!(copies(&keys, &log, accounts).is_empty());
        }
        for own in [Ending::Abandoned, Ending::Stored] {
            assert!(
                copies(&keys, &[reaching(&asked, own, None)], accounts).is_empty(),
                "one party overrules another"
            );
        }
    }
}

/// The same query, when it has come this far.
fn reaching(entry: &Entry, ending: Ending, steward: Option<&str>) -> Entry {
    let evidence = Evidence { released_by: steward.map(str::to_owned), ..entry.evidence.clone() };
    Entry { ending: Some(ending), evidence, ..entry.clone() }
}

#[test]
fn what_became_of_a_result_later_is_copied_once_and_only_as_far_as_both_others_say() {
    let keys = network();
    let asked = confirmed(&ada(&keys), "ada");
    let [abandoned, stored, answered] =
        [Ending::Abandoned, Ending::Stored, Ending::Answered].map(|ending| reaching(&asked, ending, None));
    let [released, fetched] = [Ending::Stored, Ending::Answered].map(|it| reaching(&asked, it, Some("sam")));
    let unended_copy = Entry { restored_from: vec![1, 2], ..asked.clone() };
    for (own, one, other, wanted) in [
        (&stored, &fetched, &fetched, Some(&fetched)),
        (&answered, &fetched, &fetched, Some(&fetched)),
        (&abandoned, &answered, &answered, Some(&answered)),
        (&unended_copy, &answered, &answered, Some(&answered)),
        (&stored, &fetched, &released, Some(&released)),
        (&stored, &answered, &fetched, Some(&answered)),
        (&stored, &fetched, &stored, None),
        (&stored, &answered, &released, None),
        (&stored, &stored, &stored, None),
    ] {
        let (own, accounts) = (vec![own.clone()], [(1, one.clone()), (2, other.clone())]);
        let copied = copies(&keys, &own, &accounts);
        let end_of = |entry: &Entry| (entry.ending.clone(), entry.evidence.released_by.clone());
        assert_eq!(Vec::from_iter(copied.iter().map(end_of)), Vec::from_iter(wanted.map(end_of)));
        assert!(copies(&keys, &[own, copied].concat(), &accounts).is_empty());
    }
}

#[tokio::test]
async fn one_party_s_word_on_a_fetch_is_taken_only_with_the_researcher_s_request_for_it() {
    let keys = network();
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    let (profile, stranger) = (ada(&keys), ada(&network()));
    let stored = reaching(&confirmed(&profile, "ada"), Ending::Stored, None);
    let (ticket, another) = (stored.question.request.ticket(), "00000000000f".parse().unwrap());
    for (signer, ticket, is_taken) in [
        (&profile, ticket, true),
        (&profile, another, false),
        (&stranger, ticket, false),
        (&ada(&keys), ticket, true),
        (&crate::testing::expired(&keys, "ada"), ticket, false),
    ] {
        let mut fetched = reaching(&stored, Ending::Answered, None);
        fetched.evidence.fetch = Some(SignedTicket::new(signer, ticket).into());
        let mut own = vec![stored.clone()];
        for _ in 0..2 {
            let mut missing = Missing::default();
            own.iter().for_each(|entry| missing.note_own(entry, true));
            missing.note(2, fetched.clone());
            let missing = missing.without_false_signatures(endpoint.clone()).await.unwrap();
            own.extend(missing.into_copies(|entry| is_proved(entry, &endpoint), NOW_S));
        }
        assert_eq!(own.len(), 1 + usize::from(is_taken));
        assert!(own[1..].iter().all(|copy| copy.restored_from == [2] && copy.evidence.fetch.is_some()));
    }
}

#[tokio::test]
async fn a_steward_is_named_only_with_their_signature_or_by_both_witnesses() {
    let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::guarded(11), 1).unwrap();
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    let (profile, steward) = (ada(&keys), keys.steward().unwrap());
    let stored = reaching(&confirmed(&profile, "ada"), Ending::Stored, None);
    let fetched = |name: Option<&str>, release| {
        let mut entry = reaching(&stored, Ending::Answered, name);
        let fetch = SignedTicket::new(&profile, stored.question.request.ticket());
        (entry.evidence.fetch, entry.evidence.release) = (Some(fetch.into()), release);
        entry
    };
    let by = |signer| Some(sign_release(&stored.question.release_name(), signer));
    let (signed, unsigned) = (fetched(Some("steward"), by(&steward)), fetched(Some("steward"), None));
    let lies = [
        fetched(Some("innocent"), None),
        fetched(Some("innocent"), by(&steward)),
        fetched(Some("steward"), by(&profile)),
        fetched(Some("steward"), Some(sign_release("another result", &steward))),
    ];
    let mut cases = vec![(vec![&signed], true), (vec![&unsigned, &unsigned], true)];
    let (silent, innocent) = (fetched(None, None), &lies[0]);
    cases.extend([(vec![innocent, &unsigned], false), (vec![&silent, &signed], true)]);
    for lie in &lies {
        cases.extend([(vec![lie], false), (vec![lie, &silent], false)]);
        cases.extend([(vec![lie, &signed], true), (vec![&signed, lie], true)]);
    }
    for (accounts, is_named) in cases {
        for mut own in [vec![], vec![stored.clone()]] {
            let before = own.len();
            for _ in 0..2 {
                let mut missing = Missing::default();
                own.iter().for_each(|entry| missing.note_own(entry, true));
                (1..).zip(&accounts).for_each(|(party, &entry)| _ = missing.note(party, entry.clone()));
                let missing = missing.without_false_signatures(endpoint.clone()).await.unwrap();
                own.extend(missing.into_copies(|entry| is_proved(entry, &endpoint), NOW_S));
            }
            let [Entry { evidence, question, .. }] = &own[before..] else { panic!("{own:?}") };
            assert_eq!(evidence.released_by.as_deref(), is_named.then_some("steward"));
            assert_eq!(evidence.proves_release(question, &endpoint, 0), evidence.release.is_some());
        }
    }
}

/// `entry`, with its researcher's signature on these times.
fn signed_for(profile: &Profile, times_s: [u64; PARTIES], mut entry: Entry) -> Entry {
    entry.evidence.proof = Some(Proof::new(profile, &entry.question, entry.output.as_ref(), times_s));
    entry
}

#[test]
fn one_witness_cannot_date_an_old_query_today() {
    // It has offered a false time too.
    [[NOW_S, 5, 5], [5, NOW_S, 5], [5, 5, NOW_S]].into_iter().for_each(assert_stays_old);
}

fn assert_stays_old(times_s: [u64; PARTIES]) {
    let keys = network();
    let profile = ada(&keys);
    let old = signed_for(&profile, times_s, confirmed(&profile, "ada"));
    let redated = Entry { time_s: NOW_S, ..old.clone() };
    let mut forged = redated.clone();
    forged.evidence.proof.as_mut().unwrap().times_s = [NOW_S; PARTIES];
    let stripped = Entry { evidence: Evidence::default(), ..redated.clone() };
    for lie in [redated, forged, stripped] {
        for accounts in [&[(1, old.clone()), (2, lie.clone())][..], &[(2, lie)]] {
            let copies = copies(&keys, &[], accounts);
            assert!(copies.len() == 1 || accounts.len() == 1, "the honest party's account is lost");
            assert!(copies.iter().all(|copy| copy.time_s <= 5 + MAX_CLOCK_ERROR_S));
        }
    }
}

#[test]
fn a_witness_and_a_researcher_cannot_make_today_s_query_an_old_one() {
    let keys = network();
    let profile = ada(&keys);
    let old = confirmed(&profile, "ada");
    let today = signed_for(&profile, [NOW_S, NOW_S, 5], Entry { time_s: NOW_S, ..old.clone() });
    // Once a query is charged, a party takes it again with any time.
    let again = Entry { time_s: NOW_S, ..old.clone() };
    assert_eq!(copies(&keys, &[], &[(1, again), (1, today), (2, old)])[0].time_s, NOW_S);
}

#[test]
fn a_refused_query_is_copied_from_one_party_only_as_the_researcher_signed_it() {
    let keys = network();
    let (profile, ending) = (ada(&keys), Some(Ending::NotAnswered("refused".into())));
    let refused = |profile: &Profile, name| {
        signed_for(
            profile,
            [5; PARTIES],
            Entry { output: None, ending: ending.clone(), ..confirmed(profile, name) },
        )
    };
    let honest = refused(&profile, "ada");
    assert_eq!(copies(&keys, &[], &[(1, honest.clone())])[0].ending, ending);

    let output = Some(Output { study: None, bits: 9 });
    for forged in
        [refused(&profile, "innocent"), refused(&ada(&network()), "ada"), Entry { output, ..honest.clone() }]
    {
        assert!(copies(&keys, &[], &[(1, forged)]).is_empty());
    }
    assert_eq!(
        copies(&keys, &[], &[(1, Entry { ending: Some(Ending::Answered), ..honest })])[0].ending,
        None
    );
}

#[tokio::test]
async fn a_coordinator_works_on_while_it_checks_proofs() {
    let (mut missing, (heartbeat, heard)) = (Missing::default(), std::sync::mpsc::channel());
    missing.note(1, confirmed(&ada(&network()), "ada"));
    let is_proved = move |_: &Entry| heard.recv_timeout(Duration::from_secs(30)).is_ok();
    let (copies, _) = join(missing.choose(is_proved, NOW_S), async { heartbeat.send(()) }).await;
    assert_eq!(copies.unwrap().len(), 1);
}

#[test]
fn an_earlier_release_s_query_is_copied_from_one_party_only_as_this_one_has_countersigned_it() {
    let keys = network();
    let ending = Some(Ending::NotAnswered("refused".into()));
    let ran = Entry { evidence: Evidence::default(), ending, ..confirmed(&ada(&keys), "ada") };
    for old in [Entry { output: None, ..ran.clone() }, ran] {
        let Entry { time_s, ending, question: Question { snapshot, .. }, .. } = old.clone();
        let summary = Summary { subject: subject_of(&old), snapshot, time_s, ending };
        let copies = |signer, account: &Entry| {
            let mut missing = Missing::default();
            missing
                .note_countersigned(0, &Countersigned::new(signer, &ada(&keys).key, vec![summary.clone()]));
            missing.note(2, account.clone());
            missing.into_copies(|_| false, NOW_S)
        };
        let own = trefoil_store::encode(&Entry { restored_from: vec![2, 0], ..old.clone() });
        assert_eq!(copies(0, &old).len(), 1, "it stays in one log alone");
        assert!(copies(2, &old).is_empty());
        let forgeries: [&dyn Fn(&mut Entry); _] = [
            &|_| (),
            &|entry| entry.question.researcher = "innocent".into(),
            &|entry| entry.question.snapshot.number = 7,
            &|entry| entry.output = Some(Output { study: Some("other".into()), bits: 9 }),
            &|entry| entry.time_s = NOW_S,
            &|entry| entry.ending = Some(Ending::Answered),
        ];
        for forge in forgeries {
            let mut forged = old.clone();
            forge(&mut forged);
            assert!(copies(0, &forged).iter().all(|copy| trefoil_store::encode(copy) == own));
        }
    }
}

fn summary_of(entry: &Entry) -> Summary {
    let Entry { time_s, ending, question: Question { snapshot, .. }, .. } = entry.clone();
    Summary { subject: subject_of(entry), snapshot, time_s, ending }
}

#[test]
fn a_party_s_own_word_corrects_a_lone_copy_and_takes_back_nothing_that_has_happened_since() {
    let profile = ada(&network());
    let proved = Entry { ending: Some(Ending::Answered), ..confirmed(&profile, "ada") };
    let answered = Entry { evidence: Evidence::default(), ..proved.clone() };
    // The witnesses and the ending of what party 0 copies, if it has once signed for this `ending`.
    let copy = |own: Option<Entry>, ending: Option<Ending>, accounts: &[&Entry]| {
        let (mut missing, summary) = (Missing::default(), Summary { ending, ..summary_of(&answered) });
        own.inspect(|own| missing.note_own(own, true));
        missing.note_countersigned(0, &Countersigned::new(0, &profile.key, vec![summary]));
        (1..).zip(accounts).for_each(|(party, &entry)| _ = missing.note(party, entry.clone()));
        let copy = missing.into_copies(|entry| entry.evidence.proof.is_some(), NOW_S).remove(0);
        (copy.restored_from, copy.ending)
    };
    let (lone, unended) =
        (Entry { restored_from: vec![2], ..answered.clone() }, Entry { ending: None, ..answered.clone() });
    assert_eq!(copy(Some(lone), None, &[&answered]), (vec![1, 0], None));
    assert_eq!(copy(None, Some(Ending::Stored), &[&answered]), (vec![1, 0], Some(Ending::Answered)));
    assert_eq!(copy(None, None, &[&proved]), (vec![1, 0], Some(Ending::Answered)));
    assert_eq!(copy(Some(unended), None, &[&answered; 2]), (vec![1, 2], Some(Ending::Answered)));

    let mut missing = Missing::default();
    missing.note_own(&answered, true);
    missing.note_countersigned(0, &Countersigned::new(0, &profile.key, vec![summary_of(&answered)]));
    assert!(missing.countersigned.is_empty(), "it holds on to what it does not need");
}

#[test]
fn a_party_countersigns_only_what_lacks_a_certificate_and_no_single_witness_has_told_it() {
    let keys = network();
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    let is_signed = |entry: &Entry, is_settled| {
        let mut countersigning = Countersigning::default();
        countersigning.note_entry(entry, is_settled, &endpoint);
        !countersigning.is_complete()
    };
    let (proved, uncertified) = (confirmed(&ada(&keys), "ada"), confirmed(&ada(&network()), "ada"));
    let unproved = Entry { evidence: Evidence::default(), ..proved.clone() };
    assert!(!is_signed(&voted_by(&keys, &[0, 1, 2], proved.clone()), true) && !is_signed(&unproved, false));
    let under_retired_keys = voted_by(&network(), &[0, 1, 2], proved.clone());
    assert!(is_signed(&Entry { restored_from: vec![2], ..under_retired_keys }, true));
    for entry in [proved, unproved, uncertified] {
        assert!(is_signed(&entry, true) && !is_signed(&Entry { restored_from: vec![2], ..entry }, true));
    }
}

#[test]
fn only_what_this_coordinator_has_itself_seen_fail_or_still_runs_is_not_added_to() {
    let asked = confirmed(&ada(&network()), "ada");
    let [stored, answered] = [Ending::Stored, Ending::Answered].map(|it| reaching(&asked, it, None));
    let copied = Entry { restored_from: vec![1, 2], ..asked.clone() };
    for (own, is_wanted) in [(asked, false), (copied, true), (stored, true)] {
        let mut missing = Missing::default();
        missing.note_own(&own, false);
        [1, 2].into_iter().for_each(|party| _ = missing.note(party, answered.clone()));
        assert_eq!(missing.into_copies(|_| true, NOW_S).len(), usize::from(is_wanted));
    }
}

#[test]
fn one_party_s_word_on_a_release_does_not_pass_with_a_result_that_the_other_has_not_seen() {
    let keys = network();
    let asked = confirmed(&ada(&keys), "ada");
    let [abandoned, released] =
        [Ending::Abandoned, Ending::Stored].map(|it| reaching(&asked, it, Some("sam")));
    let own = [reaching(&asked, Ending::Abandoned, None)];
    let copy = copies(&keys, &own, &[(1, released), (2, abandoned)]).remove(0);
    assert!(!copy.ending.as_ref().is_some_and(Ending::has_result));
}

#[test]
fn a_fetch_is_copied_once_with_its_request_and_only_beside_a_proof() {
    let keys = network();
    let profile = ada(&keys);
    let stored = reaching(&confirmed(&profile, "ada"), Ending::Stored, None);
    let [mut fetched, answered] = [(); 2].map(|()| reaching(&stored, Ending::Answered, None));
    let ticket = stored.question.request.ticket();
    fetched.evidence.fetch = Some(SignedTicket::new(&profile, ticket).into());
    let [own, released] = [None, Some("sam")].map(|steward| reaching(&stored, Ending::Stored, steward));
    let copy = copies(&keys, &[own], &[(1, released), (2, fetched.clone())]).remove(0);
    assert!(copy.ending == Some(Ending::Answered) && copy.evidence.fetch.is_some());

    let lie = [(2, reaching(&fetched, Ending::Answered, Some("sam")))];
    let signed = copies(&keys, &[answered], &lie);
    assert!(signed[0].evidence.released_by.is_none() && copies(&keys, &signed, &lie).is_empty());
    fetched.evidence.proof = None;
    assert!(copies(&keys, &[stored], &[(2, fetched)]).is_empty());
}

#[test]
fn a_query_is_hearsay_only_if_no_witness_has_it_at_first_hand_or_from_this_party() {
    let entry = confirmed(&ada(&network()), "ada");
    let is_hearsay = |sources: &[&[Party]]| {
        let mut missing = Missing::default();
        for (party, from) in (1..).zip(sources) {
            missing.note(party, Entry { restored_from: from.to_vec(), ..entry.clone() });
        }
        !missing.hearsay(0).is_empty()
    };
    assert!(is_hearsay(&[&[2]]) && !is_hearsay(&[&[0]]) && !is_hearsay(&[&[2], &[]]));
}

#[test]
fn a_witness_with_a_proof_takes_back_neither_the_time_nor_the_ending_that_this_party_has_signed() {
    let profile = ada(&network());
    let account = Entry { time_s: 0, ..confirmed(&profile, "ada") };
    let summary = Summary { time_s: 5, ending: Some(Ending::Answered), ..summary_of(&account) };
    let mut missing = Missing::default();
    missing.note_countersigned(0, &Countersigned::new(0, &profile.key, vec![summary]));
    missing.note(1, account);
    let copy = missing.into_copies(|_| true, NOW_S).remove(0);
    assert_eq!((copy.time_s, copy.ending), (5, Some(Ending::Answered)));
}

#[tokio::test]
async fn a_query_with_a_proof_is_countersigned_briefly_once_it_has_ended_and_on_no_one_party_s_word() {
    let (keys, folder) = (network(), tempfile::tempdir().unwrap());
    let endpoint = keys.coordinator(0, 0, folder.path()).unwrap().endpoint().unwrap();
    let (audit, profile, mut countersigning) =
        (open_audit(&folder).await, ada(&keys), Countersigning::default());
    let ended = || reaching(&confirmed(&ada(&keys), "ada"), Ending::NotAnswered("x".repeat(500)), None);
    let (mut signed, mut subjects) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let mut lone = Entry { restored_from: vec![2], ..ended() };
        lone.question.request.sql = "x".repeat(1 << 20);
        let refused = Entry { output: None, ..ended() };
        let (running, ended) = (confirmed(&ada(&keys), "ada"), ended());
        for entry in [&lone, &refused, &running, &ended] {
            countersigning.note_entry(entry, false, &endpoint);
        }
        subjects.extend(BTreeSet::from([&ended, &refused].map(subject_of)));
        tokio::select! {
            done = countersigning.complete(&audit, 0, &profile.key, Vec::new()) => done.unwrap(),
            never = audit.keep_writing() => match never {},
        }
    }
    for bytes in audit.page(0).await.unwrap().records {
        let Event::Countersigned(it) = decode::<Record>(&bytes).unwrap().event else { unreachable!() };
        signed.extend(it.summaries.iter().map(|summary| summary.subject));
        assert!(bytes.len() < 500);
    }
    assert_eq!(signed, subjects);
}

#[test]
fn the_latest_charges_are_copied_first() {
    let keys = network();
    let entry = |time_s| Entry { time_s, ..confirmed(&ada(&keys), "ada") };
    let entries = [entry(2), Entry { output: None, ..entry(4) }, entry(1), entry(3)];
    let accounts = Vec::from_iter(entries.into_iter().flat_map(|entry| [(1, entry.clone()), (2, entry)]));
    assert_eq!(Vec::from_iter(copies(&keys, &[], &accounts).iter().map(|copy| copy.time_s)), [3, 2, 1, 4]);
}

#[test]
fn a_key_that_is_revoked_proves_nothing() {
    let keys = network();
    let endpoint = keys.coordinator(0, 0, std::path::Path::new("")).unwrap().endpoint().unwrap();
    let entry = confirmed(&ada(&keys), "ada");
    assert!(is_proved(&entry, &endpoint));
    endpoint.revocations().learn(vec![trefoil_wire::Revocation::new(keys.authority(0), entry.question.key)]);
    assert!(!is_proved(&entry, &endpoint));
}

#[test]
fn a_proof_takes_two_parties_certificates_for_this_very_key() {
    let keys = network();
    let is_copied = |profile: &Profile| !copies(&keys, &[], &[(2, confirmed(profile, "ada"))]).is_empty();
    let (real, mut made_up) = (ada(&keys), ada(&keys));
    assert!(is_copied(&made_up));
    made_up.certificates[0] = real.certificates[0].clone();
    assert!(is_copied(&made_up));
    made_up.certificates[1] = real.certificates[1].clone();
    assert!(!is_copied(&made_up), "party 2 has made up a key for a real researcher");

    let mut padded = real;
    padded.certificates[2].push_str(&"\n".repeat(1 << 20));
    assert!(!is_copied(&padded));
}

#[test]
fn what_no_signature_covers_is_bounded_or_left_out_of_a_copy() {
    let keys = network();
    let honest = confirmed(&ada(&keys), "ada");
    let mut account =
        Entry { time_s: u64::MAX, ending: Some(Ending::NotAnswered("x".repeat(9999))), ..honest.clone() };
    account.evidence.released_by = Some("no\nname".into());
    let copy = copies(&keys, &[], &[(2, account)]).remove(0);
    assert_eq!((copy.time_s, &copy.evidence.released_by), (5 + MAX_CLOCK_ERROR_S, &None));
    assert!(matches!(copy.ending, Some(Ending::NotAnswered(reason)) if reason.len() < 1000));

    let mut unsigned = honest.clone();
    unsigned.question.signature = confirmed(&ada(&keys), "ada").question.signature;
    assert!(copies(&keys, &[], &[(2, unsigned)]).is_empty());

    let [false_proof, no_proof] = [confirmed(&ada(&keys), "ada").evidence, Evidence::default()]
        .map(|evidence| Entry { evidence, ..honest.clone() });
    assert_eq!(copies(&keys, &[], &[(1, false_proof), (2, no_proof)])[0].evidence.proof, None);
}

#[test]
fn neither_an_offer_that_ran_later_nor_a_query_that_has_not_ended_is_copied_beside_it() {
    let keys = network();
    let ran = confirmed(&ada(&keys), "ada");
    let offered = Entry { output: None, evidence: Evidence::default(), ..ran.clone() };
    let accounts = [(1, offered.clone()), (2, offered), (1, ran.clone()), (2, ran.clone())];
    assert_eq!(copies(&keys, &[], &accounts).len(), 1);
    assert!(copies(&keys, &[ran], &accounts).is_empty());
}

async fn open_audit(folder: &tempfile::TempDir) -> std::sync::Arc<Audit> {
    let [catalog, store] = ["catalog", "store"].map(|name| folder.path().join(name).display().to_string());
    let catalog = trefoil_store::catalog::open(&catalog).await.unwrap();
    let term = trefoil_store::catalog::Term::win(catalog, "a", Duration::from_secs(1)).await;
    Audit::open(term.into(), &store, Default::default()).await.unwrap()
}

#[tokio::test]
async fn what_a_party_countersigns_is_bounded_though_an_earlier_release_s_record_is_not() {
    let (keys, folder) = (network(), tempfile::tempdir().unwrap());
    let endpoint = keys.coordinator(0, 0, folder.path()).unwrap().endpoint().unwrap();
    let (audit, profile, mut countersigning) =
        (open_audit(&folder).await, ada(&keys), Countersigning::default());
    let ending = Some(Ending::NotAnswered("x".repeat(MAX_OTHER_BYTES)));
    let entry = Entry { evidence: Evidence::default(), ending, ..confirmed(&profile, "ada") };
    countersigning.note_entry(&entry, true, &endpoint);
    tokio::select! {
        done = countersigning.complete(&audit, 0, &profile.key, Vec::new()) => done.unwrap(),
        never = audit.keep_writing() => match never {},
    }
    assert!(audit.page(0).await.unwrap().records[0].len() <= MAX_OTHER_BYTES);
}

#[tokio::test]
async fn a_pass_is_incomplete_if_a_party_has_too_many_signatures_that_are_new() {
    let (keys, folder) = (network(), tempfile::tempdir().unwrap());
    let audit = open_audit(&folder).await;
    let cheat = keys.coordinator(1, 0, folder.path()).unwrap().endpoint().unwrap();
    let summary = summary_of(&confirmed(&ada(&keys), "ada"));
    for (summaries, is_too_much) in [(vec![summary], true), (vec![], false)] {
        let long = decode(&trefoil_store::encode(&(1_usize, summaries, 0_u8, vec![0_u8; 11 << 10]))).unwrap();
        let record =
            Record { previous: Position::default(), time_s: now_s(), event: Event::Countersigned(long) };
        let page = Page { newest: 400, records: vec![trefoil_store::encode(&record); 64], incomplete: None };
        let serve = move |_, channel| {
            let page = page.clone();
            trefoil_wire::rpc::serve(channel, move |_: u64| {
                std::future::ready(Ok::<_, Failure>(page.clone()))
            })
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = keys.coordinator(0, 0, folder.path()).unwrap();
        config.network.parties[1].coordinators = vec![listener.local_addr().unwrap().to_string()];
        let (endpoint, key) = (config.endpoint().unwrap(), PrivateKey::generate());
        let mut comparison = Comparison { timeout: MAX_TIMEOUT, ..Comparison::new(&audit) };
        // Party 2 is down, and comes second.
        let failure = tokio::select! {
            () = cheat.listen(listener, serve) => unreachable!(),
            ended = restore(&audit, &endpoint, &key, &mut comparison, || true) => ended.unwrap_err().to_string(),
        };
        assert_eq!(failure.contains("more than one pass"), is_too_much, "{failure}");
    }
}

#[tokio::test]
async fn a_pass_is_incomplete_while_a_party_has_unwritten_records_or_the_revocations_are_unknown() {
    let (keys, folder) = (network(), tempfile::tempdir().unwrap());
    let audit = open_audit(&folder).await;
    let cases =
        [(Some(Incomplete::Unwritten), true, "cannot write"), (None, false, "revoked"), (None, true, "Ok")];
    for (incomplete, knows_revocations, words) in cases {
        let (mut config, mut peers) =
            (keys.coordinator(0, 0, folder.path()).unwrap(), tokio::task::JoinSet::new());
        for party in [1, 2] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            config.network.parties[party].coordinators = vec![listener.local_addr().unwrap().to_string()];
            let peer = keys.coordinator(party, 0, folder.path()).unwrap().endpoint().unwrap();
            let page = move |_: u64| {
                std::future::ready(Ok::<_, Failure>(Page { newest: 0, records: vec![], incomplete }))
            };
            peers.spawn(async move {
                peer.listen(listener, move |_, channel| trefoil_wire::rpc::serve(channel, page)).await
            });
        }
        let (endpoint, key) = (config.endpoint().unwrap(), PrivateKey::generate());
        crate::testing::eventually(async || {
            let ended =
                restore(&audit, &endpoint, &key, &mut Comparison::new(&audit), || knows_revocations).await;
            assert!(words == "Ok" || audit.is_restoring(), "the log is called whole");
            format!("{ended:?}").contains(words)
        })
        .await;
    }
    assert!(!audit.is_restoring());
}

#[tokio::test]
async fn a_takeover_goes_on_from_the_mark_unless_its_log_its_keys_or_its_month_has_changed() {
    let (keys, folder) = (network(), tempfile::tempdir().unwrap());
    let (audit, endpoint) =
        (open_audit(&folder).await, keys.coordinator(0, 0, folder.path()).unwrap().endpoint().unwrap());
    let test = async {
        audit.end_detached(Digest::default(), Ending::Stored).await.unwrap();
        let (now_s, head) = (now_s(), audit.state.lock().head);
        let begins_at =
            async |losses| Comparison::resume(&audit, &endpoint, losses, DAY_S).await.unwrap().compared_s;
        assert_eq!(begins_at(0).await, 0);
        Comparison { compared_s: now_s, ..Comparison::new(&audit) }
            .leave_mark(&audit, &endpoint)
            .await
            .unwrap();
        assert_eq!(begins_at(0).await, now_s - DAY_S);

        let sound = || Mark { compared_s: now_s, head, whole_s: now_s, keys: keys_of(&endpoint) };
        for void in [
            Mark { head: Position { digest: Digest::default(), ..head }, ..sound() },
            Mark { head: Position { number: 2, ..head }, ..sound() },
            Mark { keys: Digest::default(), ..sound() },
            Mark { whole_s: now_s - WHOLE_PERIOD_S, ..sound() },
            Mark { compared_s: now_s + DAY_S, ..sound() },
        ] {
            audit.pages.note_compared(Some(&encode(&void))).await.unwrap();
            assert_eq!(begins_at(0).await, 0);
        }

        // A loss voids it for the next coordinator too.
        audit.pages.note_compared(Some(&encode(&sound()))).await.unwrap();
        audit.state.lock().losses += 1;
        assert_eq!([begins_at(0).await, begins_at(1).await], [0, 0]);
    };
    tokio::select! {
        () = test => {}
        never = audit.keep_writing() => match never {},
    }
}
