//! Which rounds share a flight with the round before them.
//!
//! The protocol can take a round with no flight of its own, for three bits a product (`docs/protocol.md`). That pays
//! where a round has few products, as most do. A *joined* round needs an ordinary one on each side of it.

use crate::{CostModel, Graph, Stage, Step};

/// A job spends at most such a part of its gates on this, or as many gates as a round is worth over the second number.
const GATES_PER_EXTRA_BIT: u64 = 32;
const LEAST_BUDGET_PER_ROUND: u64 = 4;
/// The free steps before a joined round are taken for one share, and a flight later for the other. So all their results
/// are alive at once, and they may have only so many bits in a task.
const MAX_WAITING_BITS: usize = 1 << 25;

/// A round that can be joined.
struct Candidate {
    /// Its number, and the step that ends it.
    round: usize,
    step: usize,
    /// What each party would send more, in all chunks.
    extra_bits: u64,
}

impl Graph {
    /// Joins the rounds that cost least, as far as the job's budget goes.
    pub(crate) fn with_thin_rounds_joined(mut self, costs: CostModel) -> Graph {
        let candidates: Vec<_> = self.stages.iter().map(candidates).collect();
        let worth = costs.gates_per_round();
        let budget = (self.cost().gates / GATES_PER_EXTRA_BIT).max(worth / LEAST_BUDGET_PER_ROUND);
        let spent = |price| {
            candidates.iter().flat_map(move |all| choose(all, price)).map(|it| it.extra_bits).sum::<u64>()
        };
        let mut prices = std::iter::successors(Some(worth), |price| Some(price * 3 / 4));
        let price = prices.find(|&price| spent(price) <= budget).expect("at no price nothing is spent");
        for (stage, candidates) in self.stages.iter_mut().zip(&candidates) {
            choose(candidates, price).into_iter().for_each(|chosen| stage.program.join_round(chosen.step));
        }
        self
    }
}

fn candidates(stage: &Stage) -> Vec<Candidate> {
    let (lens, mut candidates) = (stage.program.slot_lens(), Vec::new());
    // The last round, if one more would make it a candidate; and whether the present one follows a round.
    let (mut last, mut follows_round) = (None, false);
    let (mut round, mut extra_bits, mut waiting_bits) = (0, 0, 0);
    for (at, step) in stage.program.steps().iter().enumerate() {
        match step {
            Step::Linear { to, .. } => waiting_bits += lens[*to as usize],
            Step::Multiply { factors, len, .. } => {
                extra_bits += ((factors.len() / 2 * 3 - 1) * len * stage.chunks) as u64
            }
            Step::FinishRound { .. } => {
                candidates.extend(last);
                last = (follows_round && waiting_bits <= MAX_WAITING_BITS).then_some(Candidate {
                    round,
                    step: at,
                    extra_bits,
                });
                (round, follows_round, extra_bits, waiting_bits) = (round + 1, true, 0, 0);
            }
            Step::Rows(_) => (last, follows_round) = (None, false),
            Step::Input { .. } | Step::Public { .. } => {}
        }
    }
    candidates
}

/// The candidates, no two of them neighbours, that gain most if a flight is worth `price` bits.
fn choose(candidates: &[Candidate], price: u64) -> Vec<&Candidate> {
    // How many candidates are left to choose from before this one, if it is chosen.
    let before = |at: usize| at - usize::from(at > 0 && candidates[at - 1].round + 1 == candidates[at].round);
    let mut gains = vec![0];
    for (at, candidate) in candidates.iter().enumerate() {
        gains.push(gains[at].max(gains[before(at)] + price.saturating_sub(candidate.extra_bits)));
    }
    let (mut chosen, mut left) = (Vec::new(), candidates.len());
    while let Some(at) = left.checked_sub(1) {
        left = if gains[left] > gains[at] {
            chosen.push(&candidates[at]);
            before(at)
        } else {
            at
        };
    }
    chosen
}
