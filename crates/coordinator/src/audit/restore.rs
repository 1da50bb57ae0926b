//! Copies into this party's audit log the queries that it has lost, and that the other parties' logs still have.
//!
//! One party may make things up. So a query is copied with votes that convince, with this party's own
//! [countersignature](countersigning), or if both others give the same account of what it gave out. One that has only
//! the researcher's [`Proof`] is copied while that key is in force, and within a daily bound. Each copy names
//! its witnesses. It is copied again if its result has come further by both others' account, if one has a signature on
//! its fetch or release that this log lacks, or if it has votes and no ending here, and one says that it was answered.
//! A steward is named only if both others name them, or one has their signature.
//!
//! An old disk looks like any other, so the logs are compared whenever a coordinator takes charge, and daily. That goes
//! back to the [`Mark`] on the disk, which is as old as the disk is, and further by the time for which results are kept.
//! The whole logs are compared after a loss or a change of keys, and once a month.

mod countersigning;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::{BitAnd, BitOr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trefoil_protocol::audit::{
    Countersigned, Ending, Entry, Event, Incomplete, PAGE_RECORDS, Page, Proof, Record, RemoteLog, Summary,
    charge_id,
};
use trefoil_records::SignedVotes;
use trefoil_store::upload::Failure;
use trefoil_store::{Depth, Digest, Position, decode, encode};
use trefoil_wire::{Endpoint, PARTIES, Party, PrivateKey, Role};

use self::countersigning::{Countersigning, Found};
use super::{Audit, Begun, DAY_S, MAX_OTHER_BYTES, MAX_SQL_BYTES, now_s, read_since, shortened, size_of};

const PERIOD: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// How long one party's log is read at first, so that it cannot keep the other's from being used. It doubles whenever
/// it runs out, since the log may really be that long.
const FIRST_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// How far the parties' clocks, and the times at which they record one query, may be apart.
const SLACK_S: u64 = 3600;
/// A query that is younger than this, and has not ended, may be on its way to this party.
const ARRIVAL_S: u64 = 60;
/// The most that one pass takes from one party. What is left waits for the next pass.
const MAX_PASS_BYTES: usize = 256 << 20;
/// Far more entries than are ever open at once. A log that has so many without a beginning is made up.
const MAX_INCOMPLETE: usize = 10_000;
/// No vote covers the certificates in a proof, and padded ones would make a copy too large to be passed on.
const MAX_PROOF_BYTES: usize = 6400;

const WHOLE_PERIOD_S: u64 = 30 * DAY_S;

/// A party's note that its log, up to the record `head`, has had all that the others' had at `compared_s`.
#[derive(Serialize, Deserialize)]
struct Mark {
    compared_s: u64,
    head: Position,
    /// When the whole logs were last compared.
    whole_s: u64,
    /// Of the parties' signing keys. After a change, every query has to be countersigned.
    keys: Digest,
}

fn keys_of(endpoint: &Endpoint) -> Digest {
    Digest::of("trefoil signing keys", &endpoint.network().parties.each_ref().map(|party| party.signing_key))
}

/// How far the comparing has come since it last began.
struct Comparison {
    began: Instant,
    /// How many pages had been found lost by then.
    losses: u64,
    /// Up to this time, the log has all that the others' have.
    compared_s: u64,
    whole_s: u64,
    /// Whether no pass has ended yet.
    is_first: bool,
    timeout: Duration,
    countersigning: Countersigning,
}

impl Comparison {
    fn new(audit: &Audit) -> Self {
        Self {
            began: Instant::now(),
            losses: audit.state.lock().losses,
            compared_s: 0,
            whole_s: now_s(),
            is_first: true,
            timeout: FIRST_TIMEOUT,
            countersigning: Countersigning::default(),
        }
    }

    /// Begins `results_s` before the mark, since a result can be released or fetched so long after it was asked for.
    /// The mark is void if more than so many `losses` have been found, or the chain no longer has its record.
    async fn resume(
        audit: &Audit,
        endpoint: &Endpoint,
        losses: u64,
        results_s: u64,
    ) -> Result<Self, Failure> {
        let whole = Self::new(audit);
        let mark = audit.pages.compared().await?.as_deref().and_then(decode::<Mark>).filter(|mark| {
            whole.losses == losses
                && mark.keys == keys_of(endpoint)
                && (mark.compared_s..mark.whole_s.saturating_add(WHOLE_PERIOD_S)).contains(&now_s())
        });
        if let Some(Mark { compared_s, head, whole_s, .. }) = mark {
            let page = audit.page(head.number / PAGE_RECORDS).await?;
            if page.records.iter().filter_map(|bytes| decode::<Record>(bytes)).any(|it| it.position() == head)
            {
                return Ok(Self { compared_s: compared_s.saturating_sub(results_s), whole_s, ..whole });
            }
        }
        audit.pages.note_compared(None).await?;
        Ok(whole)
    }

    async fn leave_mark(&self, audit: &Audit, endpoint: &Endpoint) -> Result<(), Failure> {
        let (head, losses) = {
            let state = audit.state.lock();
            (state.head, state.losses)
        };
        audit.flush().await;
        let mark = Mark { compared_s: self.compared_s, head, whole_s: self.whole_s, keys: keys_of(endpoint) };
        Ok(audit.pages.note_compared((losses == self.losses).then_some(&encode(&mark))).await?)
    }
}

/// Keeps the log whole, for ever. Until it `knows_revocations`, no client's signature is enough for a copy.
/// Results are kept for `result_days`.
pub(crate) async fn keep_restoring(
    audit: &Audit,
    endpoint: &Endpoint,
    key: &PrivateKey,
    result_days: u32,
    knows_revocations: impl Fn() -> bool,
) -> Infallible {
    let (mut pause, mut period, mut comparison) = (RETRY_PAUSE, RETRY_PAUSE, None::<Comparison>);
    let results_s = (u64::from(result_days) + 1) * DAY_S;
    loop {
        let pass = async {
            let losses = comparison.as_ref().map_or(0, |it| it.losses);
            audit.repair_pages(super::pages::sample(audit.newest_page()), Depth::Names).await?;
            if losses != audit.state.lock().losses
                || comparison.as_ref().is_none_or(|it| it.began.elapsed().as_secs() > DAY_S)
            {
                // If the next fails to begin, this one must not go on.
                comparison = None;
                comparison = Some(Comparison::resume(audit, endpoint, losses, results_s).await?);
            }
            let comparison = comparison.as_mut().expect("one has begun");
            restore(audit, endpoint, key, comparison, &knows_revocations).await?;
            comparison.leave_mark(audit, endpoint).await?;
            Ok::<_, Failure>(comparison.countersigning.is_complete())
        };
        match pass.await {
            Ok(is_complete) => {
                // The others may be countersigning just now.
                _ = tokio::time::timeout(
                    if is_complete { PERIOD } else { period },
                    audit.found_loss.notified(),
                )
                .await;
                (pause, period) =
                    (RETRY_PAUSE, if is_complete { RETRY_PAUSE } else { PERIOD.min(2 * period) });
            }
            Err(failure) => {
                tracing::debug!(%failure, "cannot compare the audit log with the other parties'");
                _ = tokio::time::timeout(pause, audit.found_loss.notified()).await;
                pause = PERIOD.min(pause + RETRY_PAUSE);
            }
        }
    }
}

async fn restore(
    audit: &Audit,
    endpoint: &Endpoint,
    key: &PrivateKey,
    comparison: &mut Comparison,
    knows_revocations: impl Fn() -> bool,
) -> Result<(), Failure> {
    let (began_s, since_s) = (now_s(), comparison.compared_s.saturating_sub(SLACK_S));
    let is_first = comparison.is_first;
    let (mut missing, own_since_s) = (Missing::default(), since_s.saturating_sub(SLACK_S));
    audit.flush().await;
    let (countersigning, found) = (&mut comparison.countersigning, Found::default());
    let note_own = |begun: Begun, entry| {
        missing.note_own(&entry, begun.number <= audit.inherited);
        countersigning.note_entry(&entry, begun.number <= audit.inherited, endpoint);
    };
    let page = async |page| audit.page(page).await.inspect(|page| found.note(page, |_| true));
    read_since(own_since_s, usize::MAX, page, note_own).await?;
    for own in found.verified(endpoint).await? {
        missing.note_countersigned(endpoint.party(), &own);
        countersigning.note_signed(&own);
    }

    let (missing, timeout, found) = (Mutex::new(missing), comparison.timeout, <[Found; PARTIES]>::default());
    let is_unwritten = AtomicBool::new(false);
    let read = async |step: usize| {
        let peer = (endpoint.party() + step) % PARTIES;
        let (log, mut bytes) = (RemoteLog::new(endpoint, peer), 0);
        let note = |_, entry: Entry| {
            let has_arrived = entry.ending.is_some() || entry.time_s.saturating_add(ARRIVAL_S) < began_s;
            // After a loss nothing is put off, since the witness may be the next to lose its log.
            if (has_arrived || is_first) && entry.time_s >= since_s && bytes < MAX_PASS_BYTES {
                bytes += missing.lock().note(peer, entry);
            }
        };
        let note_new = |page: &Page| {
            is_unwritten.fetch_or(page.incomplete == Some(Incomplete::Unwritten), Ordering::Relaxed);
            found[peer].note(page, |it| countersigning.is_new(it));
        };
        let page = async |page| bounded_page(&log, page).await.inspect(note_new);
        let read = tokio::time::timeout(timeout, read_since(since_s, MAX_INCOMPLETE, page, note)).await;
        read.ok().filter(|_| bytes < MAX_PASS_BYTES && !found[peer].is_full())
    };
    let (one, other) = join(read(1), read(2)).await;
    if one.is_none() || other.is_none() {
        comparison.timeout = MAX_TIMEOUT.min(2 * timeout);
    }

    // Queries have gone on meanwhile.
    let mut missing = missing.into_inner();
    audit.flush().await;
    let note_own = |begun: Begun, entry| missing.note_own(&entry, begun.number <= audit.inherited);
    read_since(began_s.saturating_sub(ARRIVAL_S), usize::MAX, |page| audit.page(page), note_own).await?;
    let mut countersigned = Vec::new();
    for found in found {
        countersigned.extend(found.verified(endpoint).await?);
    }
    countersigned.iter().for_each(|it| missing.note_countersigned(endpoint.party(), it));
    let (judge, hearsay) = (endpoint.clone(), missing.hearsay(endpoint.party()));
    let doubts_keys = !knows_revocations();
    let missing = Missing { doubts_keys, ..missing }.without_false_signatures(endpoint.clone()).await?;
    let mut entries = missing.choose(move |entry| is_proved(entry, &judge), began_s).await?;
    if !entries.is_empty() {
        tracing::warn!(queries = entries.len(), "restoring the audit log from the other parties");
    }
    entries.iter().for_each(|entry| countersigning.note_entry(entry, true, endpoint));
    // Or the third party could fill an honest witness's room, with what it has had that witness copy.
    entries.sort_by_cached_key(|entry| hearsay.contains(&subject_of(entry)));
    let has_room = audit.add_restored(entries).await;
    countersigning.complete(audit, endpoint.party(), key, countersigned).await?;
    let too_much = || Failure::Unavailable("a party has more than one pass can take".into());
    one.ok_or_else(too_much)??;
    other.ok_or_else(too_much)??;
    if !has_room {
        return Err(too_much());
    }
    if doubts_keys {
        return Err(Failure::Unavailable("it has yet to hear which keys are revoked".into()));
    }
    if is_unwritten.into_inner() {
        return Err(Failure::Unavailable("a party has records that it cannot write".into()));
    }
    (comparison.compared_s, comparison.is_first) = (began_s, false);
    audit.state.lock().restored_losses = Some(comparison.losses);
    Ok(())
}

/// Another party's page, without the records that are larger than any that an honest party writes.
async fn bounded_page(log: &RemoteLog, number: u64) -> Result<Page, Failure> {
    let text_bytes = |record: Record| match record.event {
        Event::Asked(question) => question.request.sql.len(),
        Event::Restored(entry) | Event::Copied(entry, _) => entry.question.request.sql.len(),
        _ => 0,
    };
    let mut page = log.page(number).await?;
    page.records.retain(|bytes| {
        bytes.len() <= decode(bytes).map_or(0, text_bytes).min(MAX_SQL_BYTES) + MAX_OTHER_BYTES
    });
    Ok(page)
}

/// The parties judged the key when they voted. Without votes, its thief proves nothing once it is revoked.
fn is_proved(Entry { question, output, evidence, .. }: &Entry, endpoint: &Endpoint) -> bool {
    let holds = |proof: &Proof| proof.holds(question, output.as_ref(), endpoint.network());
    !evidence.votes.is_empty()
        || !endpoint.revocations().is_revoked(endpoint.party(), &question.key)
            && evidence.proof.as_ref().is_some_and(holds)
}

/// The true votes for an entry, if they show that an honest party has offered it, and its researcher has confirmed it.
fn convincing_votes(
    Entry { question, output, evidence, .. }: &Entry,
    endpoint: &Endpoint,
) -> Option<SignedVotes> {
    let (output, proof, network) = (output.as_ref()?, evidence.proof.as_ref()?, endpoint.network());
    let votes = evidence.votes.verified(charge_id(question, output, proof.times_s), network);
    let convince = votes.count(network).convince(endpoint.party());
    (convince && encode(proof).len() <= MAX_PROOF_BYTES && proof.is_signed(question, Some(output)))
        .then_some(votes)
}

/// Accounts are of the same thing if they agree on all that is charged. A submission that never ran has no snapshot.
pub(super) fn subject_of(entry: &Entry) -> Digest {
    match &entry.output {
        Some(output) => Digest::of("trefoil charge", &(entry.question.identity(), output)),
        None => entry.question.submission(),
    }
}

/// The queries that others have and this party lacks. All is by [`subject_of`].
#[derive(Default)]
struct Missing {
    own: BTreeMap<Digest, Own>,
    /// How far this party has seen each result come. Even of a whole entry, the later records may have been lost.
    reached: BTreeMap<Digest, Reach>,
    /// What has some ending in this party's log.
    ended: BTreeSet<Digest>,
    accounts: BTreeMap<Digest, BTreeMap<Party, Entry>>,
    /// What this party has once signed, and its number.
    countersigned: BTreeMap<Digest, (Party, Summary)>,
    /// What has neither votes nor the signature of a key in force.
    lapsed: BTreeSet<Digest>,
    /// Whether any key may have been revoked since this party's disk was copied.
    doubts_keys: bool,
}

/// How much of an entry this party has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Own {
    /// A copy from one party, which may have given it a false time or ending.
    LoneCopy,
    /// An earlier coordinator's, whose ending may have been lost.
    Unended,
    Whole,
}

/// What has become of a result. A stored one is released and fetched days after its entry has an ending.
#[derive(Clone, Copy, Default, PartialEq)]
struct Reach {
    exists: bool,
    is_released: bool,
    has_left: bool,
    /// Only with these can one party pass the release and the fetch on to another.
    is_release_signed: bool,
    is_fetch_signed: bool,
}

impl Reach {
    const FINAL: Self = Self {
        exists: true,
        is_released: true,
        has_left: true,
        is_release_signed: true,
        is_fetch_signed: true,
    };

    fn of(Entry { ending, evidence, .. }: &Entry) -> Self {
        Self {
            exists: ending.as_ref().is_some_and(Ending::has_result),
            is_released: evidence.released_by.is_some(),
            has_left: *ending == Some(Ending::Answered),
            is_release_signed: evidence.release.is_some(),
            is_fetch_signed: evidence.fetch.is_some(),
        }
    }

    /// As much as its signatures prove.
    fn signed(self) -> Self {
        let has_left = self.is_fetch_signed;
        Self { exists: has_left, is_released: self.is_release_signed, has_left, ..self }
    }

    fn zip(self, other: Self, join: fn(bool, bool) -> bool) -> Self {
        Self {
            exists: join(self.exists, other.exists),
            is_released: join(self.is_released, other.is_released),
            has_left: join(self.has_left, other.has_left),
            is_release_signed: join(self.is_release_signed, other.is_release_signed),
            is_fetch_signed: join(self.is_fetch_signed, other.is_fetch_signed),
        }
    }

    fn is_beyond(self, other: Self) -> bool {
        self.zip(other, bool::bitor) != other
    }

    /// Takes out of an entry whatever goes further.
    fn limit(self, entry: &mut Entry) {
        entry.evidence.released_by.take_if(|_| !self.is_released);
        if !self.has_left && entry.ending == Some(Ending::Answered) {
            entry.ending = Some(Ending::Stored);
        }
        entry.ending.take_if(|ending| ending.has_result() && !self.exists);
    }
}

impl Missing {
    fn note_own(&mut self, entry: &Entry, is_inherited: bool) {
        let own = match (entry.restored_from.len(), &entry.ending) {
            (1, _) => Own::LoneCopy,
            (0, None) if is_inherited => Own::Unended,
            _ => Own::Whole,
        };
        let (subject, reach) = (subject_of(entry), Reach::of(entry));
        self.own.entry(subject).and_modify(|known| *known = own.max(*known)).or_insert(own);
        self.ended.extend(entry.ending.is_some().then_some(subject));
        if entry.output.is_some() {
            self.own.insert(entry.question.submission(), Own::Whole);
            // This coordinator knows best what becomes of a query that it runs, or has seen fail.
            let is_known = !is_inherited && entry.restored_from.is_empty() && !reach.exists;
            let reach = if is_known { Reach::FINAL } else { reach };
            self.reached
                .entry(subject)
                .and_modify(|known| *known = reach.zip(*known, bool::bitor))
                .or_insert(reach);
        }
    }

    /// Takes a signature that has been checked, if it is by this party, which is `own`.
    fn note_countersigned(&mut self, own: Party, Countersigned { party, summaries, .. }: &Countersigned) {
        let is_wanted = |it: &&Summary| *party == own && self.own.get(&it.subject) != Some(&Own::Whole);
        for summary in summaries.iter().filter(is_wanted) {
            self.countersigned.entry(summary.subject).or_insert((own, summary.clone()));
        }
    }

    /// Takes one party's entry, and returns roughly how much memory that took.
    fn note(&mut self, party: Party, mut entry: Entry) -> usize {
        let subject = subject_of(&entry);
        let is_hearsay = entry.restored_from.len() == 1 && entry.evidence.proof.is_none();
        let is_news = self.own.get(&subject) != Some(&Own::Whole)
            || self.reached.get(&subject).is_some_and(|&own| Reach::of(&entry).is_beyond(own));
        if !is_news || is_hearsay || !entry.question.is_genuine() {
            return 0;
        }
        // A query that gives nothing out has no result, and a proof that it was asked must not pass for one.
        let has_proof_of_asking = entry.output.is_none() && entry.evidence.proof.is_some();
        entry.ending = entry.ending.filter(|it| !(has_proof_of_asking && it.has_result())).map(shortened);
        entry.evidence.released_by.take_if(|name| Role::Steward(name.clone()).check_name().is_err());
        let accounts = self.accounts.entry(subject).or_default();
        if let Some(known) = accounts.get_mut(&party) {
            combine(known, entry);
            return 0;
        }
        size_of(accounts.entry(party).or_insert(entry))
    }

    /// What one witness has only from the other, by its own account.
    fn hearsay(&self, own: Party) -> BTreeSet<Digest> {
        let is_hearsay = |it: &Entry| !it.restored_from.is_empty() && !it.restored_from.contains(&own);
        self.accounts
            .iter()
            .filter(|(_, accounts)| accounts.values().all(is_hearsay))
            .map(|it| *it.0)
            .collect()
    }

    fn drop_false_signatures(&mut self, endpoint: &Endpoint) {
        for (subject, accounts) in &mut self.accounts {
            let mut stands_alone = false;
            for entry in accounts.values_mut() {
                entry.evidence.votes = convincing_votes(entry, endpoint).unwrap_or_default();
                let Entry { question, evidence, .. } = entry;
                evidence.fetch.take_if(|it| self.doubts_keys || !it.is_for(question, endpoint, now_s()));
                if self.doubts_keys || !evidence.proves_release(question, endpoint, endpoint.party()) {
                    evidence.release = None;
                }
                stands_alone |= !evidence.votes.is_empty()
                    || !self.doubts_keys
                        && evidence
                            .proof
                            .as_ref()
                            .is_some_and(|proof| proof.is_in_force(question, endpoint, now_s()));
            }
            self.lapsed.extend((!stands_alone).then_some(subject));
        }
    }

    /// There may be many to check, and the coordinator must not fall silent meanwhile.
    async fn without_false_signatures(mut self, endpoint: Endpoint) -> Result<Self, Failure> {
        let check = move || {
            self.drop_false_signatures(&endpoint);
            self
        };
        tokio::task::spawn_blocking(check).await.map_err(|error| Failure::Unavailable(error.to_string()))
    }

    /// A day's proofs take seconds to check, and the coordinator must not fall silent meanwhile.
    async fn choose(
        self,
        is_proved: impl Fn(&Entry) -> bool + Send + 'static,
        now_s: u64,
    ) -> Result<Vec<Entry>, Failure> {
        let chosen = tokio::task::spawn_blocking(move || self.into_copies(is_proved, now_s)).await;
        chosen.map_err(|error| Failure::Unavailable(error.to_string()))
    }

    /// What there is reason to copy. The latest charges come first, since there may not be room for all.
    fn into_copies(mut self, is_proved: impl Fn(&Entry) -> bool, now_s: u64) -> Vec<Entry> {
        let accounts = std::mem::take(&mut self.accounts).into_iter();
        let copies = accounts.filter_map(|(subject, accounts)| self.copy_of(subject, accounts, &is_proved));
        let mut copies = Vec::from_iter(copies.map(|copy| Entry { time_s: copy.time_s.min(now_s), ..copy }));
        let ran: BTreeSet<_> =
            copies.iter().filter(|it| it.output.is_some()).map(|it| it.question.submission()).collect();
        copies.retain(|copy| copy.output.is_some() || !ran.contains(&copy.question.submission()));
        copies.sort_by_key(|copy| Reverse((copy.output.is_some(), copy.time_s)));
        copies
    }

    /// What the witnesses' accounts of one query add to this party's log, if anything.
    fn copy_of(
        &self,
        subject: Digest,
        accounts: BTreeMap<Party, Entry>,
        is_proved: impl Fn(&Entry) -> bool,
    ) -> Option<Entry> {
        let mut restored_from: Vec<Party> = accounts.keys().copied().collect();
        let (has_two, have_ended) = (accounts.len() > 1, accounts.values().all(|it| it.ending.is_some()));
        let mut accounts: Vec<Entry> = accounts.into_values().collect();
        for account in accounts.iter_mut().filter(|account| !is_proved(account)) {
            account.evidence.proof = None;
        }
        settle_steward(&mut accounts);
        let proved = accounts.iter().position(|account| account.evidence.proof.is_some());
        let own = self.own.get(&subject);
        let countersigned = self.countersigned.get(&subject).filter(|_| own < Some(&Own::Unended));
        let is_lacking = match own {
            None => has_two || countersigned.is_some() || proved.is_some() && !self.lapsed.contains(&subject),
            Some(Own::LoneCopy) => has_two || countersigned.is_some(),
            Some(Own::Unended) => has_two && have_ended,
            Some(Own::Whole) => false,
        };
        let is_news = |reach: Reach| self.reached.get(&subject).is_some_and(|&own| reach.is_beyond(own));
        let credible = credible_reach(&accounts, proved.is_some());
        // Or a party that has lost only the ending would get less back than one that has lost the whole entry.
        let lone_answer = accounts
            .iter()
            .position(|it| !it.evidence.votes.is_empty() && Reach::of(it).has_left && is_news(Reach::of(it)))
            .filter(|_| !is_lacking && !is_news(credible) && !self.ended.contains(&subject));
        if let Some(witness) = lone_answer {
            (accounts, restored_from) = (vec![accounts.swap_remove(witness)], vec![restored_from[witness]]);
        } else if !is_lacking && !is_news(credible) {
            return None;
        }

        let has_two = accounts.len() > 1;
        let earlier_s = accounts.iter().map(|it| it.time_s).min().filter(|_| has_two).unwrap_or(0);
        let mut copy = accounts.swap_remove(proved.filter(|_| has_two).unwrap_or(0));
        accounts.into_iter().for_each(|other| combine(&mut copy, other));
        if !is_lacking && lone_answer.is_none() {
            credible.limit(&mut copy);
        }
        if let Some((party, summary)) = countersigned {
            if proved.is_some() {
                second(&mut copy, summary)
            } else {
                restore_own(&mut copy, summary)
            }
            restored_from.extend((!has_two).then_some(party));
        }
        // A later time than was signed needs both witnesses.
        let latest_s = copy.evidence.proof.as_ref().map_or(u64::MAX, Proof::latest_s).max(earlier_s);
        Some(Entry { time_s: copy.time_s.min(latest_s), restored_from, ..copy })
    }
}

/// How far a result has come by both witnesses' word, or by the signatures that either has.
fn credible_reach(accounts: &[Entry], is_proved: bool) -> Reach {
    let agreed = match accounts {
        [one, other] => Reach::of(one).zip(Reach::of(other), bool::bitand),
        _ => Reach::default(),
    };
    let signed = accounts.iter().filter(|_| is_proved).map(|it| Reach::of(it).signed());
    signed.fold(agreed, |all, it| all.zip(it, bool::bitor))
}

/// Leaves in the accounts only the name of a steward who has signed, or whom both witnesses name.
fn settle_steward(accounts: &mut [Entry]) {
    let signed = accounts.iter().find(|it| it.evidence.release.is_some());
    let agreed = match &*accounts {
        [one, other] if one.evidence.released_by == other.evidence.released_by => Some(one),
        _ => None,
    };
    let release = signed.or(agreed).map(|it| (it.evidence.released_by.clone(), it.evidence.release.clone()));
    for Entry { evidence, .. } in accounts.iter_mut().filter(|it| it.evidence.released_by.is_some()) {
        (evidence.released_by, evidence.release) = release.clone().unwrap_or_default();
    }
}

/// Puts this party's own word in the place of its witness's. Only a result that was stored can have got further since.
fn restore_own(copy: &mut Entry, Summary { snapshot, time_s, ending, .. }: &Summary) {
    (copy.question.snapshot, copy.time_s) = (*snapshot, *time_s);
    if (ending, &copy.ending) != (&Some(Ending::Stored), &Some(Ending::Answered)) {
        copy.ending = ending.clone();
    }
}

/// Adds this party's own word to that of a witness who has a proof, as if it were a second witness's.
fn second(copy: &mut Entry, Summary { time_s, ending, .. }: &Summary) {
    copy.time_s = copy.time_s.max(*time_s);
    ending.iter().for_each(|ending| ending.clone().add_to(&mut copy.ending));
}

/// Where two accounts differ, takes that by which more has left the network, and more lately.
fn combine(known: &mut Entry, other: Entry) {
    known.time_s = known.time_s.max(other.time_s);
    let worth = |it: &Entry| (!it.evidence.votes.is_empty(), it.evidence.proof.as_ref().map(Proof::latest_s));
    if worth(&other) >= worth(known) {
        (known.evidence.proof, known.evidence.votes) = (other.evidence.proof, other.evidence.votes);
    }
    other.ending.into_iter().for_each(|ending| ending.add_to(&mut known.ending));
    if known.evidence.released_by.is_none() || other.evidence.release.is_some() {
        (known.evidence.released_by, known.evidence.release) =
            (other.evidence.released_by, other.evidence.release);
    }
    known.evidence.fetch = known.evidence.fetch.take().or(other.evidence.fetch);
}

#[cfg(test)]
mod tests;
