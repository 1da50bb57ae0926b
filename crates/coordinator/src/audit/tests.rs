use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use tempfile::TempDir;
use trefoil_node::dev::DevNetwork;
use trefoil_protocol::audit::Evidence;
use trefoil_protocol::query::{Reading, Request};
use trefoil_store::catalog::{BYTES_PER_WRITE, Catalog, Cell};
use trefoil_store::{Mirrored, Versioned};
use trefoil_wire::{Policy, Profile, Role};

use super::*;

const BUDGET: Option<u64> = Some(10);

fn ada() -> Profile {
    let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::Open, 1).unwrap();
    keys.profile(Role::Researcher("ada".into())).unwrap()
}

fn question(profile: &Profile, nonce: u8) -> Question {
    let request =
        Request { nonce: Digest([nonce; 32]), sql: "SELECT 1".into(), reading: Reading::Retained(0) };
    let (key, signature, snapshot) = (profile.key.public(), request.sign(&profile.key), Position::default());
    Question { researcher: "ada".into(), key, request, signature, snapshot }
}

fn long_question(profile: &Profile, nonce: u8) -> Question {
    let short = question(profile, nonce);
    let request = Request { sql: "x".repeat(MAX_SQL_BYTES), ..short.request.clone() };
    Question { signature: request.sign(&profile.key), request, ..short }
}

/// They are checked before they come here.
fn votes() -> SignedVotes {
    SignedVotes(vec![trefoil_records::SignedVote::new(trefoil_records::RecordId([0; 32]), 0, &ada().key)])
}

fn bits(bits: u64) -> Output {
    Output { study: None, bits }
}

/// Nothing is written but by [`write`].
async fn open(catalog: &TempDir, store: &TempDir) -> Arc<Audit> {
    let catalog = trefoil_store::catalog::open(catalog.path().to_str().unwrap()).await.unwrap();
    let term = Term::win(catalog, "a", Duration::from_secs(1)).await;
    Audit::open(term.into(), store.path().to_str().unwrap(), Quota::default()).await.unwrap()
}

fn folders<const N: usize>() -> [TempDir; N] {
    std::array::from_fn(|_| TempDir::new().unwrap())
}

async fn write(audit: &Audit) {
    tokio::select! {
        () = audit.flush() => {}
        never = audit.keep_writing() => match never {},
    }
}

async fn entries(audit: &Audit) -> Vec<Entry> {
    let mut entries = Vec::new();
    read_since(0, usize::MAX, |page| audit.page(page), |_, entry| entries.push(entry)).await.unwrap();
    entries
}

#[tokio::test]
async fn nothing_leaves_before_its_record_is_durable_and_no_record_says_so_too_soon() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let trail = audit.admit(question(&ada, 0)).unwrap();
    let proof = Proof::new(&ada, trail.question(), Some(&bits(1)), [now_s(); 3]);
    trail.charge(bits(1), Some((proof.clone(), SignedVotes::default())), None).unwrap();
    for ending in [None, Some(Ending::Answered)] {
        assert!(trail.clear_for_answer().now_or_never().is_none());
        write(&audit).await;
        let entry = entries(&audit).await.remove(0);
        assert_eq!((entry.ending, entry.evidence.proof), (ending, Some(proof.clone())));
    }
    trail.clear_for_answer().await.unwrap();
    assert!(audit.end_detached(Digest::default(), Ending::Answered).now_or_never().is_none());
}

#[tokio::test]
async fn an_auditor_is_shown_no_end_of_the_log_that_lacks_a_query_on_its_way_to_the_disk() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let _trail = audit.admit(question(&ada, 0)).unwrap();
    assert_eq!(audit.complete_page(0).await.unwrap().incomplete, Some(Incomplete::Unwritten));
    let (page, ()) = tokio::join!(audit.complete_page(0), write(&audit));
    assert_eq!(page.unwrap().records.len(), 1);

    // While the store takes no writes, what the catalog has can still be read.
    let _trail = audit.admit(question(&ada, 1)).unwrap();
    audit.pages.append(&audit.next_group()).await.unwrap();
    assert_eq!(audit.complete_page(0).await.unwrap().records.len(), 2);

    // So it can when the records on their way begin another page.
    let _trails = Vec::from_iter((2..70).map(|nonce| audit.admit(question(&ada, nonce)).unwrap()));
    audit.pages.append(&audit.next_group()).await.unwrap();
    let Page { records, incomplete, .. } = audit.complete_page(0).await.unwrap();
    assert_eq!((records.len() as u64, incomplete), (PAGE_RECORDS - 1, Some(Incomplete::Unwritten)));
}

#[tokio::test]
async fn an_earlier_page_waits_for_no_record() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    (0..PAGE_RECORDS as u8).for_each(|nonce| drop(audit.admit(question(&ada, nonce)).unwrap()));
    write(&audit).await;
    let _trail = audit.admit(question(&ada, 99)).unwrap();
    audit.complete_page(0).await.unwrap();
}

#[tokio::test]
async fn a_log_is_not_called_whole_while_a_comparison_is_due_at_either_end_of_the_reading() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    for (nonce, [before, after]) in (0..).zip([[None, Some(0)], [Some(0), None]]) {
        audit.state.lock().restored_losses = before;
        let _trail = audit.admit(question(&ada, nonce)).unwrap();
        let mut page = std::pin::pin!(audit.complete_page(0));
        assert!(page.as_mut().now_or_never().is_none());
        audit.state.lock().restored_losses = after;
        write(&audit).await;
        assert_eq!(page.await.unwrap().incomplete, Some(Incomplete::Restoring));
    }
}

#[tokio::test]
async fn each_loss_of_a_page_calls_for_one_comparison() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    assert!(!audit.page(0).await.unwrap().is_lost(0));
    (0..PAGE_RECORDS as u8).for_each(|nonce| drop(audit.admit(question(&ada, nonce)).unwrap()));
    write(&audit).await;
    audit.pages.archive_before(1).await.unwrap();
    let [archive, away] = ["audit", "away"].map(|it| store.path().join(it));
    for losses in [1, 2] {
        std::fs::rename(&archive, &away).unwrap();
        for _ in 0..2 {
            assert!(audit.page(0).await.unwrap().is_lost(0));
        }
        assert_eq!(audit.state.lock().losses, losses);
        assert!(audit.found_loss.notified().now_or_never().is_some());
        std::fs::rename(&away, &archive).unwrap();
        assert!(!audit.page(0).await.unwrap().is_lost(0));
    }
}

#[test]
fn yesterday_s_charge_does_not_pay_for_today() {
    let (mut usage, question) = (Usage::default(), question(&ada(), 0));
    usage.add(1, &question, DAY_S);
    usage.set_output(1, &bits(1));
    for (now_s, is_paid) in [(DAY_S, true), (2 * DAY_S, false)] {
        usage.check_asking(&question, None, now_s).unwrap();
        assert_eq!(usage.has_charged(question.identity(), 1), is_paid);
    }
}

#[tokio::test]
async fn neither_old_nor_refused_nor_made_up_queries_take_the_room_of_a_charge() {
    let ada = ada();
    let copy = |question, time_s, output| Entry {
        question,
        time_s,
        output,
        ending: None,
        restored_from: vec![0],
        evidence: Evidence::default(),
    };
    for (time_s, output) in [(now_s() - 9 * DAY_S, Some(bits(1))), (now_s(), None), (now_s(), Some(bits(1)))]
    {
        let [catalog, store] = folders();
        let audit = open(&catalog, &store).await;
        let others = (0..40).map(|nonce| copy(long_question(&ada, nonce), time_s, output.clone()));
        let mut charge = copy(question(&ada, 40), now_s(), Some(bits(10)));
        charge.evidence.votes = votes();
        let all = others.chain([charge]).collect();
        tokio::select! {
            has_room = audit.add_restored(all) => assert!(!has_room),
            never = audit.keep_writing() => match never {},
        }
        assert!(entries(&audit).await.iter().any(|entry| entry.output == Some(bits(10))));
    }
}

#[tokio::test]
async fn a_query_is_countersigned_once_unless_it_has_a_certificate_under_the_present_keys() {
    let keys = DevNetwork::generate("CREATE TABLE t (a INT)".into(), 1, Policy::Open, 1).unwrap();
    let ([catalog, store], ada) = (folders(), keys.profile(Role::Researcher("ada".into())).unwrap());
    let earlier = open(&catalog, &store).await;
    let retired = DevNetwork::generate(String::new(), 1, Policy::Open, 1).unwrap();
    for (nonce, voters) in [(0, None), (1, Some(&keys)), (2, Some(&retired))] {
        let trail = earlier.admit(question(&ada, nonce)).unwrap();
        let proof = Proof::new(&ada, trail.question(), Some(&bits(1)), [now_s(); 3]);
        let id = trefoil_protocol::audit::charge_id(trail.question(), &bits(1), proof.times_s);
        trail.charge(bits(1), voters.map(|keys| (proof, crate::testing::votes_for(keys, id))), None).unwrap();
    }
    write(&earlier).await;

    let (audit, config) = (open(&catalog, &store).await, keys.coordinator(0, 0, store.path()).unwrap());
    let (trefoil_node::Duty::Coordinator(own), endpoint) = (&config.duty, config.endpoint().unwrap()) else {
        unreachable!()
    };
    let sizes = async || {
        let size = |bytes: &Vec<u8>| match decode::<Record>(bytes)?.event {
            Event::Countersigned(it) => Some(it.summaries.len()),
            _ => None,
        };
        Vec::from_iter(audit.page(0).await.unwrap().records.iter().filter_map(size))
    };
    let ask_later = async {
        crate::testing::eventually(async || sizes().await.len() == 1).await;
        drop(audit.admit(question(&ada, 3)).unwrap());
        crate::testing::eventually(async || sizes().await.len() > 1).await;
    };
    tokio::select! {
        () = ask_later => assert_eq!(sizes().await, [2, 1]),
        never = audit.keep_writing() => match never {},
        never = keep_restoring(&audit, &endpoint, &own.signing_key, 7, || true) => match never {},
    }
}

/// Counts the writes of records.
struct Counting(Arc<dyn Catalog>, AtomicUsize);

#[async_trait::async_trait]
impl Catalog for Counting {
    async fn list(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        self.0.list(prefix).await
    }

    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, StoreError> {
        self.0.get(key).await
    }

    async fn swap(&self, expected: &[Cell<'_>], writes: &[Cell<'_>]) -> Result<bool, StoreError> {
        let bytes: usize = writes.iter().map(|(_, value)| value.map_or(0, <[u8]>::len)).sum();
        assert!(writes.len() <= 128 && bytes < 3 << 19, "etcd would refuse it");
        let is_record = |(key, _): &Cell| key.starts_with("audit/") || key.starts_with("numbers/");
        self.1.fetch_add(writes.iter().any(is_record).into(), Ordering::Relaxed);
        self.0.swap(expected, writes).await
    }
}

#[tokio::test]
async fn a_start_on_an_empty_catalog_brings_the_records_back_in_few_writes() {
    let ([first, second, third, store], ada) = (folders(), ada());
    let start = async |folder: &TempDir| {
        let catalog = trefoil_store::catalog::open(folder.path().to_str().unwrap()).await.unwrap();
        let (catalog, store) = (Arc::new(Counting(catalog, 0.into())), store.path().to_str().unwrap());
        let term = Arc::new(Term::win(catalog.clone(), "a", Duration::from_secs(1)).await);
        let audit = Audit::open(term.clone(), store, Quota::default()).await.unwrap();
        let numbers = Mirrored::<Versioned<u8>>::open(term, store, "numbers/").await.unwrap();
        (audit, numbers, catalog)
    };
    let (audit, numbers, _) = start(&first).await;
    for number in 0..55 {
        drop(audit.admit(question(&ada, number)).unwrap());
        numbers.put(&number.to_string(), Versioned::after(None, number)).await.unwrap();
    }
    write(&audit).await;
    let (restarted, _, catalog) = start(&second).await;
    assert_eq!(catalog.1.load(Ordering::Relaxed), 2 + 1);
    assert_eq!(restarted.page(0).await.unwrap().records, audit.page(0).await.unwrap().records);
    assert_eq!(catalog.list("numbers/").await.unwrap().len(), 55);

    // But in no write that is too large.
    for number in 55..200 {
        numbers.put(&number.to_string(), Versioned::after(None, number)).await.unwrap();
    }
    for nonce in 55..58 {
        drop(audit.admit(long_question(&ada, nonce)).unwrap());
    }
    write(&audit).await;
    let (restarted, _, catalog) = start(&third).await;
    assert_eq!(restarted.state.lock().head, audit.state.lock().head);
    assert!(catalog.1.load(Ordering::Relaxed) > 2 + 1);
}

/// Restores made-up queries of some time, and then a true one. The researcher signs them, and a corrupt party serves
/// them to one that has lost its log. Returns whether all had room.
async fn restore_after_made_up_queries(audit: &Audit, ada: &Profile, time_s: u64) -> bool {
    let copy = |nonce, time_s, output: Output, witness| {
        let question = question(ada, nonce);
        let proof = Some(Proof::new(ada, &question, Some(&output), [time_s; 3]));
        let evidence = Evidence { proof, ..Evidence::default() };
        Entry { question, time_s, output: Some(output), ending: None, restored_from: vec![witness], evidence }
    };
    // Long names stand for the ten thousand short queries that it would take.
    let made_up =
        (0..70).map(|nonce| copy(nonce, time_s, Output { study: Some("x".repeat(1 << 19)), bits: 1 }, 0));
    let entries = made_up.chain([copy(70, now_s(), bits(10), 2)]).collect();
    tokio::select! {
        has_room = audit.add_restored(entries) => has_room,
        never = audit.keep_writing() => match never {},
    }
}

#[tokio::test]
async fn made_up_queries_that_take_all_the_room_give_no_budget_back() {
    let ada = ada();
    for time_s in [now_s(), now_s() - 9 * DAY_S] {
        let [catalog, store] = folders();
        let audit = open(&catalog, &store).await;
        assert!(!restore_after_made_up_queries(&audit, &ada, time_s).await);
        let charged = audit.admit(question(&ada, 71)).and_then(|trail| trail.charge(bits(10), None, BUDGET));
        assert!(matches!(charged, Err(Failure::Refused(_))), "{charged:?}");
    }
}

#[tokio::test]
async fn made_up_queries_keep_no_true_one_from_being_copied() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    restore_after_made_up_queries(&audit, &ada, now_s()).await;
    let is_copied = entries(&audit).await.iter().any(|entry| entry.output == Some(bits(10)));
    assert!(is_copied, "the true query is not copied");
}

#[tokio::test]
async fn all_that_a_researcher_can_ask_in_a_day_finds_room_whatever_else_is_copied() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    audit.state.lock().usage.entry("ada".into()).or_default().add_lone_copy(1, 1 << 30, now_s());
    let certified = |nonce| Entry {
        question: long_question(&ada, nonce),
        time_s: now_s(),
        output: Some(bits(1)),
        ending: None,
        restored_from: vec![1],
        evidence: Evidence { votes: votes(), ..Evidence::default() },
    };
    tokio::select! {
        has_room = audit.add_restored((0..34).map(certified).collect()) => assert!(has_room),
        never = audit.keep_writing() => match never {},
    }
    assert_eq!(entries(&audit).await.iter().filter(|entry| !entry.evidence.votes.is_empty()).count(), 34);
}

#[tokio::test]
async fn a_query_that_is_charged_has_one_proof_on_record() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let trail = audit.admit(question(&ada, 0)).unwrap();
    let [asked, charged] =
        [None, Some(&bits(1))].map(|output| Proof::new(&ada, trail.question(), output, [5; 3]));
    trail.note_proof(Some(asked));
    trail.charge(bits(1), Some((charged.clone(), SignedVotes::default())), None).unwrap();
    drop(trail);
    write(&audit).await;
    let records = audit.page(0).await.unwrap().records;
    let proofs = records.iter().filter_map(|bytes| match trefoil_store::decode::<Record>(bytes)?.event {
        Event::Confirmed { proof, .. } => Some(*proof),
        _ => None,
    });
    assert_eq!(Vec::from_iter(proofs), [charged]);
}

#[tokio::test]
async fn a_party_offers_no_more_than_the_rest_of_a_budget() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let [first, again, second] = [0, 0, 1].map(|nonce| audit.admit(question(&ada, nonce)).unwrap());
    let offer = |trail: &Trail, count| trail.set_aside(&bits(count).into(), BUDGET).unwrap();
    let offered = offer(&first, 6).unwrap();
    assert!(offer(&second, 6).is_none(), "it offers more than it can charge");
    assert!(offer(&again, 6).is_some());
    drop(offered);
    let _offered = offer(&second, 6).unwrap();
    second.charge(bits(6), None, BUDGET).unwrap();
    assert!(offer(&first, BUDGET.unwrap() - 6).is_some(), "a charged offer counts twice");
}

/// See journal/bugs/U31.
#[tokio::test]
#[should_panic(expected = "its bits are gone")]
async fn known_issue_a_new_coordinator_forgets_an_offer() {
    let ([catalog, store], ada) = (folders(), ada());
    let earlier = open(&catalog, &store).await;
    let offered = earlier.admit(question(&ada, 0)).unwrap().set_aside(&bits(6).into(), BUDGET).unwrap();
    assert!(offered.is_some());
    drop((offered, earlier));
    let audit = open(&catalog, &store).await;
    let charge = |nonce| audit.admit(question(&ada, nonce)).unwrap().charge(bits(6), None, BUDGET);
    _ = charge(1);
    charge(0).expect("its bits are gone");
}

#[tokio::test]
async fn freed_bits_go_to_the_earliest_query_that_still_waits() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let mut line =
        Vec::from_iter((0..4).map(|nonce| (audit.admit(question(&ada, nonce)).unwrap(), Arc::new(bits(6)))));
    let offer = |(trail, wanted): &(Trail, Arc<Output>)| trail.set_aside(wanted, BUDGET).unwrap();
    let offered = offer(&line[0]).unwrap();
    assert!(line[1..].iter().all(|it| offer(it).is_none()));
    drop((offered, line.remove(0)));
    while !line.is_empty() {
        assert!(line[1..].iter().all(|it| offer(it).is_none()), "a later query has passed");
        assert!(offer(&line.remove(0)).is_some());
    }
}

#[tokio::test]
async fn two_offers_cannot_both_be_charged_to_the_rest_of_a_budget() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let trails = [0, 1].map(|nonce| audit.admit(question(&ada, nonce)).unwrap());
    assert!(trails.iter().all(|trail| trail.set_aside(&bits(6).into(), BUDGET).is_ok()));
    assert_eq!(trails.map(|trail| trail.charge(bits(6), None, BUDGET).is_ok()), [true, false]);
}

#[tokio::test]
async fn a_request_that_was_charged_runs_again_for_nothing_only_on_the_same_terms() {
    let ([catalog, store], ada) = (folders(), ada());
    let (audit, first) = (open(&catalog, &store).await, question(&ada, 0));
    let charge = |question: &Question, output| audit.admit(question.clone())?.charge(output, None, BUDGET);
    charge(&first, bits(6)).unwrap();
    charge(&first, bits(6)).unwrap();
    let later = Question { snapshot: Position { number: 1, ..first.snapshot }, ..first.clone() };
    assert!(charge(&later, bits(1)).is_err());
    assert!(charge(&first, Output { study: Some("other".into()), bits: 1 }).is_err());
    assert!(charge(&first, bits(11)).is_err());
    assert!((0..100).any(|_| audit.admit(first.clone()).is_err()), "it is compiled without end");

    let uncharged = question(&ada, 1);
    audit.admit(uncharged.clone()).unwrap();
    write(&audit).await;
    let successor = open(&catalog, &store).await;
    assert_eq!([&first, &later, &uncharged].map(|it| successor.has_inherited(it)), [true, false, false]);
}

#[test]
fn what_was_asked_while_the_clock_was_ahead_counts_for_one_day() {
    let (mut usage, ada) = (Usage::default(), ada());
    usage.add(1, &question(&ada, 0), 100 * DAY_S);
    assert!(usage.check_asking(&question(&ada, 1), Some(1), DAY_S).is_err());
    assert!(usage.check_asking(&question(&ada, 1), Some(1), 2 * DAY_S).is_ok());
}

#[test]
fn a_clock_that_was_wrong_for_one_query_gives_no_quota_or_budget_back() {
    let (ada, now_s) = (ada(), 9 * DAY_S);
    for wrong_s in [now_s + 2 * DAY_S, now_s - 2 * DAY_S] {
        let (mut usage, next) = (Usage::default(), question(&ada, 1));
        usage.add(1, &question(&ada, 0), now_s);
        usage.set_output(1, &bits(10));
        _ = usage.check_asking(&next, Some(1), wrong_s);
        assert!(usage.check_asking(&next, Some(1), now_s + 1).is_err());
        assert!(usage.check_output(&next, &bits(1), BUDGET).is_err());
        usage.check_asking(&next, Some(1), now_s + DAY_S).unwrap();
        usage.check_output(&next, &bits(1), BUDGET).unwrap();
    }
}

#[tokio::test]
async fn nor_does_one_that_was_ahead_at_the_start() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    audit.admit(question(&ada, 0)).unwrap().charge(bits(10), None, BUDGET).unwrap();
    write(&audit).await;
    // As such a start leaves it.
    audit.state.lock().usage.clear();
    audit.state.lock().counted_s += 2 * DAY_S;
    tokio::select! {
        () = crate::testing::eventually(async || audit.has_charged(&question(&ada, 0))) => {}
        never = audit.keep_counting() => match never {},
    }
    assert!(audit.admit(question(&ada, 1)).unwrap().set_aside(&bits(1).into(), BUDGET).is_err());
}

#[tokio::test]
async fn one_party_s_copy_is_charged_only_with_the_researcher_s_proof() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let trail = audit.admit(question(&ada, 0)).unwrap();
    for (nonce, is_proved) in [(1, false), (2, true)] {
        let question = question(&ada, nonce);
        let proof = is_proved.then(|| Proof::new(&ada, &question, Some(&bits(6)), [now_s(); 3]));
        let (output, evidence) = (Some(bits(6)), Evidence { proof, ..Evidence::default() });
        let copy =
            Entry { question, time_s: now_s(), output, ending: None, restored_from: vec![2], evidence };
        audit.add_copy(&mut audit.state.lock(), copy);
        assert_eq!(trail.set_aside(&bits(6).into(), BUDGET).is_err(), is_proved);
    }
}

#[tokio::test]
async fn the_queries_of_a_rival_chain_are_copied_before_their_records_are_deleted() {
    let ([catalog, store, other_catalog, other_store], ada) = (folders(), ada());
    for (catalog, store, nonces) in [(&catalog, &store, 0..40), (&other_catalog, &other_store, 40..41)] {
        let audit = open(catalog, store).await;
        nonces.for_each(|nonce| drop(audit.admit(question(&ada, nonce)).unwrap()));
        write(&audit).await;
    }
    // This coordinator falls before it has written anything, but has had its time to archive.
    let audit = open(&catalog, &other_store).await;
    _ = tokio::time::timeout(Duration::from_millis(500), audit.keep_archiving()).await;
    let audit = open(&catalog, &other_store).await;
    write(&audit).await;
    assert_eq!(entries(&audit).await.len(), 41);
}

#[tokio::test]
async fn a_record_that_is_larger_than_a_write_holds_up_no_other() {
    let [catalog, store] = folders();
    let audit = open(&catalog, &store).await;
    let steward = "x".repeat(BYTES_PER_WRITE);
    audit.append(&mut audit.state.lock(), Event::Released { identity: Digest::default(), steward });
    assert_eq!(audit.next_group().len(), 1);
}

#[tokio::test]
async fn a_log_of_endings_without_beginnings_is_not_read_on() {
    let page = async |number| {
        assert!(number == 0 || number > 900, "it fills the memory");
        let event = Event::Ended { asked: number, ending: Ending::Answered };
        let records = vec![encode(&Record { previous: Position::default(), time_s: 1, event })];
        Ok::<_, Failure>(Page { newest: 1000, records, incomplete: None })
    };
    read_since(0, 10, page, |_, _| ()).await.unwrap();
}

/// See journal/bugs/K1870.
#[tokio::test]
async fn a_record_waits_for_as_long_as_the_log_gets_on() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let trails = [0, 1, 2, 3].map(|nonce| audit.admit(question(&ada, nonce)).unwrap());
    tokio::time::pause();
    let write_slowly = async {
        for number in 1..=3 {
            tokio::time::sleep(Duration::from_secs(75)).await;
            audit.written.send_replace(number);
        }
    };
    let ended = tokio::join!(trails[2].await_written(), trails[3].await_written(), write_slowly);
    assert_eq!(ended, (Ok(()), Err(cannot_write()), ()));
}

#[tokio::test]
async fn a_record_does_not_wait_long_for_a_log_whose_writes_fail() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let _successor = open(&catalog, &store).await;
    let trail = audit.admit(question(&ada, 0)).unwrap();
    tokio::select! {
        ended = timeout(STALL_TIMEOUT / 2, trail.await_written()) => assert_eq!(ended, Ok(Err(cannot_write()))),
        never = audit.keep_writing() => match never {},
    }
}

/// See journal/bugs/K1870.
#[tokio::test]
#[should_panic(expected = "cannot be written")]
async fn known_issue_a_record_waits_for_a_sound_disk_that_is_busy_for_minutes() {
    let ([catalog, store], ada) = (folders(), ada());
    let audit = open(&catalog, &store).await;
    let trail = audit.admit(question(&ada, 0)).unwrap();
    tokio::time::pause();
    let write_late = async {
        tokio::time::sleep(Duration::from_secs(180)).await;
        audit.written.send_replace(1);
    };
    tokio::join!(trail.await_written(), write_late).0.unwrap();
}
