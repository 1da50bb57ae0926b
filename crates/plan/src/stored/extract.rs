//! The circuit that makes an extract: its cohort, a flag for each of those patients' rows, and a compaction.

use trefoil_circuits::scan::{Direction, any_so_far};
use trefoil_circuits::sort::compact_in_turns;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_operators::{Ordered, Table, Value};
use trefoil_policy::Guarded;
use trefoil_schema::{Extent, Schema, Selection, Sizes};
use trefoil_sql::{ColumnId, ColumnIds, Field, SharedRel, Stored, normalize};

use super::making::{Making, ending, failure_flags};
use super::{Contents, Source, TableId, TableLayout, TableUse, Tables, id_of, needs_study, spelled, stored};
use crate::draft::{Drafter, Ending};
use crate::lower::Lowering;
use crate::search::{Search, Wanted};
use crate::{Options, PlanError, Purpose, Query, Sets, narrow};

/// So many planes are shuffled at once, which bounds what waits between stages.
const PLANES_A_TURN: usize = 96;

/// An extract's cohort, as the policy has left it.
pub(super) struct Cohort {
    query: Guarded,
    patient: ColumnId,
    ids: ColumnIds,
    /// It covers the cohort's definition and all of the policy's checks.
    pub id: TableId,
}

impl Cohort {
    pub fn guarded(source: &SharedRel, schema: &Schema, options: &Options) -> Result<Cohort, PlanError> {
        let mut ids = ColumnIds::default();
        let (rows, names) = source.rel.duplicate(&mut ids);
        let patient = names[&stored(source).columns[0]];
        let query = match needs_study(source, options)? {
            Some(disclosure) => disclosure.guard_cohort(rows, patient, schema, &mut ids)?,
            None => Guarded::open(normalize(rows, &[patient].into(), schema, &mut ids)),
        };
        let checks = query.withholding.iter().map(|(rel, flag)| spelled(rel, &[*flag]));
        let rows = spelled(&query.rel, &Vec::from_iter([patient].into_iter().chain(query.small_row)));
        let all = format!("{:?}", (id_of(source), rows, Vec::from_iter(checks)));
        Ok(Cohort { query, patient, ids, id: blake3::derive_key("trefoil extract", all.as_bytes()) })
    }
}

/// The extract that a plan ends in.
pub(crate) struct Extracting<'a> {
    stored: &'a Stored,
    /// The tables whose rows it has, and their timeline.
    tables: Vec<usize>,
    table_group: usize,
    extent: Extent,
}

/// The plan that stores the extract of this cohort.
pub(super) fn extract(
    source: &SharedRel,
    schema: &Schema,
    sizes: &Sizes,
    options: &Options,
) -> Result<Query, PlanError> {
    let Cohort { mut query, patient, mut ids, id } = Cohort::guarded(source, schema, options)?;
    let (stored, tables) = (stored(source), schema.extracted_tables());
    let (table_group, extent) = (
        schema.tables[tables[0]].table_group,
        schema.of_extract(&sizes.table_rows, stored.max_rows).1.table_groups[0],
    );
    let making = Making::Extract(Extracting { stored, tables, table_group, extent });

    // A cohort that is found among fewer rows would have to be merged back into the timeline, which costs far more.
    let (mut sizes, mut options) = (sizes.clone(), Options { sets: Sets::Never, ..options.clone() });
    sizes.structures.retain(|structure| matches!(structure.rows, Selection::All { .. }));
    options.sort.join_rows = stored.join_rows;

    let fields = [Field { name: String::new(), column: patient, declared: None }];
    let made_from = Tables::find(&stored.made_from, schema, &sizes, &options)?.beside(table_group);
    let Source { schema, sizes, options, tables } =
        &made_from.read_by(&mut query, &fields, (schema, &sizes, &options), &mut ids);
    let drafter = Drafter {
        schema,
        sizes,
        options,
        query: &Guarded { rel: narrow::keys(query.rel), ..query },
        fields: &fields,
        ids,
        numbers_keys: false,
        fit: None,
        making: Some(&making),
    };
    let (mut planned, layout) = drafter.plan().map_err(|refusal| refusal.error)?;
    let made = (stored.name.clone(), id, layout.expect("an extract has the network's columns"));
    planned.tables = TableUse { made: Some(made), ..tables.clone() };
    Ok(planned)
}

impl Extracting<'_> {
    /// The extract's planes, from the `patient` of each row of the `query`.
    pub fn build(&self, search: &mut Search<'_>, query: &Guarded, patient: ColumnId) -> (Vec<Wire>, Ending) {
        let Stored { name, max_rows, .. } = self.stored;
        let step =
            search.lowering.begin(format!("store the extract {name} in {max_rows} rows"), Purpose::Order);
        let mut cohort = self.checked_cohort(search, query, patient);
        let lowering = &mut search.lowering;
        let key = cohort.columns[&patient].without_derived_columns();
        cohort.valid = lowering.circuit.and(cohort.valid, !key.null);
        cohort.columns = [(patient, key)].into();

        let Lowering { circuit: c, schema, sizes, .. } = lowering;
        let layout = &schema.table_groups[self.table_group].layout;
        let of_table = |&table: &usize| {
            let key = schema.tables[table].key_column.expect("its patient is its key");
            Table::stored(c, schema, sizes, table, &[(patient, key)])
        };
        let tables = Vec::from_iter(self.tables.iter().map(of_table));
        let from = tables[0].shape;
        let planes = Vec::from_iter((0..layout.planes).map(|plane| {
            let is_empty = sizes.table_groups[self.table_group].chunks == 0;
            if is_empty { Wire::ZERO } else { c.stored(self.table_group, plane, from) }
        }));
        // The key's planes are the same in all tables, but each may know a narrower domain of them.
        let first_of_key = planes[layout.first_of_key.expect("the timeline has a key")];
        let keep = match tables.iter().any(|table| lies_in(&cohort, table, patient)) {
            true => in_key(c, from, first_of_key, cohort.valid),
            false => self.by_merging(lowering, &query.rel, cohort, &tables, patient),
        };

        let Lowering { circuit: c, faults, .. } = lowering;
        let is_real = c.xor_all(&Vec::from_iter(tables.iter().map(|table| table.valid)));
        let kept = Table { shape: from, valid: c.and(is_real, keep), columns: Default::default() };
        faults.raise_if_longer(c, &kept, *max_rows as u64, &self.overflow());
        let shape = Shape::new(self.extent.chunks, self.extent.len);
        let moved = &planes[..layout.batch_planes];
        let turns = moved.chunks(moved.len().div_ceil(moved.len().div_ceil(PLANES_A_TURN)));
        let rows =
            compact_in_turns(c, from, kept.valid, &Vec::from_iter([&[][..]].into_iter().chain(turns)), shape);
        let (faults, flags) = failure_flags(c, faults, shape);
        let has_failed = word::any(c, &flags);
        let rows = word::mask(c, !has_failed, &rows.wires);
        let wires = [trefoil_ingest::timeline_of(c, layout, shape, rows, true), flags].concat();
        lowering.end(step, wires.iter().copied());
        let (flags, contents) = (faults.len(), Contents::Extract { max_rows: *max_rows });
        ending(shape, wires, flags, Some(TableLayout { contents, faults }))
    }

    /// The rows of the `query`. Each of the policy's checks raises a fault.
    fn checked_cohort(&self, search: &mut Search<'_>, query: &Guarded, patient: ColumnId) -> Table {
        let cohort =
            search.rows(&query.rel, Wanted::columns(query.small_row.into_iter().chain([patient]).collect()));
        let mut checks = Vec::from_iter(query.small_row.map(|flag| (cohort.clone(), flag)));
        for (rel, flag) in &query.withholding {
            checks.push((search.rows(rel, Wanted::columns([*flag].into())), *flag));
        }
        let Lowering { circuit: c, faults, options, .. } = &mut search.lowering;
        for (rows, flag) in checks {
            let message = format!(
                "withheld by the disclosure policy: fewer than {} other patients decide whether somebody is in the \
                 extract {}; choose its patients by their own rows, or by larger groups",
                options.disclosure.expect("only the policy adds checks").min_cell,
                self.stored.name
            );
            let is_small = rows.columns[&flag].is_true(c);
            faults.raise(rows.shape, c.and(rows.valid, is_small), &message);
        }
        cohort
    }

    fn overflow(&self) -> String {
        let Stored { name, max_rows, .. } = self.stored;
        format!(
            "the extract {name} has more than {max_rows} rows; CREATE OR REPLACE it with a larger max_rows. To count \
             the rows, RESET extract and add up SELECT COUNT(*) FROM table WHERE patient IN (the extract's query) over the tables"
        )
    }

    /// Set in the rows of the `tables` whose patient is in a `cohort` that lies elsewhere, and is the result of `rel`.
    fn by_merging(
        &self,
        lowering: &mut Lowering<'_>,
        rel: &trefoil_sql::Rel,
        cohort: Table,
        tables: &[Table],
        patient: ColumnId,
    ) -> Wire {
        let mut cohort = lowering.general().tightened(rel, cohort);
        let Lowering { circuit: c, faults, .. } = lowering;
        let (max_rows, len) = (self.stored.max_rows, Extent::usual_len(self.stored.max_rows));
        // Only a list of constants can have patients without rows, and each of those then counts as one row.
        if cohort.shape.rows() > max_rows.next_multiple_of(len) {
            faults.raise_if_longer(c, &cohort, max_rows as u64, &self.overflow());
            cohort = cohort.compact(c, Shape::new(max_rows.div_ceil(len), len));
        }
        let (shape, is_real) =
            (tables[0].shape, c.xor_all(&Vec::from_iter(tables.iter().map(|it| it.valid))));
        let own_keys = Vec::from_iter(tables.iter().map(|it| it.columns[&patient].without_derived_columns()));
        let keys = Value::unify(c, &[&[cohort.columns[&patient].clone()], &own_keys[..]].concat());
        let keys = Vec::from_iter(keys.iter().map(|key| key.sort_key(c, false, false)));
        let choices =
            Vec::from_iter(tables.iter().zip(&keys[1..]).map(|(table, key)| (table.valid, &key[..])));
        let own = if keys[1..].iter().all(|key| *key == keys[1]) {
            keys[1].clone()
        } else {
            word::select(c, &choices)
        };

        let bare = |shape, valid| Table { shape, valid, columns: Default::default() };
        let cohort = Ordered::sort(c, &bare(cohort.shape, cohort.valid), &keys[..1]);
        // Each row that is not real takes the key before it. So all rows ascend, and keep their places among the cohort's.
        let timeline = Ordered {
            table: bare(shape, Wire::ONE),
            ..Ordered::sort_within(c, &bare(shape, is_real), &[own], 1)
        };
        let rows = shape.rows() + cohort.table.shape.rows();
        let len = Extent::usual_len(rows);
        let merged = Ordered::merge(c, &cohort, &timeline, Shape::new(rows.div_ceil(len), len));
        let is_found = merged.carry(c, 1).valid;
        compact_in_turns(c, merged.later.shape, merged.later.valid, &[&[is_found]], shape).wires[0]
    }
}

/// Whether each row of the `cohort` lies in a row of the `timeline` that has its `patient` as the key.
fn lies_in(cohort: &Table, timeline: &Table, patient: ColumnId) -> bool {
    let key = &timeline.columns[&patient];
    cohort.shape == timeline.shape
        && cohort.columns[&patient].is_in_order_of(key)
        && key.without_derived_columns().wires().iter().any(|wire| wire.as_constant().is_none())
}

/// Whether any row of the key has the `flag`.
fn in_key(c: &mut Circuit, shape: Shape, first_of_key: Wire, flag: Wire) -> Wire {
    let last_of_key = !c.shift_rows(shape, !first_of_key, -1);
    let [earlier, later] = [(Direction::Forward, first_of_key), (Direction::Backward, last_of_key)]
        .map(|(direction, entry)| any_so_far(c, shape, direction, entry, flag).through[0]);
    c.or(earlier, later)
}
