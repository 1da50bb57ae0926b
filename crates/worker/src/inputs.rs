//! Gathers a task's inputs from the store, from checkpoints, and from the memory of this party's workers.

use std::collections::{BTreeMap, VecDeque};

use futures::future::{OptionFuture, try_join, try_join_all};
use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_gates::{Origin, Piece, Stage, Task};
use trefoil_mpc::{AttemptId, Shared};
use trefoil_protocol::job::JobId;
use trefoil_protocol::schedule::AttemptName;
use trefoil_protocol::summary::{GraphSummary, TaskCost, TaskIndex};
use trefoil_protocol::work::{Fault, Lineage, Source};

use crate::attempt::Run;
use crate::cache::Keep;
use crate::cuts::{Cut, Joiner};
use crate::fetch::{Holder, Wanted};
use crate::memory::{Claim, Expected};
use crate::{Worker, checkpoint, fetch};

/// Some places of one plane of a chunk, or of one output of a task.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Span {
    pub plane: usize,
    pub start: usize,
    pub len: usize,
}

/// The planes that `spans` lie in, ascending.
fn planes_of(spans: &[Span]) -> Vec<usize> {
    let mut planes: Vec<_> = spans.iter().map(|span| span.plane).collect();
    planes.sort_unstable();
    planes.dedup();
    planes
}

/// Cuts `spans` out of the `whole` planes, which are those of [`planes_of`].
fn cut(spans: &[Span], whole: &[Shared]) -> Vec<[Cut; 2]> {
    let planes = planes_of(spans);
    spans
        .iter()
        .map(|span| Cut::both(&whole[planes.partition_point(|&plane| plane < span.plane)], span))
        .collect()
}

/// Spans of one attempt's outputs.
#[derive(Serialize, Deserialize)]
pub struct Fetched {
    pub id: AttemptId,
    /// Flights between parties on the longest path to the moment when they could be read.
    pub flights: u32,
    pub spans: Vec<[Cut; 2]>,
}

impl Fetched {
    /// At least so many pass between two workers for it.
    pub fn sent_bytes(&self) -> usize {
        self.spans.as_flattened().iter().map(Cut::sent_bytes).sum()
    }
}

/// A chunk that a task reads from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chunk {
    Stored { dataset: usize, chunk: usize },
    Made(TaskIndex),
}

/// A task's inputs, in pieces.
pub struct Inputs<'a> {
    /// The attempts that were read, in the order of their tasks.
    pub ids: Vec<AttemptId>,
    /// The most flights of any of them.
    pub flights: u32,
    parts: Parts<'a>,
    /// In the order in which they will be taken.
    pieces: BTreeMap<Chunk, VecDeque<[Cut; 2]>>,
    joiner: Joiner,
    _claim: Claim,
}

/// A read that is under way.
pub trait Pending<T>: Future<Output = Result<T, Fault>> {}

impl<T, F: Future<Output = Result<T, Fault>>> Pending<T> for F {}

/// What one task's inputs are made of.
#[derive(Clone, Copy)]
struct Parts<'a> {
    summary: &'a GraphSummary,
    stage: &'a Stage,
    chunk: usize,
}

enum Part {
    Zeros(usize),
    Span(Chunk, Span),
}

impl Parts<'_> {
    fn of(self, input: usize) -> impl Iterator<Item = Part> {
        self.stage.pieces(input, self.chunk).map(move |piece| match piece {
            Piece::Zeros(len) => Part::Zeros(len),
            Piece::Range { source, chunk, start, len } => match self.stage.inputs[input].origins[source] {
                Origin::Stored { dataset, plane } => {
                    Part::Span(Chunk::Stored { dataset, chunk }, Span { plane, start, len })
                }
                Origin::Output { stage, index: plane } => Part::Span(
                    Chunk::Made(self.summary.index(Task { stage, chunk })),
                    Span { plane, start, len },
                ),
            },
        })
    }

    fn by_chunk(self) -> BTreeMap<Chunk, Vec<Span>> {
        let mut spans = BTreeMap::<_, Vec<_>>::new();
        for part in (0..self.stage.inputs.len()).flat_map(|input| self.of(input)) {
            if let Part::Span(chunk, span) = part {
                spans.entry(chunk).or_default().push(span);
            }
        }
        spans
    }
}

impl<'a> Inputs<'a> {
    /// Waits for memory, and starts to read. Returns the inputs, and the word that they are settled, which comes later.
    pub fn request(
        run: &'a Run,
        stage: &'a Stage,
        expected: &mut Expected<'_>,
    ) -> Result<(impl Pending<Self> + use<'a>, impl Pending<Vec<Lineage>> + use<'a>), Fault> {
        let (plan, placement) = (run.plan, &run.attempt.placement);
        let task = plan.summary.task(placement.name.task);
        let parts = Parts { summary: &plan.summary, stage, chunk: task.chunk };
        let mut spans = parts.by_chunk();

        // What lies in one place is asked for together.
        let mut groups = BTreeMap::<Source, Vec<Wanted>>::new();
        for (&name, &source) in placement.inputs.iter().zip(&run.assignment.sources) {
            let spans = spans.remove(&Chunk::Made(name.task)).expect("the coordinator checked the inputs");
            groups.entry(source).or_default().push((name, spans));
        }
        // Inputs that wait for their task's own memory would only be in the way.
        let later_bytes = plan.summary.stages[task.stage].cost.working_bytes;
        let bytes = bytes_to_read(run, &spans, &groups);
        expected.add(bytes);
        let _claim = run.claim(bytes, later_bytes.saturating_sub(bytes))?;

        let (mut tasks, mut made, mut lineages) = (Vec::new(), Vec::new(), Vec::new());
        for (source, wanted) in groups {
            let (worker, job) = (run.worker.clone(), run.attempt.job);
            let names = Vec::from_iter(wanted.iter().map(|(name, _)| *name));
            tasks.extend(names.iter().map(|name| name.task));
            made.push(read_made(run, source, wanted));
            // Asked for at once, so that it is here even if the input's worker dies after settling.
            lineages.push(run.spawn(async move { read_lineages(&worker, source, job, &names).await }));
        }
        let stored = try_join_all(spans.into_iter().map(|(chunk, spans)| read_stored(run, chunk, spans)));

        let of_lineages = tasks.clone();
        let inputs = async move {
            let (stored, made) = try_join(stored, try_join_all(made)).await?;
            let made = by_task(&tasks, made);
            let ids = made.values().map(|fetched| fetched.id).collect();
            let flights = made.values().map(|fetched| fetched.flights).max().unwrap_or(0);
            let made = made.into_iter().map(|(task, fetched)| (Chunk::Made(task), fetched.spans));
            let pieces = made.chain(stored).map(|(chunk, pieces)| (chunk, pieces.into())).collect();
            Ok(Self { ids, flights, parts, pieces, joiner: Joiner::default(), _claim })
        };
        let lineages = try_join_all(lineages);
        Ok((inputs, async move { Ok(by_task(&of_lineages, lineages.await?).into_values().collect()) }))
    }

    /// Gives their memory back.
    pub fn into_ids(self) -> Vec<AttemptId> {
        self.ids
    }

    /// Puts one input together. Each must be taken once, in order.
    pub fn take(&mut self, input: usize) -> Shared {
        let piece = |part| match part {
            Part::Zeros(len) => {
                Cut::both(&Shared::public(Plane::zeros(len)), &Span { plane: 0, start: 0, len })
            }
            Part::Span(chunk, _) => {
                self.pieces.get_mut(&chunk).and_then(VecDeque::pop_front).expect("it was read")
            }
        };
        let (first, second) = self.parts.of(input).map(piece).map(<(_, _)>::from).unzip();
        Shared::new([first, second].map(|cuts| self.joiner.join(cuts)))
    }
}

/// The most memory that these `stored` and `made` spans take before they are used. Stored planes are read whole.
fn bytes_to_read(
    run: &Run,
    stored: &BTreeMap<Chunk, Vec<Span>>,
    made: &BTreeMap<Source, Vec<Wanted>>,
) -> u64 {
    let with_pieces =
        |spans: &[Span], bits: usize| bits as u64 / 4 + spans.len() as u64 * TaskCost::PIECE_BYTES;
    let of_stored = stored.iter().map(|(chunk, spans)| {
        let Chunk::Stored { dataset, .. } = *chunk else {
            unreachable!("the coordinator checked the inputs")
        };
        with_pieces(spans, planes_of(spans).len() * run.plan.spec.datasets[dataset].size.rows)
    });
    let of_made = made.iter().flat_map(|(source, wanted)| {
        // The attempt that made it here has claimed it, and a piece is then only a reference.
        let is_copied = *source != Source::Worker(run.worker.fetch_address);
        wanted.iter().map(move |(_, spans)| match is_copied {
            true => with_pieces(spans, spans.iter().map(|span| span.len).sum()),
            false => (spans.len() * size_of::<(Span, [Cut; 2])>()) as u64,
        })
    });
    of_stored.chain(of_made).sum()
}

/// What was read in groups, for these `tasks` in turn.
fn by_task<T>(tasks: &[TaskIndex], groups: Vec<Vec<T>>) -> BTreeMap<TaskIndex, T> {
    assert_eq!(groups.iter().map(Vec::len).sum::<usize>(), tasks.len(), "every input was read");
    tasks.iter().copied().zip(groups.into_iter().flatten()).collect()
}

async fn read_made(run: &Run<'_>, source: Source, wanted: Vec<Wanted>) -> Result<Vec<Fetched>, Fault> {
    let (job, is_cache) = (run.attempt.job, matches!(source, Source::Checkpoint(_)));
    let fetch_from = async |address| {
        let holder = Holder { address, job, is_cache };
        let fetched = fetch::outputs(run.worker, holder, &wanted, || run.attempt.note_move()).await?;
        if address != run.worker.fetch_address {
            run.attempt.phases.note_fetch(fetched.iter().map(Fetched::sent_bytes).sum::<usize>() as u64);
        }
        Ok::<_, Fault>(fetched)
    };
    match source {
        Source::Worker(holder) => fetch_from(holder).await,
        Source::Checkpoint(holder) => match OptionFuture::from(holder.map(fetch_from)).await {
            Some(Ok(fetched)) => Ok(fetched),
            _ => try_join_all(wanted.iter().map(|(name, spans)| checkpoint::read(run, *name, spans))).await,
        },
    }
}

async fn read_lineages(
    worker: &Worker,
    source: Source,
    job: JobId,
    names: &[AttemptName],
) -> Result<Vec<Lineage>, Fault> {
    let is_cache = matches!(source, Source::Checkpoint(_));
    let fetch_from = |address| fetch::lineages(worker, Holder { address, job, is_cache }, names);
    match source {
        Source::Worker(holder) => fetch_from(holder).await,
        Source::Checkpoint(holder) => match OptionFuture::from(holder.map(fetch_from)).await {
            Some(Ok(lineages)) => Ok(lineages),
            _ => try_join_all(names.iter().map(|&name| checkpoint::lineage(worker, job, name))).await,
        },
    }
}

fn read_stored(
    run: &Run,
    key: Chunk,
    spans: Vec<Span>,
) -> impl Future<Output = Result<(Chunk, Vec<[Cut; 2]>), Fault>> {
    let Chunk::Stored { dataset, chunk } = key else { unreachable!("the coordinator checked the inputs") };
    let shares = trefoil_store::shares_of(run.worker.endpoint.party());
    let objects = shares.map(|share| run.plan.spec.datasets[dataset].object(chunk, share));
    // A merge reads each chunk once, and a long query spends little of its time on reading.
    let keep = match run.is_background() {
        true => Keep::Never,
        false if run.share.is_long() => Keep::IfThereIsRoom,
        false => Keep::Always,
    };
    let (worker, planes) = (run.worker.clone(), planes_of(&spans));
    let whole = run.spawn(async move { worker.stored.read(objects, &planes, keep).await });
    async move { Ok((key, cut(&spans, &whole.await?))) }
}
