//! What one researcher has used in the last 24 hours, and the limits on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Instant;

use trefoil_protocol::audit::{Entry, Output, Question};
use trefoil_store::upload::Failure;
use trefoil_store::{Digest, Position};
use trefoil_wire::{PARTIES, Party};

use super::DAY_S;

/// Texts are logged before they are compiled, so without a bound one researcher could fill the log.
const MAX_TEXT_BYTES_PER_DAY: usize = 32 << 20;
/// How often one submission is compiled for one count: on each snapshot that it meets, and after each takeover.
const MAX_STARTS: usize = 64;
/// Of a researcher's queries that no party is known to have voted for. For both witnesses together, it is less than the researcher can ask.
const MAX_LONE_COPY_BYTES_PER_DAY: usize = 15 << 20;

#[derive(Default)]
pub(super) struct Usage {
    /// By the number of the record that holds each asking.
    askings: BTreeMap<u64, Asking>,
    /// By witness, so that a corrupt one takes no room from the other: when each entry without votes was copied from
    /// that party alone, and its size.
    lone_copies: [Vec<(u64, usize)>; PARTIES],
}

/// Bits of a budget that no other query is offered, until this is dropped.
pub(crate) struct SetAside {
    _output: Arc<Output>,
}

struct Asking {
    submission: Digest,
    identity: Digest,
    snapshot: Position,
    time_s: u64,
    text_bytes: usize,
    output: Option<Output>,
    /// What its offer has set aside, while that stands.
    offered: Weak<Output>,
    /// What it has been refused for now, while it waits for that.
    wanted: Weak<Output>,
    /// The time at which it was first seen to lie in the future, while it does. Its day then runs from that.
    early_s: Option<u64>,
    /// Whether it was within its day when the clock was last read. The clock may be wrong, so that can come back.
    counts: bool,
    added: Instant,
}

impl Asking {
    fn until_s(&self) -> u64 {
        self.early_s.unwrap_or(self.time_s).saturating_add(DAY_S)
    }
}

/// The charge for each query, by study. One that was asked again pays once.
fn charges<'a>(askings: impl Iterator<Item = &'a Asking>) -> BTreeMap<Option<String>, BTreeMap<Digest, u64>> {
    let mut charges = BTreeMap::<_, BTreeMap<_, u64>>::new();
    for (asking, output) in askings.filter_map(|it| Some((it, it.output.as_ref()?))) {
        let bits = charges.entry(output.study.clone()).or_default().entry(asking.identity).or_default();
        *bits = output.bits.max(*bits);
    }
    charges
}

impl Usage {
    pub fn add(&mut self, number: u64, question: &Question, time_s: u64) {
        let (submission, identity) = (question.submission(), question.identity());
        let (text_bytes, added) = (question.request.sql.len(), Instant::now());
        let asking = Asking {
            submission,
            identity,
            snapshot: question.snapshot,
            time_s,
            text_bytes,
            output: None,
            offered: Weak::new(),
            wanted: Weak::new(),
            early_s: None,
            counts: true,
            added,
        };
        self.askings.entry(number).or_insert(asking);
    }

    fn askings(&self) -> impl Iterator<Item = &Asking> {
        self.askings.values().filter(|asking| asking.counts)
    }

    /// Adds what the log says was used. A query that failed here counts too, since any two parties can answer it.
    pub fn add_entry(&mut self, number: u64, entry: &Entry) {
        self.add(number, &entry.question, entry.time_s);
        if let Some(output) = &entry.output {
            self.set_output(number, output);
        }
    }

    pub fn set_output(&mut self, number: u64, output: &Output) {
        self.askings.entry(number).and_modify(|asking| asking.output = Some(output.clone()));
    }

    pub fn add_lone_copy(&mut self, witness: Party, bytes: usize, time_s: u64) {
        self.lone_copies[witness].push((time_s, bytes));
    }

    /// A researcher who signs whatever a corrupt party likes can put no more into the log than by asking.
    pub fn is_full(&mut self, witness: Party, now_s: u64) -> bool {
        let copies = &mut self.lone_copies[witness];
        copies.retain(|(time_s, _)| time_s.saturating_add(DAY_S) > now_s);
        copies.iter().map(|(_, bytes)| bytes).sum::<usize>() >= MAX_LONE_COPY_BYTES_PER_DAY
    }

    /// Checks that one more question is within the quota. One that has been counted is not counted again.
    pub fn check_asking(
        &mut self,
        question: &Question,
        max_queries: Option<usize>,
        now_s: u64,
    ) -> Result<(), Failure> {
        self.askings.retain(|_, asking| {
            asking.early_s = (now_s < asking.time_s).then(|| asking.early_s.unwrap_or(now_s));
            asking.counts = asking.until_s() > now_s;
            asking.counts || asking.added.elapsed().as_secs() < DAY_S
        });
        let (submission, askings) = (question.submission(), || self.askings());
        match askings().filter(|asking| asking.submission == submission).count() {
            0 => {}
            1..MAX_STARTS if self.text_bytes() < 2 * MAX_TEXT_BYTES_PER_DAY => return Ok(()),
            _ => return Err(Failure::Unavailable("the query has been begun too often".into())),
        }
        let queries = || askings().map(|asking| asking.submission).collect::<BTreeSet<_>>().len();
        let quota = match max_queries {
            Some(max) if askings().count() >= max && queries() >= max => format!("{max} queries"),
            _ if self.text_bytes() + question.request.sql.len() > MAX_TEXT_BYTES_PER_DAY => {
                format!("{} MiB of query text", MAX_TEXT_BYTES_PER_DAY >> 20)
            }
            _ => return Ok(()),
        };
        let until_s = askings().map(Asking::until_s).min().unwrap_or(now_s + DAY_S);
        let (name, minutes) = (&question.researcher, (until_s - now_s).div_ceil(60));
        Err(Failure::Refused(format!(
            "{name} has used up a quota of {quota} a day; wait {minutes} minutes, or ask for more"
        )))
    }

    /// The bits that count against each study's budget, and against that of self-service.
    pub fn spent_bits(&self, now_s: u64) -> Vec<(Option<String>, u64)> {
        let charges = charges(self.askings.values().filter(|asking| asking.until_s() > now_s));
        charges
            .into_iter()
            .map(|(study, each)| (study, each.into_values().fold(0, u64::saturating_add)))
            .collect()
    }

    fn text_bytes(&self) -> usize {
        self.askings().map(|asking| asking.text_bytes).sum()
    }

    /// Sets `output` aside for the asking with this `number`. Gives `None` while other offers have the bits that it needs,
    /// or earlier askings wait for them. It has its place in that line for as long as the caller keeps `output`.
    pub fn set_aside(
        &mut self,
        (number, question): (u64, &Question),
        output: &Arc<Output>,
        budget_bits: Option<u64>,
    ) -> Result<Option<SetAside>, Failure> {
        self.check_output(question, output, budget_bits)?;
        let own = question.submission();
        let uncharged =
            self.askings.iter().filter(|(_, it)| it.counts && it.output.is_none() && it.submission != own);
        let offers = uncharged
            .filter_map(|(&other, it)| {
                it.offered.upgrade().or(it.wanted.upgrade().filter(|_| other < number))
            })
            .filter(|it| it.study == output.study);
        let free = budget_bits.map(|budget| offers.map(|it| it.bits).fold(budget, u64::saturating_sub));
        if self.check_output(question, output, free).is_err() {
            self.askings.entry(number).and_modify(|asking| asking.wanted = Arc::downgrade(output));
            return Ok(None);
        }
        let output = Arc::new(Output::clone(output));
        self.askings.entry(number).and_modify(|asking| asking.offered = Arc::downgrade(&output));
        Ok(Some(SetAside { _output: output }))
    }

    /// Checks that `output` is within `budget_bits`. A request that is sent again after a failover has the same answer,
    /// and is charged once. On another snapshot it would be another query, which the quota has not counted.
    pub fn check_output(
        &self,
        question: &Question,
        output: &Output,
        budget_bits: Option<u64>,
    ) -> Result<(), Failure> {
        let (submission, identity) = (question.submission(), question.identity());
        for (asking, charged) in self.askings().filter_map(|it| Some((it, it.output.as_ref()?))) {
            if asking.submission == submission
                && (asking.identity != identity || charged.study != output.study)
            {
                return Err(Failure::Unavailable("the request has been run on other terms".into()));
            }
        }
        let mut spent = charges(self.askings().filter(|_| budget_bits.is_some()))
            .remove(&output.study)
            .unwrap_or_default();
        if spent.remove(&identity).is_some_and(|paid| paid >= output.bits) {
            return Ok(());
        }
        let left = budget_bits.map(|budget| spent.into_values().fold(budget, u64::saturating_sub));
        match left.filter(|&left| output.bits > left) {
            Some(left) => Err(Failure::Refused(format!(
                "the result takes {} bits, and {} has {left} left of the budget for 24 hours; \
                 fewer rows or columns take fewer bits, and each query's bits come back a day after it. \
                 A steward can approve a study with a larger budget",
                output.bits, question.researcher
            ))),
            None => Ok(()),
        }
    }

    /// The snapshot on which a submission has been charged.
    pub fn charged_snapshot(&self, submission: Digest) -> Option<Position> {
        self.askings().find(|it| it.submission == submission && it.output.is_some()).map(|it| it.snapshot)
    }

    /// Whether a record up to the one with this number has charged for it.
    pub fn has_charged(&self, identity: Digest, up_to: u64) -> bool {
        self.askings
            .range(..=up_to)
            .any(|(_, asking)| asking.counts && asking.identity == identity && asking.output.is_some())
    }
}
