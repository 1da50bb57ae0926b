//! The whole engine, on plain bits.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use trefoil_bits::Plane;
use trefoil_ingest::Timeline;
use trefoil_operators::Heading;
use trefoil_plan::{
    Cause, Disclosure, Options, Purpose, Query, Sets, Shuffles, SortOptions, TableId, TableLayout,
    TableOptions,
};
use trefoil_schema::{Datum, Extent, Schema, Sizes};

use crate::{Data, Rows};

/// A plan of more steps takes minutes on plain bits.
const MAX_FORCED_STEPS: usize = 1 << 29;

/// Saved tables in the clear.
type Tables = BTreeMap<TableId, (TableLayout, Vec<Plane>)>;

/// Where a plan's dataset is.
enum Dataset<'a> {
    OfSnapshot(usize),
    OfTable(&'a [Plane]),
}

/// A snapshot in the clear.
pub struct Plain {
    schema: Schema,
    timeline: Timeline,
    /// What [`Plain::run`] compiles with.
    pub options: Options,
}

/// What a query gave.
pub struct Run {
    pub columns: Vec<Heading>,
    pub rows: Rows,
    pub method: Method,
}

/// The costliest thing that a plan does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Method {
    Scans,
    /// It sorts to group, as it must if the keys have many values.
    SortsToGroup,
    /// It sorts for a join, a subquery or a window.
    SortsToJoin,
}

impl Plain {
    /// Stores `data` as the parties would.
    pub fn new(schema: &Schema, data: &Data) -> Result<Plain> {
        let timeline = Timeline::from_rows(schema, &data.tables, data.padding, data.chunk_len);
        let timeline = timeline.map_err(|violation| anyhow!("{violation:?}"))?;
        // One data set in four has spare rows, as a kept snapshot of an earlier release may.
        let rows: usize = data.tables.iter().map(Vec::len).sum();
        let timeline = timeline.in_blocks(schema, if rows / 2 % 4 == 3 { 2 << (rows / 8 % 3) } else { 1 });
        // Half of those with short chunks have no structures, which is how queries read such a snapshot.
        let is_bare = rows / 2 % 8 == 3 && data.chunk_len < 1 << 14;
        let timeline = if is_bare { timeline.without_structures() } else { timeline };
        // Small tables would otherwise be joined by comparing all pairs, and never meet the rules for large ones.
        let few_pairs = if data.padding == 0 { SortOptions::default().few_pairs } else { 0 };
        let sort = SortOptions {
            few_pairs,
            few_rows: 4 + few_pairs.min(100),
            chunk_len: (8 * data.chunk_len).min(1 << 20),
            join_rows: Some(32 * rows.max(64)),
            // Nor would they ever be shuffled.
            shuffles: if data.padding > 1 { Shuffles::Always } else { Shuffles::WhereCheaper },
            // Nor moved to the timeline of keys.
            prefers_keys: rows % 3 != 2,
            ..Default::default()
        };
        // Nor would they be worked on in their projections.
        let prefers_projections = rows % 2 == 1;
        // Nor in sets.
        let sets = [Sets::Never, Sets::Working, Sets::Stored, Sets::Never, Sets::Cheapest][rows % 5];
        let (prefers_pairs, avoids_weights) = (rows % 7 < 5, rows % 11 < 6);
        // The checks' gates can sway the planner, so some data sets keep the very plans that the parties would make.
        let checks_claims = rows % 13 < 9;
        let options = Options {
            sort,
            prefers_projections,
            prefers_pairs,
            avoids_weights,
            sets,
            checks_claims,
            ..Default::default()
        };
        Ok(Plain { schema: schema.clone(), timeline, options })
    }

    /// The sizes of the snapshot, with the structures that it has.
    pub fn sizes(&self) -> &Sizes {
        &self.timeline.sizes
    }

    /// The same, as if batches had declared these `counts`, which may be false.
    pub fn with_counts(self, counts: Vec<trefoil_schema::Counts>) -> Plain {
        Plain { timeline: self.timeline.with_counts(&self.schema, counts), ..self }
    }

    /// The same, under a disclosure policy with this least cell, if there is one.
    pub fn guarded(mut self, min_cell: Option<u32>) -> Plain {
        self.options.disclosure = min_cell.map(Disclosure::approved);
        self
    }

    /// The same, as if batches had proved this bound on a table group's keys, which may be false.
    pub fn with_most_keys(self, table_group: usize, keys: usize) -> Plain {
        Plain { timeline: self.timeline.with_most_keys(&self.schema, table_group, keys), ..self }
    }

    /// Compiles `sql`, runs its circuit, and decodes the result. Like a researcher, it raises the bound on
    /// a join's rows if it is told to.
    pub fn run(&self, sql: &str) -> Result<Run> {
        self.run_with(sql, &self.options).or_else(|error| {
            if !error.to_string().starts_with("a join has more") || sql.contains("join_rows") {
                return Err(error);
            }
            let mut options = self.options.clone();
            options.sort = SortOptions { join_rows: None, chunk_len: 1 << 20, ..options.sort };
            self.run_with(sql, &options)
        })
    }

    /// The plan of `sql`, and all the bits that the researcher opens.
    pub fn open(&self, sql: &str, options: &Options) -> Result<(Query, Vec<Plane>)> {
        self.open_with(&mut BTreeMap::new(), None, sql, options)
    }

    /// The same for the table `to_store`, if there is one. Like a client, it first stores those that are missing.
    fn open_with(
        &self,
        tables: &mut Tables,
        to_store: Option<usize>,
        sql: &str,
        options: &Options,
    ) -> Result<(Query, Vec<Plane>)> {
        let query = loop {
            let mut known =
                TableOptions::new(tables.iter().map(|(id, table)| (*id, table.0.clone())).collect());
            known.to_store = to_store;
            match trefoil_plan::compile(
                &self.schema,
                &self.timeline.sizes,
                sql,
                &Options { tables: known, ..options.clone() },
            ) {
                Err(trefoil_plan::PlanError { cause: Cause::NotStored(place), .. }) => {
                    self.open_with(tables, Some(place), sql, options)?
                }
                planned => break planned?,
            };
        };
        // A forced shuffle makes a small sort so dear that the planner may list all possible groups instead.
        let steps: usize =
            query.graph.tasks().map(|task| query.graph.stages[task.stage].program.steps().len()).sum();
        if options.sort.shuffles == Shuffles::Always && steps > MAX_FORCED_STEPS {
            let mut options = options.clone();
            options.sort.shuffles = Shuffles::WhereCheaper;
            return self.open_with(tables, to_store, sql, &options);
        }
        let of_snapshot = (0..self.timeline.sizes.extents().count()).map(Dataset::OfSnapshot).collect();
        let datasets = query.tables.datasets(of_snapshot, |id| Dataset::OfTable(&tables[id].1));
        let stored = |dataset: usize, plane: usize, chunk: usize| match datasets[dataset] {
            Dataset::OfTable(planes) => {
                let len = Extent::usual_len(planes[plane].len());
                planes[plane].slice(chunk * len, len)
            }
            Dataset::OfSnapshot(number) => self.timeline.plane(number, plane, chunk),
        };
        let mut outputs = trefoil_gates::plain::evaluate(&query.graph, stored);
        let planes = outputs.remove(0);
        let is_set = |plane: &Plane| *plane != Plane::zeros(plane.len());
        let broken = query.claims.iter().zip(&outputs).find(|(_, checks)| checks.iter().any(is_set));
        if let Some((claim, _)) =
            broken.filter(|_| to_store.is_none() && query.result.decode(&planes).is_ok())
        {
            panic!("the plan rests on what is false, which is {claim}: {sql}");
        }
        tables.extend(query.tables.made.clone().map(|(_, id, layout)| (id, (layout, planes.clone()))));
        Ok((query, planes))
    }

    /// Compiles `sql` with these options, runs its circuit, and decodes the result.
    pub fn run_with(&self, sql: &str, options: &Options) -> Result<Run> {
        let (query, planes) = self.open(sql, options)?;
        let mut answer = query.result.decode(&planes)?;
        if let Some(vocabulary) = self.schema.vocabulary.as_ref().and_then(|it| it.path.as_ref()) {
            let file = trefoil_vocabulary::VocabularyFile::open(vocabulary)?;
            answer = trefoil_client::vocabulary::with_names(answer, &query.result, &file)??;
        }
        let cell = |datum: Datum| (datum != Datum::Null).then(|| datum.to_string());
        let rows = answer.rows.into_iter().map(|row| row.into_iter().map(cell).collect()).collect();
        let methods = query.sorts().map(|sort| match sort.purpose {
            Purpose::Order | Purpose::DateWindow => Method::Scans,
            Purpose::Group => Method::SortsToGroup,
            Purpose::Join | Purpose::Window => Method::SortsToJoin,
        });
        Ok(Run { columns: answer.columns, rows, method: methods.max().unwrap_or(Method::Scans) })
    }
}
