//! The pass over a query's tree, from the tables up, that adds the supports.

use std::collections::BTreeMap;
use std::rc::Rc;

use trefoil_schema::{Schema, TablePrivacy};
use trefoil_sql::{ColumnId, ColumnIds, ColumnSet, JoinKind, Rel, Scalar, SqlError, Type, WindowFunction};

use crate::constants::StandIn;
use crate::counting::{least, window};
use crate::distinct_rows::DistinctRows;
use crate::filters::Counted;
use crate::joins::can_repeat;
use crate::lineage::Lineage;
use crate::regrouped::Origin;
use crate::scales::Scales;
use crate::self_service::Bounds;
use crate::support::{Set, Support, Supports};
use crate::{Clearance, Disclosure, Dropped, SparseKeys};

/// A relation, and what its rows rest on.
pub(crate) type Side = (Rel, Supports);

/// What becomes of a relation's rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Place {
    /// They become rows of the answer, each by itself.
    Shown,
    /// So they do, but a window or an inner `LIMIT` reads them together.
    Listed,
    /// Their groups do.
    Grouped,
    /// They only make values.
    Value,
}

impl Place {
    /// The place of the right side of a join that stands here, if it `repeats` rows on the left or not.
    pub fn on_the_right(self, kind: &JoinKind, repeats: bool) -> Place {
        match kind {
            JoinKind::Inner | JoinKind::Full => self,
            JoinKind::Left if repeats && self < Place::Grouped => self,
            _ => Place::Value,
        }
    }

    /// The place of the input `at` of a `node` that stands here.
    fn below(self, node: &Rel, at: usize) -> Place {
        match node {
            Rel::Aggregate { keys, .. } if keys.is_empty() => Place::Value,
            Rel::Aggregate { .. } => self.max(Place::Grouped),
            Rel::Window { .. } | Rel::Sort { .. } => self.max(Place::Listed),
            Rel::Join { kind, right, on, .. } if at == 1 => self.on_the_right(kind, can_repeat(right, on)),
            _ => self,
        }
    }
}

/// The adding of the checks to one query.
pub(crate) struct Guard<'a> {
    pub disclosure: Disclosure,
    pub dropped: Dropped,
    pub schema: &'a Schema,
    pub ids: &'a mut ColumnIds,
    /// Whether the answer has a `LIMIT` or an `OFFSET`.
    pub is_paged: bool,
    /// What is known of each column.
    pub known: Known<'a>,
    /// For each [`Support::Total`], a relation of one row and its count. Only a copy may be added to the query.
    pub totals: Vec<(Rc<Rel>, ColumnId)>,
    /// The rows whose patients have been counted, without their columns' ids, so that none are counted twice.
    pub counted: Vec<(Counted, Support)>,
    pub findings: Findings,
}

/// What follows from the way that each column is made.
#[derive(Default)]
pub(crate) struct Known<'a> {
    pub lineage: Lineage<'a>,
    pub bounds: Bounds,
    pub scales: Scales,
    pub distinct_rows: Vec<DistinctRows>,
    /// What can stand in for the data in each column, and the columns that have been added to say where.
    pub stand_ins: BTreeMap<ColumnId, StandIn>,
    pub flags: ColumnSet,
    /// The flags of each column's terms.
    pub terms: BTreeMap<ColumnId, Vec<Scalar>>,
    /// The flags that say which branch of a union a row comes from.
    pub branches: ColumnSet,
    /// Those among them that a grouping has made.
    pub grouped_branches: ColumnSet,
    /// For a support that is one of the query's own counts of patients, that count.
    pub counts: BTreeMap<ColumnId, ColumnId>,
    /// For a group's own count of patients, the upper bounds of the supports that do not bear on whether it is large.
    pub sizes: BTreeMap<ColumnId, Vec<Scalar>>,
    /// Whom the upper bound on a group's own patients stands for.
    pub origins: BTreeMap<ColumnId, Origin>,
    /// The supports that count those who contribute to an aggregate.
    pub contributors: Set,
    /// The aggregates that are zero just if nobody is behind them.
    pub tallies: ColumnSet,
    /// The columns that are made of a list which has repeated patients' rows, and whether of nothing else.
    pub listed: BTreeMap<ColumnId, bool>,
    /// The columns that name a row's patient, or else are NULL.
    pub patients: ColumnSet,
    /// The row numbers that stand for patients, each with its table.
    pub numbered: BTreeMap<ColumnId, usize>,
}

/// What the pass finds, besides supports.
#[derive(Default)]
pub(crate) struct Findings {
    /// See [`crate::Guarded::withholding`].
    pub withholding: Vec<(Rel, ColumnId)>,
    /// See [`crate::Guarded::counts`].
    pub counts: ColumnSet,
    /// Whether the answer is likely to have far fewer rows than its keys allow.
    pub has_loose_bound: bool,
    /// See [`crate::Causes::picks_groups`].
    pub picks_groups: bool,
    /// Whether the answer's rows are groups of patients.
    pub has_groups: bool,
    /// See [`crate::Guarded::sparse_keys`].
    pub sparse_keys: Option<SparseKeys>,
    pub refusal: Option<SqlError>,
    /// Whether an answer without rows must be withheld, as one with a few patients' is.
    pub hides_no_rows: bool,
    /// Whether any relation that has been copied has to choose among peers.
    pub copies_ties: bool,
}

impl Guard<'_> {
    /// `rel` with the columns that the checks need.
    pub fn relation(&mut self, rel: Rel, place: Place) -> Side {
        if rel.is_guard()
            && let Rel::Join { kind, left, right, on } = rel
        {
            let (left, rows) = self.relation(*left, place);
            return (left.join(kind, *right, on), rows);
        }
        if let Rel::Sort { input, offset: 0, limit: None, .. } = rel {
            return self.relation(*input, place);
        }
        if let Rel::Shared { source, columns } = &rel {
            return self.stored(source, columns, place);
        }
        let rel = self.note_distinct_rows(self.with_values_counted(rel));
        let (places, mut inputs) = ([0, 1].map(|at| place.below(&rel, at)), Vec::new());
        let node = rel.map_inputs(&mut |input| {
            let (input, rows) = self.relation(input, places[inputs.len().min(1)]);
            inputs.push(rows);
            input
        });
        self.step(node, inputs, place)
    }

    /// The same for one `node`, whose inputs have been guarded.
    pub fn step(&mut self, mut node: Rel, inputs: Vec<Supports>, place: Place) -> Side {
        self.known.lineage.follow(&node, self.schema);
        self.known.bounds.follow(&node, self.schema);
        self.known.scales.follow(&node);
        let stand_ins = self.follow_constants(&mut node);
        if self.is_self_service() && inputs.iter().any(|it| it.is_personal) {
            self.share_branches_among_ties(&mut node);
            self.follow_terms(&mut node);
            self.follow_branches(&mut node);
            self.follow_lists(&node, &inputs);
        }
        // Any other step can help to pick the count that spells one patient's value.
        if !matches!(node, Rel::Project { .. }) {
            self.findings.counts = &self.findings.counts - &node.columns();
        }
        let is_grouping = matches!(node, Rel::Aggregate { .. });
        let (mut node, mut rows) = self.operator(self.without_small_errors(node, &inputs), inputs, place);
        self.known.stand_ins.extend(stand_ins);
        self.known.patients.extend(rows.copies.keys().copied().chain(crate::complements::patients_of(&rows)));
        if !rows.is_personal && (place < Place::Grouped || self.is_self_service()) {
            self.put_totals_beside(&mut node, &mut rows);
        }
        if is_grouping {
            self.note_sizes(&rows);
        }
        (node, rows)
    }

    fn operator(&mut self, node: Rel, mut inputs: Vec<Supports>, place: Place) -> Side {
        if let Rel::UnionAll { .. } = node {
            return self.united(node, &inputs, place);
        }
        let mut rows = inputs.pop().unwrap_or_default();
        let node = match node {
            Rel::Scan { table, columns } => return self.scan(table, columns),
            Rel::Aggregate { .. } => return self.grouped(node, rows, place),
            Rel::Window { .. } => return self.windowed(node, rows),
            Rel::Join { kind, left, right, on } => {
                return self.joined(kind, [(*left, inputs.remove(0)), (*right, rows)], on, place);
            }
            // Rule 2: within a row, a value rests on all that it reads.
            Rel::Project { input, mut columns } => {
                rows.columns = columns.iter().map(|(id, value)| (*id, rows.of_value(value))).collect();
                let copies = Vec::from_iter(
                    columns.iter().filter_map(|(id, value)| Some((*id, rows.patient_in(value)?))),
                );
                rows.copies.extend(copies);
                for support in rows.all() {
                    support.map_columns(|id| {
                        columns.extend(columns.iter().all(|it| it.0 != id).then_some((id, id.into())));
                        id
                    });
                }
                input.project(columns)
            }
            Rel::Filter { input, predicate } => {
                self.findings.picks_groups |= place < Place::Grouped;
                self.filtered(*input, &mut rows, predicate, place)
            }
            Rel::Sort { .. } => self.paged(node, &mut rows, place),
            node => node,
        };
        (node, rows)
    }

    /// Reads the patient, whether or not the query does. In a table that has none, each row stands for one.
    fn scan(&mut self, table: usize, mut columns: Vec<(ColumnId, usize)>) -> Side {
        let declared = &self.schema.tables[table];
        let (node, id) = if declared.privacy == TablePrivacy::Public {
            return (Rel::Scan { table, columns }, Supports::default());
        } else if let Some(place) = declared.counted_column() {
            // Rows of nobody would count as none.
            self.disclosure.shows_zeros &= !declared.columns[place].nullable;
            let id = self.find_or_add(&mut columns, place, Type::of(declared.columns[place].ty));
            (Rel::Scan { table, columns }, id)
        } else {
            let id = self.ids.fresh(Type::Integer);
            self.known.numbered.insert(id, table);
            (window(Rel::Scan { table, columns }, Vec::new(), vec![(id, WindowFunction::RowNumber)]), id)
        };
        (
            node,
            Supports {
                is_personal: true,
                own: [Support::Patient(id)].into(),
                copies: [(id, id)].into(),
                ..Supports::default()
            },
        )
    }

    pub fn is_self_service(&self) -> bool {
        self.disclosure.clearance == Clearance::SelfService
    }

    /// Whether a mask must not show where a small row is. Where zeros are shown, a count for each place tells that anyway.
    pub fn is_strict(&self) -> bool {
        self.is_self_service() || !self.disclosure.shows_zeros
    }

    pub fn least_cell(&self) -> Scalar {
        Scalar::integer(self.disclosure.min_cell.into())
    }

    /// A count of patients in the few bits that matter, for other operators to move.
    pub fn capped(&self, count: Scalar) -> Scalar {
        least([count, self.least_cell()])
    }

    /// See [`Rel::duplicate`].
    pub fn copy(&mut self, rel: &Rel) -> (Rel, BTreeMap<ColumnId, ColumnId>) {
        self.findings.copies_ties |= rel.has_open_ties();
        rel.duplicate(self.ids)
    }

    pub fn find_or_add<T: PartialEq>(
        &mut self,
        columns: &mut Vec<(ColumnId, T)>,
        wanted: T,
        ty: Type,
    ) -> ColumnId {
        if let Some((id, _)) = columns.iter().find(|(_, known)| *known == wanted) {
            return *id;
        }
        let id = self.ids.fresh(ty);
        columns.push((id, wanted));
        id
    }
}
