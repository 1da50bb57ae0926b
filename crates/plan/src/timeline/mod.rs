//! Queries whose joins are all on the key, answered by scans along the timeline.
//!
//! The work has two halves. First the relational tree is put in a normal form ([`form`]), in which a
//! join is just several row variables of one key, and a subquery is a fold over some of them. That
//! takes no decisions: [`translate`], [`joins`], [`groups`], [`partitions`], [`algebra`]. Then the values
//! that the result needs are turned into gates, each at the rows where it is wanted ([`evaluate`]). There
//! a fold is rewritten until scans can do it ([`folds`], [`ties`], [`split`]), and where there are
//! several ways, each is built and counted, and the cheapest kept. Work on a small table may
//! be done in its projection ([`copies`], [`exports`]).
//!
//! No rule takes a key to be unique. Where none applies the answer is [`NoRule`], and the caller sorts.

mod algebra;
mod calendar;
mod copies;
mod describe;
mod evaluate;
mod exports;
mod folds;
mod form;
mod groups;
mod joins;
mod layers;
pub mod linear;
mod offsets;
mod output;
mod partitions;
mod parts;
mod picks;
mod scalars;
mod sharpen;
mod split;
mod tie_breakers;
mod ties;
mod translate;
mod windows;

use std::collections::BTreeMap;
use std::rc::Rc;

use trefoil_gates::Wire;
use trefoil_ingest::Projection;
use trefoil_operators::dated::Timeline;
use trefoil_operators::segments::Segments;
use trefoil_operators::{Table, Value};
use trefoil_sql::{ColumnId, ColumnSet, Rel};

use crate::lower::Lowering;
use copies::Site;
use form::{Form, Row};

/// Scans that take a larger circuit than this are no better than a sort.
const MAX_OPERATIONS: usize = 1 << 20;

/// The query has a shape that scans cannot do.
struct NoRule;

type Planned<T> = Result<T, NoRule>;

/// The planning of one relation on one table group's timeline.
struct Planner<'a, 'b> {
    lowering: &'a mut Lowering<'b>,
    table_group: usize,
    copies: Vec<Rc<Projection>>,
    /// Where gates are being made.
    site: Site,
    /// The rows there.
    timeline: Rc<Timeline>,
    /// The rows of each site that has been used.
    timelines: BTreeMap<Site, Rc<Timeline>>,
    /// For some tables, a variable for all their rows.
    table_rows: BTreeMap<usize, Row>,
    form: Form,
    /// The variable for the first row of each key, once it is needed.
    head: Option<Row>,
    /// The columns that have been worked out, and at which rows.
    values: BTreeMap<(ColumnId, Row, Site), Value>,
    /// For a wire that is set in the first row of each key with a flagged row: those keys, and the flag.
    flagged_keys: BTreeMap<Wire, (Segments, Wire)>,
    /// The columns of relations with one row.
    globals: Vec<Value>,
    /// The size of the circuit at which the rules give up.
    max_operations: usize,
}

/// The rows of `rel`, if scans can make them. Columns other than those `needed` may be NULL.
pub(crate) fn lower(lowering: &mut Lowering<'_>, rel: &Rel, needed: &ColumnSet) -> Option<Table> {
    let mut leaf = rel;
    while let Some(input) = leaf.inputs().into_iter().find(|input| reads_a_table(input)) {
        leaf = input;
    }
    let Rel::Scan { table, .. } = leaf else { return None };
    let table_group = lowering.schema.tables[*table].table_group;
    let layout = &lowering.schema.table_groups[table_group].layout;
    let timeline = Timeline::stored(
        &mut lowering.circuit,
        table_group,
        layout,
        lowering.sizes.table_groups[table_group],
    )?;
    let timeline = Rc::new(timeline);
    let copies =
        Projection::all(lowering.schema, lowering.sizes, table_group).into_iter().map(Rc::new).collect();
    let [is_key_nullable, is_date_nullable] =
        [&layout.key, &layout.order].map(|field| field.as_ref().is_some_and(|field| field.null.is_some()));
    let form = Form::new(lowering.ids.clone(), is_key_nullable, is_date_nullable);

    let max_operations = lowering.circuit.size() + MAX_OPERATIONS;
    let faults = lowering.faults.clone();
    let mut planner = Planner {
        lowering,
        table_group,
        copies,
        site: None,
        timelines: BTreeMap::from([(None, timeline.clone())]),
        timeline,
        table_rows: BTreeMap::new(),
        form,
        head: None,
        values: BTreeMap::new(),
        flagged_keys: BTreeMap::new(),
        globals: Vec::new(),
        max_operations,
    };
    let table = planner.table(rel, needed).ok();
    if table.is_none() {
        lowering.faults = faults;
    }
    table
}

fn reads_a_table(rel: &Rel) -> bool {
    matches!(rel, Rel::Scan { .. }) || rel.inputs().into_iter().any(reads_a_table)
}
