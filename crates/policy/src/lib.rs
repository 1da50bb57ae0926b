//! The disclosure policy: what an answer may say. docs/policy.md has the rules.
//!
//! Nothing here sees data. [`Disclosure::guard`] takes a query in normal form, and does two things:
//!
//! 1. Without a steward's approval, it refuses all that is not on the allow-list (`self_service`).
//! 2. It adds counts of the patients behind each value, which the parties compute like any other column.
//!
//! Each relation is either *rows*, which each tell about somebody (`rows`), or *cells*, which are made of
//! aggregates and constants. Where rows become cells, each gets its *supports*: counts of the patients behind it
//! (`counting`). For those, each value is followed back to the rows that it comes from: to those of other patients
//! (`borrowed`, `members`, `estimates`), or to none (`constants`). Supports follow the values through the rest of the query (`cells`). The answer
//! must be cells, and a value in it is small if a support is below the network's least cell (`answer`).

mod answer;
mod borrowed;
mod cells;
mod complements;
mod constants;
mod counting;
mod distinct_rows;
mod empty;
mod errors;
mod estimates;
mod joins;
mod lineage;
mod members;
mod rows;
mod scales;
mod self_service;
mod splits;
mod subqueries;
pub mod template;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trefoil_schema::Schema;
use trefoil_sql::{
    ColumnId, ColumnIds, ColumnSet, Comparison, Field, Function, JoinKind, Rel, Scalar, SqlError, Statement,
    Ties, Type, break_ties,
};

pub use answer::Guarded;
use cells::Cells;
use constants::StandIn;
use distinct_rows::DistinctRows;
use joins::Matches;
use lineage::Lineage;
use rows::Rows;
use scales::Scales;
use splits::Split;
use subqueries::{Overall, Shared};

/// What the policy demands of one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    /// The fewest patients behind any value in an answer.
    pub min_cell: u32,
    pub clearance: Clearance,
    /// Whether a value with nobody behind it is shown. If not, none looks like a few.
    pub shows_zeros: bool,
    /// Whether the researcher has asked to mask small cells. If not, one of them withholds the answer.
    pub suppresses: bool,
}

/// Which queries a researcher may ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clearance {
    /// Those on the allow-list.
    SelfService,
    /// Any aggregate. A steward has approved the study, or the query.
    Approved,
}

/// How self-service finds the patients outside all the groups of several joins, or of one on more than equalities.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outside {
    /// Exactly, on a copy of the joins, which has to be planned too.
    Counted,
    /// From the sum of the groups' patients, though groups can share some.
    Summed,
}

impl Disclosure {
    /// The defaults for a researcher without an approval.
    pub fn self_service(min_cell: u32) -> Disclosure {
        let clearance = Clearance::SelfService;
        Disclosure { min_cell, clearance, shows_zeros: false, suppresses: false }
    }

    /// The defaults for a researcher with one.
    pub fn approved(min_cell: u32) -> Disclosure {
        Disclosure { clearance: Clearance::Approved, shows_zeros: true, ..Disclosure::self_service(min_cell) }
    }

    /// Refuses a query that may not be asked, and adds to any other the checks that depend on data.
    pub fn guard(
        self,
        rel: Rel,
        fields: &[Field],
        implied_order: &ColumnSet,
        outside: Outside,
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<Guarded> {
        let mut rel = with_copies(rel, fields, schema, ids)?;
        if self.clearance == Clearance::SelfService {
            rel = without_guards(rel, fields, schema, ids);
        }
        let rel = empty::without_rows(rel, fields, schema, ids);
        // A `CHAR(n)` key is the patient, however it is padded. The answer trims it again, for the counts too.
        let rel = rel.without_trimming(schema);
        let is_self_service = self.clearance == Clearance::SelfService;
        if is_self_service {
            self_service::check(&rel, schema, self.suppresses)?;
        }
        let with_ties = (!is_self_service && rel.has_open_ties()).then(|| rel.clone());
        let mut guard = Guard::new(self, outside, schema, ids);
        let guarded = guard.answer(rel, fields, implied_order)?;
        // A copy that counts patients must choose among peers as its original does. Self-service has no open ties.
        let Some(rel) = with_ties.filter(|_| guard.copies_ties) else { return Ok(guarded) };
        let rel = break_ties(rel, &fields.iter().map(|field| field.column).collect(), Ties::All, ids);
        Guard::new(self, outside, schema, ids).answer(rel, fields, implied_order)
    }

    /// Refuses a query on a snapshot of `schema`, unless the `stricter` declarations of the same tables allow it and
    /// ask for the same checks. They cannot add any, since only some parties may have them yet.
    pub fn check_stricter(self, query: Statement, schema: &Schema, stricter: &Schema) -> Result<()> {
        let guarded = |schema| {
            let (rel, mut ids) = (query.rel.clone(), query.ids.clone());
            self.guard(rel, &query.fields, &query.implied_order, Outside::Counted, schema, &mut ids)
        };
        if guarded(stricter)? == guarded(schema)? {
            return Ok(());
        }
        Err(refusal(
            "a later schema declares what this query reads more strictly than the snapshot's own",
            "ask on the newest snapshot, once the change of schema is complete",
        ))
    }

    /// Refuses a plan in which rows can raise errors with these messages, unless a steward has approved it.
    pub fn check_row_faults<'m>(self, messages: impl Iterator<Item = &'m str>) -> Result<()> {
        match self.clearance {
            Clearance::SelfService => self_service::check_faults(messages),
            Clearance::Approved => Ok(()),
        }
    }

    /// What the researcher is told when one of [`Guarded::small_filters`] withholds the answer.
    pub fn small_filter_message(self) -> String {
        if !self.suppresses {
            return self.withheld_message();
        }
        let least = self.min_cell;
        let why = match self.clearance {
            Clearance::SelfService => format!(
                "a table's filter leaves out fewer than {least} patients, or the conditions together do, or a filter picks \
                 so few. That masks the cells, and they decide which rows there are or their order, or a window or a LIMIT \
                 reads them beside others. Change the filter; or leave out HAVING, and order by the keys"
            ),
            Clearance::Approved => format!(
                "the parties cannot tell whether a row has {least} patients, since an outer join repeats it for a few \
                 matches before a window, a LIMIT, a union or a join. Bring the matches down to one for each row"
            ),
        };
        let why = format!(
            "{why}. Or a small cell would take large rows with it, through HAVING, a join, a subquery, an outer join, a window, an inner \
             LIMIT or the other groups, that decides which rows there are or their order: use wider groups there, or leave \
             that step out. Where zeros are hidden, a large row with no match does that too: write a JOIN for IN"
        );
        format!(
            "withheld by the disclosure policy: {why}. Or else an outer join's condition reads a small cell of a row that \
             it keeps: join on that row's keys. Or a small row masks a window in all partitions, and the window decides \
             which rows there are or their order: compute it before any union or join, and partition it by keys"
        )
    }

    /// What the researcher is told when the answer is withheld.
    pub fn withheld_message(self) -> String {
        let but = if self.clearance == Clearance::SelfService { " in it or outside it" } else { "" };
        let or_none = if self.shows_zeros { "" } else { ", or none" };
        format!(
            "withheld by the disclosure policy: a cell has fewer than {} patients{but}{or_none}. Use wider groups; \
             or, to mask such cells, put `SET small_cells = 'mark';` before the query",
            self.min_cell
        )
    }
}

/// The most tables that a query may read, counted once for each use.
const MAX_COPIED_TABLES: usize = 500;

type Result<T> = std::result::Result<T, SqlError>;

/// The checks depend on what each use of a CTE does with its rows, so each use gets a copy.
fn with_copies(rel: Rel, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Result<Rel> {
    if !rel.has_shared() {
        return Ok(rel);
    }
    if rel.copied_size() > MAX_COPIED_TABLES {
        let why = format!(
            "with each CTE written out wherever it is used, the query reads over {MAX_COPIED_TABLES} tables"
        );
        return Err(refusal(why, "use each large CTE once, or split the query"));
    }
    let wanted = fields.iter().map(|field| field.column).collect();
    Ok(trefoil_sql::normalize(rel.with_copies(ids), &wanted, schema, ids))
}

/// A guard lets any row that reaches a subquery decide whether it fails. Without one, it fails or not by its own cells.
fn without_guards(rel: Rel, fields: &[Field], schema: &Schema, ids: &mut ColumnIds) -> Rel {
    let mut had_guard = false;
    let rel = rel.rewrite(&mut |node| match (node.is_guard(), node) {
        (true, Rel::Join { left, .. }) => {
            had_guard = true;
            *left
        }
        (_, node) => node,
    });
    let wanted = fields.iter().map(|field| field.column).collect();
    if had_guard { trefoil_sql::normalize(rel, &wanted, schema, ids) } else { rel }
}

fn refusal(why: impl std::fmt::Display, help: impl Into<String>) -> SqlError {
    SqlError {
        message: format!("refused by the disclosure policy: {why}"),
        span: None,
        help: Some(help.into()),
    }
}

/// What is known about a relation.
enum Known {
    Rows(Rows),
    Cells(Cells),
}

/// Where a relation stands in its query.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// Each of its rows becomes a row of the answer, or is left out.
    Shown,
    /// It is joined to others, and nothing else reads it.
    Joined,
    /// A window, a limit or a test for matches reads it, but no aggregate.
    Inside,
    Aggregated,
    /// It is joined to rows, so its groups stay rows too.
    AmongRows,
}

/// The adding of the checks to one query.
struct Guard<'a> {
    disclosure: Disclosure,
    is_self_service: bool,
    outside: Outside,
    schema: &'a Schema,
    ids: &'a mut ColumnIds,
    lineage: Lineage<'a>,
    scales: Scales,
    /// The whole query, without its checks.
    query: Rel,
    overall: Vec<Overall>,
    shared: Vec<Shared>,
    /// See [`Guarded::small_filters`].
    small_filters: Vec<(Rel, ColumnId)>,
    /// The outer joins whose matches have not been checked yet.
    unchecked: Vec<Matches>,
    /// Likewise the groupings (see `splits`), and the keys that split any.
    splits: Vec<Split>,
    split_keys: ColumnSet,
    /// For a support that is one of the query's own counts of patients, that count.
    counts: BTreeMap<ColumnId, ColumnId>,
    /// The ranks and the numbers that windows have given to rows.
    ranks: ColumnSet,
    /// Whether a window, a limit or a test for matches will read the cells at hand beside other rows.
    is_compared: bool,
    /// Whether suppression could leave a row out of the answer for the relation at hand, and not just mask a value.
    can_lose_rows: bool,
    /// The supports that withhold the answer wherever they would leave out a large row.
    checked: ColumnSet,
    /// The supports of cells that have filtered the rows of an aggregate.
    summed_up: ColumnSet,
    /// The aggregates that are zero just if nobody is behind them.
    tallies: ColumnSet,
    /// The supports of a page whose rows are all large, or all small.
    paged: ColumnSet,
    distinct_rows: Vec<DistinctRows>,
    /// The columns of each key of a full join, and the supports or the patients that they need only when read apart.
    merged_keys: BTreeMap<Vec<ColumnId>, ColumnSet>,
    /// What can stand in for the data in each column, and the columns that have been added to say where.
    stand_ins: BTreeMap<ColumnId, StandIn>,
    flags: ColumnSet,
    /// The supports of the cells that a join or a window has copied to many rows.
    repeated: ColumnSet,
    /// The supports of which, in any two rows, one counts all the patients of the other. The greatest is then exact.
    nested: ColumnSet,
    /// Those of which that holds within each partition of a window, with its keys.
    nested_within: BTreeMap<ColumnId, ColumnSet>,
    /// No column, but how often each row is there, which a patient can bear on as on a column.
    multiplicity: ColumnId,
    /// The row numbers that stand for patients, each with its table.
    numbered: BTreeMap<ColumnId, usize>,
    /// Whether any count so far can be unknown (see `estimates`).
    has_estimates: bool,
    /// Whether a support can be small though the row or the cell that rests on it is large (see `estimates`).
    doubts_small: bool,
    /// Whether any relation that has been copied to count patients has to choose among peers.
    copies_ties: bool,
}

impl<'a> Guard<'a> {
    fn new(
        disclosure: Disclosure,
        outside: Outside,
        schema: &'a Schema,
        ids: &'a mut ColumnIds,
    ) -> Guard<'a> {
        Guard {
            disclosure,
            is_self_service: disclosure.clearance == Clearance::SelfService,
            outside,
            schema,
            multiplicity: ids.fresh(Type::Integer),
            ids,
            lineage: Lineage::default(),
            scales: Scales::default(),
            query: Rel::one_row(),
            overall: Vec::new(),
            shared: Vec::new(),
            small_filters: Vec::new(),
            unchecked: Vec::new(),
            splits: Vec::new(),
            split_keys: ColumnSet::new(),
            counts: BTreeMap::new(),
            ranks: ColumnSet::new(),
            is_compared: false,
            can_lose_rows: disclosure.suppresses,
            checked: ColumnSet::new(),
            summed_up: ColumnSet::new(),
            tallies: ColumnSet::new(),
            paged: ColumnSet::new(),
            distinct_rows: Vec::new(),
            merged_keys: BTreeMap::new(),
            stand_ins: BTreeMap::new(),
            flags: ColumnSet::new(),
            repeated: ColumnSet::new(),
            nested: ColumnSet::new(),
            nested_within: BTreeMap::new(),
            numbered: BTreeMap::new(),
            has_estimates: false,
            doubts_small: false,
            copies_ties: false,
        }
    }

    /// `rel` with the columns that the checks need.
    fn relation(&mut self, rel: Rel, place: Place) -> (Rel, Known) {
        if rel.is_guard()
            && let Rel::Join { kind, left, right, on } = rel
        {
            let (left, known) = self.relation(*left, place);
            return (left.join(kind, *right, on), known);
        }
        let rel = self.note_distinct_rows(rel);
        let (mut node, known) = self.inputs(rel, place);
        // Any other operator takes the matches that repeat a row for a reason why it is there.
        if !matches!(node, Rel::Filter { .. } | Rel::Project { .. } | Rel::Aggregate { .. }) {
            for input in &known {
                if let Known::Cells(cells) = input {
                    self.check_matches(&cells.repeating);
                    self.check_splits(&cells.repeating);
                }
            }
        }
        // A union gives the supports new names, by which no aggregate would know them.
        for (input, known) in node.inputs().into_iter().zip(&known) {
            if let (Rel::UnionAll { .. }, Known::Cells(cells)) = (&node, known) {
                let own = Cells { row: &cells.row - &self.summed_up, ..cells.clone() };
                self.check_deciding(input, &own, &(&cells.row & &self.summed_up));
            }
        }
        self.lineage.follow(&node, self.schema);
        self.scales.follow(&node);
        let stand_ins = self.follow_constants(&mut node);
        let guarded = if self.makes_cells(&node, &known, place) {
            let (node, cells) = self.counted(node, known, place);
            (node, Known::Cells(cells))
        } else if self.stays_cells(&node, &known) {
            let inputs = Vec::from_iter(known.into_iter().map(Known::into_cells));
            let (node, cells) = self.of_cells(self.without_small_errors(node, &inputs), inputs, place);
            self.check_shared(&cells);
            (node, Known::Cells(cells))
        } else {
            let (node, rows) = self.of_rows(node, known);
            (node, Known::Rows(rows))
        };
        self.stand_ins.extend(stand_ins);
        if let (rel, Known::Cells(cells)) = &guarded
            && rel.is_unique_on(&ColumnSet::new())
        {
            self.nested.extend(cells.all());
        }
        guarded
    }

    /// `rel` with the checks added to its inputs, and what is known of those.
    fn inputs(&mut self, rel: Rel, place: Place) -> (Rel, Vec<Known>) {
        let below = match &rel {
            Rel::Filter { .. } | Rel::Project { .. } | Rel::UnionAll { .. } => place,
            Rel::Aggregate { keys, .. } if keys.is_empty() => Place::Aggregated,
            Rel::Aggregate { .. } => place.max(Place::Aggregated),
            Rel::Join { kind, .. } if kind.keeps_right_columns() => place.max(Place::Joined),
            _ => place.max(Place::Inside),
        };
        let is_join = matches!(rel, Rel::Join { .. }) && below != Place::AmongRows;
        let is_shown_union = matches!(rel, Rel::UnionAll { .. }) && place == Place::Shown;
        let mut unguarded: Vec<Rel> = rel.inputs().into_iter().filter(|_| is_join).cloned().collect();
        // What each input has read into its rows.
        let (mut known, mut overall) = (Vec::new(), Vec::new());
        let was_compared = self.is_compared;
        self.is_compared |= place == Place::Inside && rel.inputs().len() > 1;
        // The input whose rows only make values.
        let summed_up = match &rel {
            Rel::Aggregate { keys, .. } if keys.is_empty() => Some(0),
            Rel::Join { kind, .. } if *kind == JoinKind::Single || !kind.keeps_right_columns() => Some(1),
            Rel::Join { kind: JoinKind::Left, right, .. } if right.is_unique_on(&ColumnSet::new()) => Some(1),
            _ => None,
        };
        let mut node = rel.map_inputs(&mut |input| {
            let (first, outside) = (self.overall.len(), self.can_lose_rows);
            self.can_lose_rows &= summed_up != Some(known.len());
            let (input, of_input) = self.relation(input, below);
            self.can_lose_rows = outside;
            known.push(of_input);
            overall.push(self.overall.split_off(first));
            input
        });
        self.is_compared = was_compared;
        let (makes_cells, stays_cells) =
            (self.makes_cells(&node, &known, place), self.stays_cells(&node, &known));
        // Only now is it known that groups are joined to rows. As rows themselves, they say who is behind each.
        let is_groups = |side: &usize| {
            matches!(&known[*side], Known::Cells(cells) if !cells.is_public())
                && !node.inputs()[*side].is_unique_on(&ColumnSet::new())
        };
        if let Some(side) = (0..unguarded.len()).find(is_groups)
            && !makes_cells
            && !stays_cells
            && let Rel::Join { left, right, .. } = &mut node
        {
            overall[side].clear();
            let input = if side == 0 { left } else { right };
            (**input, known[side]) = self.relation(unguarded.swap_remove(side), Place::AmongRows);
        }
        let (last, mut each) = (known.len().saturating_sub(1), known.iter_mut().zip(overall).enumerate());
        let node = node.map_inputs(&mut |input| {
            let (side, (known, overall)) = each.next().expect("it has the same inputs");
            // The rows of a public table become cells, and rest on the subqueries that they have read.
            let is_cells = stays_cells || makes_cells && side < last;
            let was_rows = is_cells && matches!(known, Known::Rows(_)) && !overall.is_empty();
            if was_rows {
                *known = Known::Cells(Cells::default());
            }
            match known {
                // What one input of a union has read bears on no other.
                Known::Cells(cells) if was_rows || is_shown_union => {
                    self.with_overall_supports(input, cells, &ColumnSet::new(), overall)
                }
                _ => {
                    self.overall.extend(overall);
                    input
                }
            }
        });
        (node, known)
    }

    /// Whether `node` sums up the rows of many patients.
    fn makes_cells(&self, node: &Rel, inputs: &[Known], place: Place) -> bool {
        match (node, inputs) {
            (Rel::Aggregate { keys, .. }, [Known::Rows(rows)]) => !self.keeps_rows_apart(keys, rows, place),
            (Rel::Join { kind: JoinKind::Group(_), .. }, [Known::Rows(left), Known::Rows(right)]) => {
                left.is_public && !right.is_public
            }
            (Rel::Join { kind, .. }, [Known::Cells(_), Known::Rows(_)]) => !kind.keeps_right_columns(),
            _ => false,
        }
    }

    /// Whether `node` reads only cells, or looks up their keys in a public table.
    fn stays_cells(&self, node: &Rel, inputs: &[Known]) -> bool {
        match (node, inputs) {
            (Rel::Scan { .. }, _) => false,
            (
                Rel::Join { .. },
                [Known::Cells(cells), Known::Rows(rows)] | [Known::Rows(rows), Known::Cells(cells)],
            ) => rows.is_public && !cells.row.is_empty(),
            (Rel::UnionAll { .. }, _) if inputs.iter().any(|input| matches!(input, Known::Cells(_))) => {
                inputs.iter().all(|input| !matches!(input, Known::Rows(rows) if !rows.is_public))
            }
            _ => inputs.iter().all(|input| matches!(input, Known::Cells(_))),
        }
    }

    /// Whether a support is too small. One that is NULL has nothing to hide.
    fn is_small(&self, support: Scalar) -> Scalar {
        let is_below = support.compare(Comparison::Lt, Scalar::integer(self.disclosure.min_cell.into()));
        coalesce(is_below, Scalar::FALSE)
    }

    /// A count of patients in the few bits that matter, for other operators to move.
    fn capped(&self, count: Scalar) -> Scalar {
        Scalar::Call(Function::Least, vec![count, Scalar::integer(self.disclosure.min_cell.into())])
    }

    /// Adds to a union a column with this value in each input.
    fn add_to_union(&mut self, union: &mut Rel, values: Vec<Scalar>) -> ColumnId {
        let Rel::UnionAll { inputs, columns } = union else { unreachable!("it is a union") };
        let id = self.ids.fresh(values[0].ty());
        let sources = inputs.iter_mut().zip(values).map(|(input, value)| input.materialize(value, self.ids));
        columns.push((id, sources.collect()));
        id
    }
}

impl Known {
    /// The rows of a table that the schema declares public rest on nobody.
    fn into_cells(self) -> Cells {
        if let Known::Cells(cells) = self { cells } else { Cells::default() }
    }
}

/// Makes sure that `node`, if it is a projection, does not drop `column`.
fn pass_through(node: &mut Rel, column: ColumnId) {
    if let Rel::Project { columns, .. } = node
        && columns.iter().all(|(id, _)| *id != column)
    {
        columns.push((column, column.into()));
    }
}

fn coalesce(value: Scalar, otherwise: Scalar) -> Scalar {
    Scalar::Call(Function::Coalesce, vec![value, otherwise])
}

/// `NULLIF(count, 0)`.
fn unless_zero(count: Scalar) -> Scalar {
    count.clone().compare(Comparison::Eq, Scalar::integer(0)).choose(Scalar::null(Type::Integer), count)
}
