//! On which rows a subtree runs: on whole timelines, on stored sets, or on working sets that the query cuts for itself.
//!
//! A set is a timeline. So the subtree is planned as if the snapshot had only the set's rows. Its part reads the planes of a
//! *stand-in* dataset, which no other basis has. Once the query's plan is chosen, the planes that it reads of each stand-in are
//! replaced by those of the set. The choice follows from the text and the public sizes.

use std::collections::BTreeMap;
use std::rc::Rc;

use trefoil_gates::{Cost, Shape, Wire};
use trefoil_operators::Faults;
use trefoil_schema::{Set, SizedSet, Sizes};
use trefoil_sql::Rel;
use trefoil_structures::SetPlanes;

use super::contest::Contest;
use super::{Basis, Method, Part, Search};
use crate::explain::StepId;
use crate::general::Orders;
use crate::lower::{Effects, Lowering};
use crate::reads::{Reads, reads};
use crate::timeline::{Obstacle, Planned};
use crate::{Purpose, key_numbers};

/// The number of the first stand-in. No job has so many datasets.
const FIRST_STAND_IN: usize = usize::MAX / 2;

/// Which rows a query runs on. All but the first are for comparisons, and for tests, at whose sizes a set does not pay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sets {
    #[default]
    Cheapest,
    Never,
    /// A stored set, wherever one has all that the query reads.
    Stored,
    /// A working set, wherever that is shorter.
    Working,
}

/// The rows that some trees read, by table group.
pub(super) type Needs = BTreeMap<usize, Set>;

/// Some wires, and the planes that they read of one dataset.
type PlanesRead<'w> = (&'w [Wire], &'w BTreeMap<usize, Wire>);

/// The rows that stand for one timeline.
#[derive(Clone, PartialEq)]
pub(super) struct Source {
    rows: SizedSet,
    /// The dataset that they are, or are cut from.
    dataset: usize,
    is_cut: bool,
}

impl<'a> Search<'a> {
    /// Whether the subtree can run on other rows than the operator that reads it. Its groups must then mean the same there.
    pub(super) fn may_have_rows_of_its_own(&self, rel: &Rel) -> bool {
        let Lowering { schema, numbers_keys, .. } = self.lowering;
        // Plans on two bases might break ties in different ways. A shared relation would have one on each, and so might
        // the policy's copies of a subtree.
        let is_shared =
            |node: &Rel, inputs: &[bool]| matches!(node, Rel::Shared { .. }) || inputs.contains(&true);
        let may_differ = || {
            rel.fold(&is_shared) || rel.has_open_ties() || numbers_keys && key_numbers::may_leave(rel, schema)
        };
        matches!(rel, Rel::Aggregate { .. }) && !may_differ()
    }

    /// The rows of a timeline that are read by the subtree whose basis is being chosen. None, if sets are turned off.
    pub fn rows_read(&self, table_group: usize) -> Set {
        self.deciding.get(&table_group).cloned().unwrap_or_default()
    }

    /// The cheapest of the parts that `plan` finds on each basis that has all the rows which the `trees` read.
    pub(super) fn on_fewest_rows<'r>(
        &mut self,
        trees: impl IntoIterator<Item = &'r Rel>,
        mut plan: impl FnMut(&mut Search<'a>) -> Planned<Rc<Part>>,
    ) -> Planned<Rc<Part>> {
        let Lowering { schema, options, .. } = self.lowering;
        let reads =
            if options.scans && options.sets != Sets::Never { reads(trees, schema) } else { BTreeMap::new() };
        let needs = Needs::from_iter(reads.iter().map(|(&group, reads)| (group, reads.set.clone())));
        // A larger subtree that reads no more is making the same choice.
        if needs.is_empty() || needs == self.deciding {
            return plan(self);
        }
        let outer = std::mem::replace(&mut self.deciding, needs);
        let best = self.contest_of_bases(&reads, &mut plan);
        self.deciding = outer;
        best
    }

    /// The shortest stored rows are planned on first. The others follow only if they could cost less than that.
    fn contest_of_bases(
        &mut self,
        reads: &BTreeMap<usize, Reads>,
        plan: &mut impl FnMut(&mut Search<'a>) -> Planned<Rc<Part>>,
    ) -> Planned<Rc<Part>> {
        let (here, policy, mut contest) = (self.at, self.lowering.options.sets, Contest::new(self));
        let [stored, working] = self.shorter_bases(reads);
        let mut first = if policy == Sets::Working { working } else { stored };
        let mut best = contest.enter(self, |search| search.on_basis(first, &mut *plan));
        if best.is_err() && first != here {
            (first, best) = (here, contest.enter(self, &mut *plan));
        }
        let best = best?;
        if policy == Sets::Cheapest {
            if working != stored && self.may_pay_to_cut(working, first, reads, &best) {
                let _ = contest.enter(self, |search| search.on_basis(working, &mut *plan));
            }
            if first != here && self.has_help(first, reads, &best, &mut contest) {
                let _ = contest.enter(self, &mut *plan);
            }
        }
        Ok(contest.winner(self).expect("there is an entry"))
    }

    /// The basis of the shortest stored sets that have all that is read, and that of working sets of just those rows.
    /// Where none is shorter than the present rows, those stay.
    fn shorter_bases(&mut self, reads: &BTreeMap<usize, Reads>) -> [usize; 2] {
        let (Lowering { schema, whole, .. }, present) = (&self.lowering, &self.bases[self.at].sources);
        let [mut stored, mut working] = [present.clone(), present.clone()];
        for (&table_group, reads) in reads {
            let present = present.iter().find(|it| it.rows.table_group == table_group);
            let is_shorter = |source: &Source| present.is_none_or(|it| source.len() < it.len());
            let smallest = smallest_stored(whole, table_group, reads);
            let dataset = smallest.as_ref().map_or(table_group, |smallest| smallest.dataset);
            let cut =
                whole.of_set(schema, reads.set.clone()).map(|rows| Source { rows, dataset, is_cut: true });
            let cut = cut.filter(|cut| cut.len() < rows_of(whole, dataset)).or(smallest.clone());
            for (sources, source) in [(&mut stored, smallest), (&mut working, cut)] {
                if let Some(source) = source.filter(is_shorter) {
                    sources.retain(|it| it.rows.table_group != table_group);
                    sources.push(source);
                }
            }
        }
        [stored, working].map(|sources| self.basis_of(sources))
    }

    fn basis_of(&mut self, sources: Vec<Source>) -> usize {
        self.bases.iter().position(|basis| basis.sources == sources).unwrap_or_else(|| {
            let Lowering { schema, whole, .. } = self.lowering;
            let sizes = sources.iter().fold(whole.clone(), |sizes, it| sizes.narrowed_to(schema, &it.rows));
            self.bases.push(Basis::new(sources, Rc::new(sizes)));
            self.bases.len() - 1
        })
    }

    /// Makes a basis the one that goals are planned on.
    pub(super) fn go_to(&mut self, basis: usize) {
        let stand_ins = self.sources_of(basis).map(|(source, stand_in)| (source.rows.table_group, stand_in));
        self.lowering.circuit.read_as(stand_ins.collect());
        std::mem::swap(&mut self.lowering.orders, &mut self.bases[self.at].orders);
        std::mem::swap(&mut self.lowering.orders, &mut self.bases[basis].orders);
        (self.at, self.lowering.sizes) = (basis, self.bases[basis].sizes.clone());
    }

    /// The sources of a basis, each with its stand-in.
    fn sources_of(&self, basis: usize) -> impl Iterator<Item = (Source, usize)> + use<> {
        let earlier: usize = self.bases[..basis].iter().map(|basis| basis.sources.len()).sum();
        self.bases[basis].sources.clone().into_iter().zip(FIRST_STAND_IN + earlier..)
    }

    /// The part that `plan` finds on a basis, as one of the present basis. It fails if it reads a plane that a stored set lacks.
    fn on_basis(
        &mut self,
        basis: usize,
        plan: impl FnOnce(&mut Search<'a>) -> Planned<Rc<Part>>,
    ) -> Planned<Rc<Part>> {
        let outer = self.at;
        if basis == outer {
            return plan(self);
        }
        self.go_to(basis);
        let Lowering { circuit, schema, sizes, orders, .. } = &mut self.lowering;
        if orders.is_empty() {
            *orders = Orders::stored(circuit, schema, sizes);
        }
        let input = plan(self);
        self.go_to(outer);
        let input = input?;

        let mut effects = Effects::default();
        effects.faults = self.overflows(basis);
        let mut wires = input.wires.clone();
        wires.extend(input.all_effects(&mut Default::default()).wires().chain(effects.wires()));
        let (mut planes, mut names) = (Vec::new(), Vec::new());
        for (source, stand_in) in self.sources_of(basis) {
            let wanted = self.lowering.circuit.planes_read(&wires, stand_in);
            planes.extend(self.trial_planes(&source, (&wires, &wanted)).ok_or(Obstacle::TooExpensive)?);
            names.push(source.describe(&self.lowering));
        }
        self.lowering.orders.note(&input.table, &input.order);
        let (table, wires) = (input.table.clone(), input.wires.clone());
        let method = Method::OnSets { basis, planes, description: names.join(", ") };
        Ok(self.add(Part { wires, effects, ..Part::new(method, vec![input], table) }))
    }

    /// The fault of a query on this basis if one of its sets has lost rows.
    pub(super) fn overflows(&mut self, basis: usize) -> Faults {
        let mut faults = Faults::default();
        for (Source { rows: SizedSet { table_group, extent, .. }, .. }, stand_in) in self.sources_of(basis) {
            let Lowering { circuit: c, schema, .. } = &mut self.lowering;
            let plane = schema.table_groups[table_group].layout.overflow_plane();
            let has_overflowed = c.stored(stand_in, plane, Shape::new(extent.chunks, extent.len));
            faults.raise_false_bound(c, has_overflowed);
        }
        faults
    }

    /// The `wanted` planes of a source, in order to count their cost.
    fn trial_planes(&mut self, source: &Source, wanted: PlanesRead<'_>) -> Option<Vec<Wire>> {
        let (planes, ..) = self.apart(|Search { lowering, .. }| {
            let step = lowering.begin(source.describe(lowering), Purpose::Order);
            let planes = source.planes(lowering, wanted);
            lowering.end(step, []);
            planes
        });
        Some(planes?.into_values().collect())
    }

    /// Whether to cut the `working` basis could take less than it saves of the `best` part, which is on the basis `first`.
    fn may_pay_to_cut(
        &mut self,
        working: usize,
        first: usize,
        reads: &BTreeMap<usize, Reads>,
        best: &Rc<Part>,
    ) -> bool {
        // Fewer rows save no rounds, and nothing in the parts that have chosen their own rows.
        let (costs, paid) = (self.lowering.circuit.costs, self.paid.len());
        let own_rows =
            best.with_all_inputs().into_iter().filter(|it| it.is_on_sets() && !Rc::ptr_eq(it, best));
        own_rows.for_each(|part| self.pay_for(&part));
        let weight = u128::from(costs.weigh_counted(Cost { rounds: 0, ..self.cost(&best.wires) }));
        self.paid.truncate(paid);
        self.sources_of(working).filter(|(source, _)| source.is_cut).any(|(source, _)| {
            let table_group = source.rows.table_group;
            let own = self.sources_of(first).find(|(it, _)| it.rows.table_group == table_group);
            let (dataset, all) = own
                .map_or((table_group, rows_of(self.lowering.whole, table_group)), |(it, stand_in)| {
                    (stand_in, it.len())
                });
            let saved =
                (weight * all.saturating_sub(source.rows.extent.rows) as u128 / all.max(1) as u128) as u64;
            let Some(reads) = reads.get(&table_group).filter(|_| saved > costs.weigh_moves(all, 1)) else {
                return false;
            };
            let mut wanted = self.lowering.circuit.planes_read(&best.wires, dataset);
            wanted.retain(|plane, _| reads.planes.contains(plane));
            self.trial_planes(&source, (&best.wires, &wanted))
                .is_some_and(|planes| costs.weigh_counted(self.cost(&planes)) < saved)
        })
    }

    /// Whether the present rows have something that the sets of the basis `first` lack, and that could make up for their
    /// length: projections of the tables that are read, or an order for the sorts of the `best` part.
    fn has_help(
        &mut self,
        first: usize,
        reads: &BTreeMap<usize, Reads>,
        best: &Rc<Part>,
        contest: &mut Contest,
    ) -> bool {
        let sizes = self.lowering.sizes.clone();
        let may_move = contest.weight_to_beat(self) > self.least_to_move();
        let sorts = self.lowering.steps.any_sorts(&self.lowering.circuit, &best.steps);
        self.sources_of(first).any(|(Source { rows: SizedSet { table_group, .. }, .. }, _)| {
            let Some(Reads { set: Set(tables), .. }) = reads.get(&table_group) else { return false };
            let projected = tables.keys().filter(|&&table| sizes.has_projection(table)).count();
            let has_order = sorts && sizes.orders_of(table_group).next().is_some();
            projected == tables.len() || may_move && (projected > 0 || has_order)
        })
    }

    /// No plan that moves the rows of the present basis weighs less than this.
    pub(super) fn least_to_move(&self) -> u64 {
        let rows = self.lowering.sizes.table_groups.iter().map(|extent| extent.chunks * extent.len);
        self.lowering.circuit.costs.weigh_moves(rows.filter(|&rows| rows > 0).min().unwrap_or(0), 1)
    }

    /// Replaces the stand-ins below the `wires` of the `root`, and adds a step for each set to its `steps`.
    pub(super) fn read_sets(&mut self, root: &Rc<Part>, wires: &mut Vec<Wire>, steps: &mut Vec<StepId>) {
        let mut bases = Vec::from_iter(root.with_all_inputs().iter().filter_map(|part| match part.method {
            Method::OnSets { basis, .. } => Some(basis),
            _ => None,
        }));
        bases.sort_unstable();
        bases.dedup();
        let (mut planes, readers) = (BTreeMap::new(), steps.clone());
        for (source, stand_in) in Vec::from_iter(bases.into_iter().flat_map(|basis| self.sources_of(basis))) {
            let ((), _, own) = self.apart(|Search { lowering, .. }| {
                let wanted = lowering.circuit.planes_read(wires, stand_in);
                let step = lowering.begin(source.describe(lowering), Purpose::Order);
                // The readers of a part may have come to want a plane that the stored set lacks.
                let anew = Source { dataset: source.rows.table_group, is_cut: true, ..source.clone() };
                let own = source
                    .planes(lowering, (wires, &wanted))
                    .or_else(|| anew.planes(lowering, (wires, &wanted)));
                let own = own.expect("the timeline has every plane");
                lowering.end(step, own.values().copied());
                planes.extend(own);
            });
            steps.extend(own);
        }
        let Lowering { circuit, steps: all, .. } = &mut self.lowering;
        all.precede(&steps[readers.len()..], &readers);
        all.claim_gates(circuit, steps);
        if !planes.is_empty() {
            *wires = circuit.substituted(wires, &planes);
        }
    }
}

impl Part {
    pub(super) fn is_on_sets(&self) -> bool {
        matches!(self.method, Method::OnSets { .. })
    }

    /// If it runs on sets: the planes that it reads of them.
    pub(super) fn wires_of_sets(&self) -> &[Wire] {
        if let Method::OnSets { planes, .. } = &self.method { planes } else { &[] }
    }
}

fn rows_of(sizes: &Sizes, dataset: usize) -> usize {
    sizes.extents().nth(dataset).map_or(0, |extent| extent.chunks * extent.len)
}

fn smallest_stored(sizes: &Sizes, table_group: usize, reads: &Reads) -> Option<Source> {
    let sets = sizes.sets_of(table_group);
    let covering = sets.filter(|(stored, rows)| {
        rows.set.covers(&reads.set) && stored.has_planes(reads.planes.iter().copied())
    });
    let (stored, rows) = covering.min_by_key(|(_, rows)| rows.extent.rows)?;
    Some(Source { rows: rows.clone(), dataset: stored.dataset, is_cut: false })
}

impl Source {
    /// Its rows, with their padding.
    fn len(&self) -> usize {
        self.rows.extent.chunks * self.rows.extent.len
    }

    fn describe(&self, lowering: &Lowering<'_>) -> String {
        let kind = if self.is_cut { "working" } else { "stored" };
        format!("{kind} set of {}: {} rows", self.rows.set.describe(lowering.schema), self.rows.extent.rows)
    }

    /// What is to replace the `wanted` planes of the timeline, or what is made of them, unless a stored set lacks one.
    fn planes(
        &self,
        Lowering { circuit: c, schema, whole, .. }: &mut Lowering<'_>,
        wanted: PlanesRead<'_>,
    ) -> Option<BTreeMap<Wire, Wire>> {
        let stand_ins = c.read_as(BTreeMap::new());
        let stored = SetPlanes::stored(c, schema, whole, self.dataset);
        c.read_as(stand_ins);
        match self.is_cut {
            true => stored.cut(c, schema, &self.rows, wanted),
            false => wanted.1.iter().map(|(plane, &wire)| Some((wire, *stored.planes.get(plane)?))).collect(),
        }
    }
}
