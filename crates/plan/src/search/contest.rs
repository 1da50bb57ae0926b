//! How parts that meet one goal are compared, and how many steps each may take.

use std::collections::BTreeSet;
use std::rc::Rc;

use trefoil_budget as budget;
use trefoil_gates::{Checkpoint, Circuit, Cost, Tally, Wire};
use trefoil_operators::share_tables;

use super::{Part, Search};
use crate::lower::Lowering;
use crate::timeline::{Obstacle, Planned};

/// The gates that some parts need in one circuit.
#[derive(Default)]
pub(super) struct Account {
    tally: Tally,
    /// The number of each of those parts, and the state before it was paid for.
    parts: Vec<(usize, Checkpoint)>,
}

impl Account {
    /// Makes these the parts that are paid for. Each has its number and its wires.
    fn settle<'p>(&mut self, parts: impl Iterator<Item = (usize, &'p [Wire])>) {
        let parts = Vec::from_iter(parts);
        let same = self.parts.iter().zip(&parts).take_while(|(own, other)| own.0 == other.0).count();
        if let Some((_, checkpoint)) = self.parts.drain(same..).next() {
            self.tally.roll_back(checkpoint);
        }
        for &(number, wires) in &parts[same..] {
            self.parts.push((number, self.tally.checkpoint()));
            self.tally.include(wires.to_vec());
        }
    }

    /// What `wires` would add.
    fn cost(&mut self, c: &Circuit, wires: &[Wire]) -> Cost {
        let checkpoint = self.tally.checkpoint();
        // If the budget runs out in the charge, the next settling takes it back.
        self.parts.push((usize::MAX, checkpoint));
        let cost = self.tally.charge(c, wires);
        self.parts.pop();
        self.tally.roll_back(checkpoint);
        cost
    }
}

/// A circuit in which the values of parts by scans are chosen. Most of its gates belong to alternatives that lost.
pub(super) struct Scratch<'a> {
    lowering: Lowering<'a>,
    /// The gates that the query's own circuit will have too.
    account: Account,
    /// No other scratch circuit of the search has this number.
    number: usize,
}

/// What the search needs to take back a scratch circuit.
pub(crate) struct Loan {
    number: usize,
    parts: Vec<(usize, Checkpoint)>,
    start: Checkpoint,
}

/// The parts that have been found for one goal.
pub(super) struct Contest {
    /// How many parts were paid for when it began.
    start: usize,
    /// Each part, with its rank once that has been counted.
    entries: Vec<(Rc<Part>, Option<Rank>)>,
}

/// What decides whether a part wins.
#[derive(Clone, Copy)]
struct Rank {
    /// Whether the disclosure policy would refuse a query with this part under an aggregate. It then loses to any other.
    is_refused: bool,
    cost: Cost,
}

impl Contest {
    pub fn new(search: &Search<'_>) -> Contest {
        Contest { start: search.paid.len(), entries: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Enters the part that `plan` finds. Once there is a part, a further one gets only a share of the steps.
    pub fn enter<'a>(
        &mut self,
        search: &mut Search<'a>,
        plan: impl FnOnce(&mut Search<'a>) -> Planned<Rc<Part>>,
    ) -> Planned<Rc<Part>> {
        let part = if self.is_empty() {
            plan(search)
        } else {
            // The half that a rival leaves is reserve enough.
            let reserve = std::mem::take(&mut search.reserved_steps);
            let part = search.attempt(budget::left() / 2, plan);
            search.reserved_steps = reserve;
            part
        };
        search.paid.truncate(self.start);
        part.inspect(|part| self.entries.push((part.clone(), None)))
    }

    /// The weight that a further part has to stay below.
    pub fn weight_to_beat(&mut self, search: &mut Search<'_>) -> u64 {
        let best = self.best(search).filter(|(_, rank)| !rank.is_refused);
        best.map_or(u64::MAX, |(_, rank)| search.lowering.circuit.costs.weigh_counted(rank.cost))
    }

    /// The best part, which is paid for from now on. Of equal ones it is the first.
    pub fn winner(mut self, search: &mut Search<'_>) -> Option<Rc<Part>> {
        let place = if self.entries.len() == 1 { 0 } else { self.best(search)?.0 };
        let (winner, _) = self.entries.swap_remove(place);
        search.pay_for(&winner);
        Some(winner)
    }

    fn best(&mut self, search: &mut Search<'_>) -> Option<(usize, Rank)> {
        let ranks =
            self.entries.iter_mut().map(|(part, rank)| *rank.get_or_insert_with(|| search.rank(part)));
        let mut ranks = Vec::from_iter(ranks.enumerate());
        if ranks.iter().any(|(_, rank)| !rank.is_refused) {
            ranks.retain(|(_, rank)| !rank.is_refused);
        }
        let costs = Vec::from_iter(ranks.iter().map(|(_, rank)| rank.cost));
        Some(ranks[search.lowering.circuit.costs.cheapest(&costs)?])
    }
}

impl<'a> Search<'a> {
    /// Counts a part among those that the query will have.
    pub(super) fn pay_for(&mut self, part: &Rc<Part>) {
        self.paid.extend(part.with_all_inputs());
    }

    fn rank(&mut self, part: &Rc<Part>) -> Rank {
        let mut effects = part.all_effects(&mut BTreeSet::new());
        let wires = Vec::from_iter(part.wires.iter().copied().chain(effects.wires()));
        let sets =
            Vec::from_iter(part.with_all_inputs().iter().flat_map(|part| part.wires_of_sets()).copied());
        if !part.table.columns.is_empty() {
            effects.faults.mark_as_of_aggregate();
        }
        let is_refused = effects.refusal(self.lowering.options).is_some();
        // Whatever reads the table goes through all its rows, and usually moves them.
        // The sets are cut before anything reads their stand-ins.
        let mut cost = self.cost(&sets) + self.cost(&wires);
        cost.moves.rows += part.table.shape.rows() as u64;
        Rank { is_refused, cost }
    }

    /// What `wires` add to the parts that are paid for.
    pub(super) fn cost(&mut self, wires: &[Wire]) -> Cost {
        // The wires of a part on sets are those of its input, which is paid for too.
        let paid = self
            .paid
            .iter()
            .map(|it| (it.number, if it.is_on_sets() { it.wires_of_sets() } else { &it.wires }));
        self.account.settle(paid);
        self.account.cost(&self.lowering.circuit, wires)
    }

    /// What `plan` finds in at most so many `steps`. If it runs out, the search goes on as if it had not been called.
    ///
    /// That is safe because the circuit and the memos only ever hold finished entries, and no part refers to the others.
    pub(super) fn attempt<T>(
        &mut self,
        steps: u64,
        plan: impl FnOnce(&mut Self) -> Planned<T>,
    ) -> Planned<T> {
        let (steps, at, paid, deciding) = (
            steps.min(self.spare_steps).min(budget::left()),
            self.at,
            self.paid.len(),
            self.deciding.clone(),
        );
        let (costs, label) = (self.lowering.circuit.costs, self.lowering.circuit.label());
        let (outcome, ..) = self.apart(|search| budget::within(steps, || (plan(search), budget::left())));
        if let Ok((planned, left)) = outcome {
            budget::spend((steps - left) as usize);
            return planned;
        }
        self.spare_steps = self.spare_steps.saturating_sub(steps);
        self.go_to(at);
        self.paid.truncate(paid);
        (self.deciding, self.lowering.circuit.costs) = (deciding, costs);
        self.lowering.circuit.set_label(label);
        Err(Obstacle::TooExpensive)
    }

    /// The scratch circuit of the present basis, in which all that the paid parts have chosen is paid for.
    pub fn lend_scratch(&mut self) -> (Lowering<'a>, Tally, Loan) {
        let Scratch { mut lowering, mut account, number } =
            self.bases[self.at].scratch.take().unwrap_or_else(|| {
                self.parts += 1;
                Scratch { lowering: self.lowering.another(), account: Account::default(), number: self.parts }
            });
        lowering.ids = self.lowering.ids.clone();
        share_tables(&mut self.lowering.circuit, &mut lowering.circuit);
        account.settle(self.paid.iter().filter_map(|part| {
            let (_, wires) = part.in_scratch.as_ref().filter(|(own, _)| *own == number)?;
            Some((part.number, &wires[..]))
        }));
        let Account { tally, parts } = account;
        let start = tally.checkpoint();
        (lowering, tally, Loan { number, parts, start })
    }

    /// Takes back a scratch circuit. Returns its number, and the wires that were charged while it was lent.
    pub fn return_scratch(
        &mut self,
        lowering: Lowering<'a>,
        mut tally: Tally,
        loan: Loan,
    ) -> (usize, Vec<Wire>) {
        let Loan { number, parts, start } = loan;
        let charged = tally.charged_since(start);
        tally.roll_back(start);
        self.bases[self.at].scratch = Some(Scratch { lowering, account: Account { tally, parts }, number });
        (number, charged)
    }
}
