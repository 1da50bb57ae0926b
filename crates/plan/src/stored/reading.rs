//! Puts scans of the stored tables and extracts in the place of their definitions.
//!
//! Each is a timeline of its own. A query that reads nothing else is planned on those alone, and any other on a schema in
//! which they follow the network's.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_gates::Shape;
use trefoil_policy::Guarded;
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{
    ColumnId, ColumnIds, ColumnSet, Field, JoinKind, MAX_TABLES, Rel, SharedRel, StoredKind, normalize,
};

use super::{Contents, Source, TableId, TableUse, Tables, error, id_of, stored};
use crate::{Options, PlanError, Sets};

/// About what it takes for each row of a timeline to merge a stored table into it. A table whose definition takes less on
/// that timeline is computed there again, and is then joined by scans.
const GATES_TO_MERGE: u64 = 1500;

/// The numbers of shared relations that the query's text does not have begin here.
const FIRST_UNIQUE_SIDE: usize = usize::MAX / 2;

/// Rows that lie in one order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timeline {
    Network {
        table_group: usize,
    },
    /// An extract or a stored table.
    Stored(TableId),
}

impl Tables {
    /// The same, for a plan that reads this timeline of the network whatever its query does.
    pub(super) fn beside(self, table_group: usize) -> Tables {
        Tables { beside: Some(table_group), ..self }
    }

    /// The number of the table or the extract that holds the rows of `source`.
    fn holding(&self, source: &SharedRel) -> Option<usize> {
        let id =
            matches!(source.kind(), Some(StoredKind::Table | StoredKind::Cohort)).then(|| id_of(source))?;
        self.found.iter().position(|table| table.id == id || table.unguarded_id == id)
    }

    /// The tree for the policy, with the defining SQL of each table whose shares it is not to read.
    pub fn for_policy(
        &self,
        rel: Rel,
        fields: &[Field],
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<Rel, PlanError> {
        if rel.copied_size() > MAX_TABLES {
            let message =
                format!("with its saved tables written out, the query reads over {MAX_TABLES} tables");
            return Err(error(message, "split the query"));
        }
        let rel = rel.with_copies(ids);
        let rel = if self.found.is_empty() {
            rel.with_definitions(ids)
        } else {
            self.with_cheap_definitions(rel, schema, ids)
        };
        Ok(normalize(rel, &fields.iter().map(|field| field.column).collect(), schema, ids))
    }

    /// The tree with the definition of each table that is cheaper to compute on a timeline of the query than to merge with it.
    fn with_cheap_definitions(&self, rel: Rel, schema: &Schema, ids: &mut ColumnIds) -> Rel {
        let mut read = timelines(&rel, schema, &|_| None);
        read.extend(self.beside.map(|table_group| Timeline::Network { table_group }));
        let is_written_out =
            |source: &SharedRel| match self.holding(source).map(|it| &self.found[it].layout.contents) {
                Some(&Contents::Table { gates_a_row, .. }) => {
                    let own = defining_timelines(source, schema);
                    gates_a_row <= GATES_TO_MERGE && !own.is_empty() && own.is_subset(&read)
                }
                _ => source.kind() == Some(StoredKind::Table),
            };
        rel.with_copies_of(&is_written_out, ids)
    }

    /// The sum of what their definitions take for each row.
    pub(super) fn gates_a_row(&self) -> u64 {
        let of = |contents: &Contents| {
            if let Contents::Table { gates_a_row, .. } = contents { *gates_a_row } else { 0 }
        };
        self.found.iter().map(|table| of(&table.layout.contents)).fold(0, u64::saturating_add)
    }

    /// Has a guarded `query` scan the tables and extracts. Their flags fail it even where it does not.
    pub fn read_by(
        &self,
        query: &mut Guarded,
        fields: &[Field],
        (schema, sizes, options): (&Schema, &Sizes, &Options),
        ids: &mut ColumnIds,
    ) -> Source {
        let mut options = options.clone();
        if self.found.is_empty() {
            return Source {
                schema: schema.clone(),
                sizes: sizes.clone(),
                options,
                tables: TableUse::default(),
            };
        }
        let wanted = &query.rel.columns() | &fields.iter().map(|field| field.column).collect();
        let checks = query.withholding.iter_mut().map(|(rel, column)| (rel, ColumnSet::from([*column])));
        let mut trees = Vec::from_iter(checks.chain([(&mut query.rel, wanted)]));
        for (rel, _) in &mut trees {
            **rel = self.with_cheap_definitions(rel.take(), schema, ids);
        }

        let after_network = self.placed(schema, sizes, (schema.clone(), sizes.clone()));
        let reads_network = |rel: &Rel| {
            after_network.scanned(rel.clone(), &mut ids.clone()).fold(&|node, inputs: &[bool]| {
                matches!(node, Rel::Scan { table, .. } if *table < schema.tables.len())
                    || inputs.contains(&true)
            })
        };
        let are_read_alone = self.beside.is_none() && !trees.iter().any(|(rel, _)| reads_network(rel));
        let placed =
            if are_read_alone { self.placed(schema, sizes, Schema::of_saved([])) } else { after_network };

        let mut next_number = FIRST_UNIQUE_SIDE;
        for (rel, wanted) in trees {
            let tree = rel.take().rewrite(&mut |node| placed.with_unique_sides(node, &mut next_number, ids));
            let mut finished =
                |rel, wanted: &ColumnSet| normalize(placed.scanned(rel, ids), wanted, &placed.schema, ids);
            let tree = tree.map_shared(&mut finished);
            *rel = finished(tree, &wanted);
        }
        let Placed { schema, sizes, .. } = placed;
        let first_dataset = schema.table_groups.len() - self.found.len();
        for (dataset, table) in (first_dataset..).zip(&self.found) {
            let (extent, planes) =
                (sizes.table_groups[dataset], schema.table_groups[dataset].layout.planes..);
            let flag = |(plane, message)| (dataset, plane, Shape::new(extent.chunks, extent.len), message);
            options.tables.flags.extend(planes.zip(table.layout.faults.clone()).map(flag));
        }
        options.tables.first_timeline = Some(first_dataset);
        options.sets = if are_read_alone { Sets::Never } else { options.sets };
        let read = self.found.iter().map(|table| table.id).collect();
        Source {
            schema,
            sizes,
            options,
            tables: TableUse { read, first_dataset, are_read_alone, ..TableUse::default() },
        }
    }

    /// The tables and extracts of a `network` of these `sizes`, after the timelines of an earlier schema.
    fn placed<'a>(
        &'a self,
        network: &'a Schema,
        sizes: &Sizes,
        (mut schema, mut all): (Schema, Sizes),
    ) -> Placed<'a> {
        let mut first_tables = Vec::new();
        for table in &self.found {
            first_tables.push(schema.tables.len());
            let own = match &table.layout.contents {
                Contents::Table { table: saved, .. } => Schema::of_saved([(table.name.as_str(), saved)]),
                Contents::Extract { max_rows } => network.of_extract(&sizes.table_rows, *max_rows),
            };
            schema.append(&mut all, own);
        }
        Placed {
            tables: self,
            network,
            extracted: network.extracted_tables(),
            schema,
            sizes: all,
            first_tables,
        }
    }
}

/// The schema that a query is planned on, and the places of the stored tables and extracts in it.
struct Placed<'a> {
    tables: &'a Tables,
    network: &'a Schema,
    /// The network's tables that an extract has.
    extracted: Vec<usize>,
    schema: Schema,
    sizes: Sizes,
    first_tables: Vec<usize>,
}

impl Placed<'_> {
    /// The tree with scans for all that is stored, and with definitions for the rest.
    fn scanned(&self, rel: Rel, ids: &mut ColumnIds) -> Rel {
        let open = |rel: Rel, source: &SharedRel, ids: &mut ColumnIds| {
            let copy = rel.with_copies_of(&|other| other == source, ids);
            self.scanned(copy, ids)
        };
        match rel {
            Rel::Join { kind: JoinKind::Semi, left, right, .. }
                if let Some(rows) = self.extracted(&left, &right) =>
            {
                rows
            }
            Rel::Shared { ref source, ref columns } if source.stored.is_some() => {
                match self
                    .tables
                    .holding(source)
                    .map(|number| (number, &self.tables.found[number].layout.contents))
                {
                    Some((number, Contents::Table { places, .. })) => {
                        scan(self.first_tables[number], places, source, columns, ids)
                    }
                    _ => open(rel.clone(), source, ids),
                }
            }
            _ => rel.map_inputs(&mut |input| self.scanned(input, ids)),
        }
    }

    /// The semi join of a table's `rows` with a `cohort`, if an extract holds it. Only the definition of a table under an
    /// extract reads a cohort, and it compares the patients.
    fn extracted(&self, rows: &Rel, cohort: &Rel) -> Option<Rel> {
        let Rel::Shared { source, .. } = cohort else { return None };
        let first = self.first_tables
            [self.tables.holding(source).filter(|_| source.kind() == Some(StoredKind::Cohort))?];
        let mut is_held = true;
        let rows = rows.clone().rewrite(&mut |node| match node {
            Rel::Scan { table, columns } if self.extracted.contains(&table) => {
                Rel::Scan { table: first + self.network.place_in_extract(table), columns }
            }
            Rel::Project { .. } => node,
            _ => {
                is_held = false;
                node
            }
        });
        is_held.then_some(rows)
    }

    /// A join of two timelines, in which each side stays known to be unique on its keys if its definition shows that.
    /// A scan shows nothing of the kind, and the join would then have to list its pairs.
    fn with_unique_sides(&self, node: Rel, next_number: &mut usize, ids: &mut ColumnIds) -> Rel {
        let Rel::Join { left, right, on, .. } = &node else { return node };
        let held =
            |source: &SharedRel| self.tables.holding(source).map(|number| self.tables.found[number].id);
        if timelines(left, self.network, &held) == timelines(right, self.network, &held) {
            return node;
        }
        let terms = on.conjuncts().to_vec();
        node.map_inputs(&mut |side| {
            let columns = side.columns();
            let keys =
                terms.iter().filter_map(|term| term.as_equality_with(&columns)?.1.as_column()).collect();
            if !side.is_unique_on(&keys) || self.scanned(side.clone(), &mut ids.clone()).is_unique_on(&keys) {
                return side;
            }
            let (copy, names) = side.duplicate(ids);
            let [outputs, keys] =
                [&columns, &keys].map(|set: &ColumnSet| set.iter().map(|id| names[id]).collect());
            *next_number += 1;
            let source = SharedRel::unique_on(keys, *next_number, copy, outputs);
            Rel::Shared { source, columns: columns.iter().map(|id| (*id, names[id])).collect() }
        })
    }
}

/// Some `columns` of a stored `source`, from the table with this number, which has its outputs in these `places`.
fn scan(
    table: usize,
    places: &[usize],
    source: &SharedRel,
    columns: &[(ColumnId, ColumnId)],
    ids: &mut ColumnIds,
) -> Rel {
    let mut scanned = BTreeMap::new();
    let value = |&(id, own): &(ColumnId, _)| {
        let number = stored(source).columns.iter().position(|it| *it == own).expect("it is an output");
        (id, (*scanned.entry(places[number]).or_insert_with(|| ids.fresh(id.ty()))).into())
    };
    let values = columns.iter().map(value).collect();
    Rel::Scan { table, columns: scanned.into_iter().map(|(place, id)| (id, place)).collect() }.project(values)
}

/// The timelines that `rel` reads. A stored table is one only if it is `held` under some name.
fn timelines(rel: &Rel, schema: &Schema, held: &dyn Fn(&SharedRel) -> Option<TableId>) -> BTreeSet<Timeline> {
    let mut found = BTreeSet::new();
    rel.walk(&mut |node| match node {
        Rel::Scan { table, .. } => {
            _ = found.insert(Timeline::Network { table_group: schema.tables[*table].table_group })
        }
        Rel::Shared { source, .. } => match source.kind() {
            None => found.extend(timelines(&source.rel, schema, held)),
            Some(StoredKind::Table) => found.extend(held(source).map(Timeline::Stored)),
            Some(StoredKind::Cohort) => {}
            Some(StoredKind::ExtractedRows) => {
                _ = found.insert(Timeline::Stored(id_of(&stored(source).made_from[0])))
            }
        },
        _ => {}
    });
    found
}

/// The timelines that a stored table is computed from, with all tables that it is made from written out.
fn defining_timelines(source: &SharedRel, schema: &Schema) -> BTreeSet<Timeline> {
    let tables = stored(source).made_from.iter().filter(|it| it.kind() == Some(StoredKind::Table));
    tables
        .flat_map(|it| defining_timelines(it, schema))
        .chain(timelines(&source.rel, schema, &|_| None))
        .collect()
}
