//! The whole engine, on plain bits.

use anyhow::{Result, anyhow};
use trefoil_ingest::Timeline;
use trefoil_plan::Options;
use trefoil_schema::{Datum, Schema};

use crate::{Data, Rows};

/// A snapshot in the clear.
pub struct Plain {
    schema: Schema,
    timeline: Timeline,
}

/// What a query gave.
pub struct Run {
    pub rows: Rows,
    /// Whether the plan sorts stored rows, for want of a rule that scans them.
    pub sorted: bool,
}

impl Plain {
    /// Stores `data` as the parties would.
    pub fn new(schema: &Schema, data: &Data) -> Result<Plain> {
        let timeline = Timeline::from_rows(schema, &data.tables, data.padding, data.chunk_len);
        Ok(Plain {
            schema: schema.clone(),
            timeline: timeline.map_err(|violation| anyhow!("{violation:?}"))?,
        })
    }

    /// Compiles `sql`, runs its circuit, and decodes the result.
    pub fn run(&self, sql: &str) -> Result<Run> {
        let query = trefoil_plan::compile(&self.schema, &self.timeline.sizes, sql, &Options::default())?;
        let stored = |family, plane, chunk| self.timeline.plane(family, plane, chunk);
        let answer = query.result.decode(&trefoil_gates::plain::evaluate(&query.graph, stored)[0])?;
        let cell = |datum: Datum| (datum != Datum::Null).then(|| datum.to_string());
        let rows = answer.rows.into_iter().map(|row| row.into_iter().map(cell).collect()).collect();
        Ok(Run { rows, sorted: false })
    }
}
