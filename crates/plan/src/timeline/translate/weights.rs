//! A second plan for the totals of a join, in which the rows of a long table get no wide *weights*.
//!
//! A join's pairs are usually gathered at the row that tells their group, and each such row is weighted by its matches. No key is
//! taken to be unique, so a weight is as wide as the other table is long. Two ways do without:
//!
//! - Rows that only share some values [meet the high bits of their weights in blocks](trefoil_operators::segments::Pairs).
//! - Rows that a range ties to a small table are gathered there, with a case for each of their own groups.

use trefoil_gates::Cost;
use trefoil_sql::{Rel, Scalar};

use super::Translator;
use crate::search::Wanted;
use crate::timeline::logical::layers::Contribution;
use crate::timeline::logical::parts::Parts;
use crate::timeline::logical::scalars::is_null;
use crate::timeline::optimizer::Candidate;
use crate::timeline::physical::{Relation, Totals};
use crate::timeline::{Obstacle, Planned};

/// How the present translation stands with weights.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Weights {
    Needed,
    /// They are used, though some need not be.
    Avoidable,
    Avoided,
    /// A percentile takes them in any case, and the totals beside it share them.
    Unavoidable,
}

impl Weights {
    /// Notes that there is a way without them, and says whether to take it.
    pub fn avoid(&mut self) -> bool {
        if *self == Weights::Needed {
            *self = Weights::Avoidable;
        }
        *self == Weights::Avoided
    }
}

impl Translator<'_, '_> {
    /// The cheaper of the two plans for `rel`.
    pub(super) fn with_or_without_weights(&mut self, rel: &Rel, wanted: &Wanted) -> Planned<Candidate> {
        let start = self.memo.checkpoint();
        let with = self.relation(rel, wanted);
        let is_forced = self.search.lowering.options.avoids_weights;
        if self.weights != Weights::Avoidable || self.memo.is_short_of_steps() && !is_forced {
            return with.map(Candidate::from);
        }
        self.memo.roll_back(start);
        // Totals take a sort that has been built for free, so each plan is costed before the next is made.
        let with = with.and_then(|plan| self.costed(plan));
        let known = self.memo.forget_choices();
        self.weights = Weights::Avoided;
        let without = self.relation(rel, wanted);
        self.memo.roll_back(start);
        let without = without.and_then(|plan| self.costed(plan));
        let costs = self.search.lowering.circuit.costs;
        let mut best = match (with, without) {
            (Ok((of_with, _)), Ok((cost, plan)))
                if is_forced || costs.cheapest(&[of_with, cost]) == Some(1) =>
            {
                plan
            }
            (Err(_), Ok((_, plan))) => plan,
            (with, _) => {
                self.weights = Weights::Avoidable;
                self.memo.recall_choices(known);
                with?.1
            }
        };
        self.memo.pay_for(&mut best)?;
        Ok(best)
    }

    fn costed(&mut self, root: Relation) -> Planned<(Cost, Candidate)> {
        let mut plan = root.into();
        Ok((self.optimizer().cost_of(&mut plan)?.0, plan))
    }

    /// Takes out of the `contributions` the terms that can be added up in blocks, and gives the groups of those.
    pub(super) fn take_pair_totals(
        &mut self,
        contributions: &mut Vec<Contribution>,
        totals: &Totals,
        parts: &Parts,
    ) -> Planned<Vec<Relation>> {
        let mut tables = Vec::new();
        for mut whole in std::mem::take(contributions) {
            let Some(pairs) = self.optimizer().separated(&whole, parts).filter(|_| self.weights.avoid())
            else {
                contributions.push(whole);
                continue;
            };
            if !totals.key_counts.is_empty() {
                return Err(Obstacle::ManyGroups);
            }
            tables.push(self.optimizer().pair_totals(&pairs, &totals.keys, parts)?);
            for (term, _) in whole.terms.iter_mut().zip(&pairs.terms).filter(|(_, taken)| taken.is_some()) {
                *term = Scalar::null(term.ty());
            }
            contributions.extend((!whole.terms.iter().all(is_null)).then_some(whole));
        }
        Ok(tables)
    }
}
