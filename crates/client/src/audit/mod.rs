//! What an auditor does: fetch the parties' audit logs, check each, and compare them.
//!
//! The logs are read as streams, and compared query by query in a temporary file. So an audit's memory does not grow with
//! them, but for the names of the answered queries.

mod reading;
mod spool;

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
pub use trefoil_protocol::audit::Ending;
use trefoil_protocol::audit::{Incomplete, Output};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::{Endpoint, PARTIES, Party, Profile};

use self::reading::{Chain, Sighting, Window};
use self::spool::Spool;

const DAY_S: u64 = 24 * 3600;
/// So many days' agreed points are kept.
const MAX_POINTS: usize = 40;
/// A query that ends after an agreed point may have begun before it. So many pages further back are read, in turn.
const MARGINS: [u64; 4] = [2, 32, 512, 8192];
/// Times of one query that are further apart are pointed out.
const MAX_SKEW_S: u64 = 3600;

/// The three logs, side by side.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Keep it, to see next time that nothing was rewritten or lost.
    #[serde(skip)]
    pub seen: Seen,
    /// Oldest first. Only [`audit`] fills them in.
    #[serde(skip)]
    pub queries: Vec<AuditedQuery>,
    /// All that is wrong.
    pub findings: Vec<String>,
    /// What is missing from logs whose parties say that they are not whole just now. A party gains nothing by saying so
    /// falsely: it could as well not answer, and the query is shown from the other logs.
    pub gaps: Vec<String>,
    /// What an auditor should know, though no query is missing for it: a log that was restored, or cannot be read.
    pub notes: Vec<String>,
    /// So many of the findings are forgeries. They come first, since each also makes its true query seem left out.
    #[serde(skip)]
    forgeries: usize,
    /// What the findings are about.
    #[serde(skip)]
    faults: BTreeSet<Digest>,
    /// The acknowledged faults that are still there.
    #[serde(skip)]
    standing: BTreeSet<Digest>,
}

/// One thing that is wrong, told so exactly that acknowledging it excuses nothing else.
#[derive(Serialize)]
enum Fault {
    /// Between these two records of a party's chain.
    Break(Party, Position, Position),
    /// The chain no longer has this record.
    Rewritten(Party, Position),
    /// The party's log lacks this query.
    Omitted(Party, Digest),
    /// All logs lack it.
    Lost(Digest),
    /// The party's account of this query lacks its signature.
    Forged(Party, Digest, Option<Output>),
}

impl Fault {
    fn digest(&self) -> Digest {
        Digest::of("trefoil audit fault", self)
    }
}

/// What an audit has seen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// The end of each party's chain.
    pub heads: [Position; PARTIES],
    /// The queries that were answered. They outlast a chain that is lost and restored.
    pub answered: BTreeSet<Digest>,
    /// The faults that the auditor has looked into. They are noted from then on, and are no findings.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub acknowledged: BTreeSet<Digest>,
    /// Where later audits can begin, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub points: Vec<AgreedPoint>,
}

/// An audit has read all three logs, and has found nothing wrong up to these records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AgreedPoint {
    /// By the auditor's own clock, so no party can pass a later query off as one before the point.
    time_s: u64,
    records: [Position; PARTIES],
}

/// One query, by all three parties' accounts.
#[derive(Debug, Serialize, Deserialize)]
pub struct AuditedQuery {
    /// In seconds since 1970: the middle one of the parties' first times, which no one party sets, or the later of two.
    pub time_s: u64,
    /// All the times that each party gives.
    pub times_s: [BTreeSet<u64>; PARTIES],
    /// Who asked.
    pub researcher: String,
    /// What was asked.
    pub sql: String,
    /// The number of the snapshot.
    pub snapshot: u64,
    /// The studies under which the parties allowed it. Honest parties name the same one, or none.
    pub studies: BTreeSet<String>,
    /// The padded size of its result: the largest that a party gives.
    pub output_bits: Option<u64>,
    /// The stewards who have released its result, by two parties' word. One party's is among the report's notes.
    pub released_by: BTreeSet<String>,
    /// What each party says of it.
    pub accounts: [Account; PARTIES],
}

/// What one party says of a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Account {
    /// Its log could not be read.
    Unknown,
    /// Nothing.
    Missing,
    /// It was asked, and is still running or was cut off by a crash.
    Asked,
    /// It ended so.
    Ended(Ending),
    /// The party had lost its own record, and has copied one.
    Restored {
        /// The parties that had it.
        from: Vec<Party>,
        /// How they say that it ended.
        ending: Option<Ending>,
    },
}

impl Account {
    /// Whether shares of the result are said to have left.
    pub fn is_answered(&self) -> bool {
        matches!(self, Self::Ended(Ending::Answered) | Self::Restored { ending: Some(Ending::Answered), .. })
    }

    /// Of a party's accounts of one query, that with the highest rank is shown.
    fn rank(&self) -> (u8, bool) {
        let (ending, is_own) = match self {
            Self::Unknown | Self::Missing => return (0, false),
            Self::Asked => (None, true),
            Self::Ended(ending) => (Some(ending), true),
            Self::Restored { ending, .. } => (ending.as_ref(), false),
        };
        (1 + u8::from(ending.is_some_and(Ending::has_result)) + u8::from(self.is_answered()), is_own)
    }
}

/// Picks the queries that an audit shows.
pub type Shows<'a> = &'a (dyn Fn(&AuditedQuery) -> bool + Sync);

/// A finished audit, whose queries lie in a temporary file.
pub struct Audit {
    /// All but the queries.
    pub report: Report,
    spool: Spool,
}

/// Fetches and checks the whole logs, as [`Audit::whole`] does, and has all queries in memory.
pub async fn audit(profile: &Profile, earlier: &Seen) -> Result<Report, Failure> {
    Audit::whole(profile, earlier.clone(), &|_| true).await?.into_report()
}

impl Audit {
    /// Fetches and checks the logs, of which two must be readable. They must have all that an `earlier` audit saw.
    pub async fn whole(profile: &Profile, earlier: Seen, shows: Shows<'_>) -> Result<Self, Failure> {
        let (endpoint, spool) = (Endpoint::client(profile)?, Spool::new()?);
        let chains = reading::read_all(&endpoint, earlier.heads.map(Window::whole), &spool).await?;
        Self::compare(spool, &chains, earlier, shows)
    }

    /// Checks only what follows the last agreed point before `since_s`. The `earlier` answered queries are not needed, and
    /// the report has only the new ones. `None` if there is no such point or anything is amiss, which takes a whole audit.
    pub async fn recent(
        profile: &Profile,
        earlier: &Seen,
        since_s: u64,
        shows: Shows<'_>,
    ) -> Result<Option<Self>, Failure> {
        let endpoint = Endpoint::client(profile)?;
        for margin in MARGINS {
            let Some(windows) = earlier.windows(since_s, margin) else { break };
            let spool = Spool::new()?;
            let chains = reading::read_all(&endpoint, windows, &spool).await?;
            let audit = Self::compare(spool, &chains, earlier.clone(), shows)?;
            if audit.is_conclusive(&chains) {
                return Ok(Some(audit));
            }
            if windows.iter().all(|it| it.first_page == 0) {
                break;
            }
        }
        Ok(None)
    }

    /// Whether the windows of a recent audit show that all is well.
    fn is_conclusive(&self, chains: &Chains) -> bool {
        self.report.findings.is_empty()
            && self.report.gaps.is_empty()
            && chains.iter().flatten().all(Chain::follows_its_point)
    }

    /// Gives `take` the queries that are to be shown, oldest first.
    pub fn for_each_query<E: From<Failure>>(
        &self,
        take: impl FnMut(AuditedQuery) -> Result<(), E>,
    ) -> Result<(), E> {
        self.spool.for_each_shown(take)
    }

    fn into_report(self) -> Result<Report, Failure> {
        let mut queries = Vec::new();
        self.for_each_query(|query| {
            queries.push(query);
            Ok::<_, Failure>(())
        })?;
        Ok(Report { queries, ..self.report })
    }

    fn compare(spool: Spool, chains: &Chains, mut earlier: Seen, shows: Shows<'_>) -> Result<Self, Failure> {
        let mut unfound = std::mem::take(&mut earlier.answered);
        let mut report = Report { seen: earlier, ..Report::default() };
        for (party, chain) in chains.iter().enumerate() {
            match chain {
                Ok(chain) => report.check_chain(party, chain),
                Err(failure) => report
                    .notes
                    .push(format!("party {party}'s log cannot be read, and was not checked: {failure}")),
            }
        }
        spool.for_each_submission(|mut sightings| {
            sightings.retain(|it| chains[it.party].is_ok());
            for (identity, sightings) in by_query(sightings) {
                report.seen.answered.extend(unfound.take(&identity));
                if sightings.iter().any(|it| it.is_new) {
                    let query = report.check_query(identity, sightings, chains, &spool)?;
                    shows(&query).then(|| spool.show(identity, &query)).transpose()?;
                }
            }
            Ok(())
        })?;
        let is_whole = chains.iter().flatten().all(|it| it.window.point.is_none());
        if is_whole {
            report.check_none_is_lost(&unfound, chains);
        }
        report.seen.answered.extend(unfound);
        if report.gaps.is_empty() && chains.iter().all(Result::is_ok) {
            // A fault that was mended, and comes back, is a new one.
            if is_whole {
                report.seen.acknowledged = report.standing.clone();
            }
            // With findings, what was seen is kept only once they are acknowledged.
            report
                .seen
                .add_point(chains.each_ref().map(|it| it.as_ref().map(|it| it.settled).unwrap_or_default()));
        }
        Ok(Self { report, spool })
    }
}

impl Seen {
    fn windows(&self, since_s: u64, margin: u64) -> Option<[Window; PARTIES]> {
        let (point, last) = (self.points.iter().rfind(|it| it.time_s < since_s)?, self.points.last()?);
        Some(std::array::from_fn(|party| {
            Window::after(point.records[party], margin, last.records[party], self.heads[party])
        }))
    }

    fn add_point(&mut self, records: [Position; PARTIES]) {
        let time_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
        self.points.retain(|it| it.time_s / DAY_S < time_s / DAY_S);
        self.points.push(AgreedPoint { time_s, records });
        self.points.drain(..self.points.len().saturating_sub(MAX_POINTS));
    }
}

/// Each party's log, or why it cannot be read.
type Chains = [Result<Chain, Failure>; PARTIES];

/// Why the log of `party` may have a gap, by its own word.
fn excuse_of(chains: &Chains, party: Party) -> Option<(Party, Incomplete)> {
    Some((party, chains[party].as_ref().ok()?.incomplete?))
}

fn lone_release(query: &AuditedQuery, party: Party, steward: &str) -> String {
    let (steward, time_s) = (String::from_iter(steward.chars().take(64)), query.time_s);
    format!("party {party} alone says that {steward:?} has released the result of the query of time {time_s}")
}

/// The parties' entries of each query of one submission. One that met a commit was asked on several snapshots, and is one
/// query: that which ran, or if none did, that on the newest.
fn by_query(sightings: Vec<Sighting>) -> BTreeMap<Digest, Vec<Sighting>> {
    let has_run = |it: &&Sighting| it.output.is_some() || it.ending.as_ref().is_some_and(Ending::has_result);
    let ran = BTreeSet::from_iter(sightings.iter().filter(has_run).map(|it| it.identity));
    let last_try = sightings.iter().map(|it| (ran.contains(&it.identity), it.snapshot, it.identity)).max();
    let mut queries = BTreeMap::<_, Vec<_>>::new();
    for sighting in sightings {
        let last = last_try.filter(|_| !ran.contains(&sighting.identity));
        queries.entry(last.map_or(sighting.identity, |(.., last)| last)).or_default().push(sighting);
    }
    queries
}

impl Report {
    /// Names these findings, and no others.
    pub fn alarm(&self) -> Digest {
        Digest::of("trefoil audit alarm", &self.faults)
    }

    /// Makes notes of the findings, in this report and in those that begin from what it has seen.
    pub fn acknowledge(&mut self) {
        self.seen.acknowledged.append(&mut self.faults);
        self.notes.extend(self.findings.drain(..).map(acknowledged));
    }

    /// Checks that the chain is unbroken, and extends what was seen before. A party that lost part of it says so by
    /// restoring queries afterwards. It gains nothing by pretending to: no answered query may be missing either way.
    fn check_chain(&mut self, party: Party, chain: &Chain) {
        let (known, gaps) = (self.seen.heads[party], self.gaps.len());
        let mut add = |text: String, fault: Fault, is_restored: bool| match is_restored {
            true => self.notes.push(format!("{text}; it has restored queries from the other parties since")),
            false => self.add(text, &[fault], chain.incomplete.map(|why| (party, why))),
        };
        for &(before, previous, is_restored) in chain.breaks.iter().rev() {
            let text = format!("party {party}'s chain is broken after record {}", before.number);
            add(text, Fault::Break(party, before, previous), is_restored);
        }
        if !chain.extends_known {
            let text = format!("party {party}'s first {} records are not what they were", known.number);
            add(text, Fault::Rewritten(party, known), chain.has_restored);
        }
        // A gap that is excused for now is looked for again.
        if self.gaps.len() == gaps {
            self.seen.heads[party] = chain.head.unwrap_or_default();
        }
    }

    /// Compares what the parties say of one query. One of the `sightings` must have this identity.
    fn check_query(
        &mut self,
        identity: Digest,
        sightings: Vec<Sighting>,
        chains: &Chains,
        spool: &Spool,
    ) -> Result<AuditedQuery, Failure> {
        self.check_signatures(&sightings);
        let own = || sightings.iter().filter(|it| it.identity == identity);
        let holders = BTreeSet::from_iter(own().map(|it| it.party));
        let witness = own().find(|it| it.is_witness).map(|it| it.party);
        let is_unseen = own().any(|it| it.is_witness && it.is_unseen);
        let mut silent =
            Vec::from_iter((0..PARTIES).filter(|it| chains[*it].is_ok() && !holders.contains(it)));
        // The party that is named is the one with the least excuse.
        silent.sort_by_key(|&it| {
            (self.is_acknowledged(&Fault::Omitted(it, identity)), excuse_of(chains, it).is_some())
        });

        // An entry names only the first steward. Once that one is unlisted, another has to release the result again.
        let named = sightings.iter().filter_map(|it| Some((it.released_by.clone()?, it.party)));
        let mut namers = BTreeMap::<_, BTreeSet<_>>::new();
        for (steward, party) in named.chain(spool.releases_of(identity)?).filter(|it| chains[it.1].is_ok()) {
            namers.entry(steward).or_default().insert(party);
        }
        let silence =
            chains.each_ref().map(|it| if it.is_ok() { Account::Missing } else { Account::Unknown });
        let snapshot = own().next().expect("one sighting has it").snapshot;
        let mut query = AuditedQuery::new(spool.text_of(identity)?, snapshot, sightings, silence);
        for (steward, parties) in namers {
            match Vec::from_iter(parties)[..] {
                [party] => self.notes.push(lone_release(&query, party, &steward)),
                _ => _ = query.released_by.insert(steward),
            }
        }
        if let (Some(witness), Some(&first)) = (witness, silent.first()) {
            let faults = Vec::from_iter(silent.iter().map(|&party| Fault::Omitted(party, identity)));
            self.add(omission(&query, witness, first), &faults, excuse_of(chains, first));
        }
        self.seen.answered.extend((is_unseen && holders.len() > 1).then_some(identity));
        self.notes.extend(skew(&query));
        Ok(query)
    }

    /// Checks that the researcher has signed what the parties say of one query.
    fn check_signatures(&mut self, sightings: &[Sighting]) {
        let signed =
            Vec::from_iter(sightings.iter().filter(|it| it.is_output_signed).flat_map(|it| &it.output));
        for it @ Sighting { party, time_s, .. } in sightings {
            // An earlier release had only the request signed.
            let is_forged = |output| !signed.contains(&output) && (!signed.is_empty() || it.has_proof);
            if !it.is_genuine || it.output.as_ref().is_some_and(is_forged) {
                let text = format!("party {party}'s query of time {time_s} lacks the researcher's signature");
                let place = self.findings.len();
                self.add(text, &[Fault::Forged(*party, it.identity, it.output.clone())], None);
                if place < self.findings.len() {
                    self.findings.swap(self.forgeries, place);
                    self.forgeries += 1;
                }
            }
        }
    }

    /// An earlier audit has seen that the `unfound` queries were answered.
    fn check_none_is_lost(&mut self, unfound: &BTreeSet<Digest>, chains: &Chains) {
        let (old, new): (Vec<_>, _) =
            unfound.iter().map(|&it| Fault::Lost(it)).partition(|it| self.is_acknowledged(it));
        // One party that has read both other logs would have them, if any had.
        let excuses =
            (0..PARTIES).filter(|&party| chains[party].is_ok()).map(|party| excuse_of(chains, party));
        let excuse = excuses.reduce(|one, other| other.and(one)).flatten();
        for lost in [old, new].iter().filter(|lost| !lost.is_empty()) {
            let text = format!("{} answered queries that an earlier audit saw are in no log", lost.len());
            self.add(text, lost, excuse);
        }
    }

    fn is_acknowledged(&self, fault: &Fault) -> bool {
        self.seen.acknowledged.contains(&fault.digest())
    }

    fn add(&mut self, text: String, faults: &[Fault], excuse: Option<(Party, Incomplete)>) {
        let (old, new): (Vec<_>, _) =
            faults.iter().map(Fault::digest).partition(|fault| self.seen.acknowledged.contains(fault));
        self.standing.extend(old);
        match excuse {
            _ if new.is_empty() => self.notes.push(acknowledged(text)),
            Some((party, why)) => self.gaps.push(format!("{text}; party {party} says that {why}")),
            None => {
                self.findings.push(text);
                self.faults.extend(new);
            }
        }
    }
}

fn acknowledged(finding: String) -> String {
    format!("{finding}; that has been acknowledged")
}

impl AuditedQuery {
    fn new(
        (researcher, sql): (String, String),
        snapshot: u64,
        sightings: Vec<Sighting>,
        accounts: [Account; PARTIES],
    ) -> Self {
        let (time_s, times_s, studies, output_bits, released_by) = Default::default();
        let mut query =
            Self { time_s, times_s, researcher, sql, snapshot, studies, output_bits, released_by, accounts };
        // A party may copy the others' records of a fetch just before it writes its own, which then joins the copy.
        let first_hand =
            BTreeSet::from_iter(sightings.iter().filter(|it| it.restored_from.is_empty()).map(|it| it.party));
        for mut sighting in sightings {
            sighting
                .restored_from
                .retain(|_| !(sighting.has_own_fetch && first_hand.contains(&sighting.party)));
            query.add(sighting);
        }
        let first_times = query.first_times();
        Self { time_s: first_times[first_times.len() / 2], ..query }
    }

    fn add(&mut self, Sighting { party, time_s, output, ending, restored_from, .. }: Sighting) {
        self.times_s[party].insert(time_s);
        if let Some(Output { study, bits }) = output {
            self.studies.extend(study);
            self.output_bits = self.output_bits.max(Some(bits));
        }
        let account = if restored_from.is_empty() {
            ending.map_or(Account::Asked, Account::Ended)
        } else {
            Account::Restored { from: restored_from, ending }
        };
        // A client that attaches again is recorded again, and that takes no answer back.
        if account.rank() >= self.accounts[party].rank() {
            self.accounts[party] = account;
        }
    }

    /// The first time that each party gives, in ascending order.
    fn first_times(&self) -> Vec<u64> {
        let mut times: Vec<u64> = self.times_s.iter().filter_map(BTreeSet::first).copied().collect();
        times.sort_unstable();
        times
    }
}

/// A wrong clock does this too, so it is no finding.
fn skew(query: &AuditedQuery) -> Option<String> {
    let AuditedQuery { researcher, time_s, times_s, .. } = query;
    let first_times = times_s.iter().enumerate().filter_map(|(party, times)| Some((party, *times.first()?)));
    let (party, other_s) = first_times.max_by_key(|(_, other_s)| other_s.abs_diff(*time_s))?;
    (other_s.abs_diff(*time_s) > MAX_SKEW_S).then(|| {
        format!("party {party} gives the time {other_s} for a query of {researcher} at time {time_s}")
    })
}

/// No party has shares of a result unless all three ran the query.
fn omission(AuditedQuery { researcher, time_s, .. }: &AuditedQuery, witness: Party, silent: Party) -> String {
    format!(
        "party {witness} answered a query of {researcher} at time {time_s} that party {silent}'s log lacks"
    )
}

#[cfg(test)]
mod tests;
