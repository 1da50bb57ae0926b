//! The normal form in words, for `explain`.

use trefoil_sql::{Scalar, WindowFunction};

use super::Planner;
use super::form::{Definition, Fold, Kind, Row, Window};

impl Planner<'_, '_> {
    /// What it takes to make a column, if that is a step of its own.
    pub(super) fn describe(&self, definition: &Definition) -> Option<String> {
        let what = match definition {
            Definition::Fold(fold) => self.describe_fold(fold),
            Definition::Window(window) => self.describe_window(window),
            Definition::Gap { window, bits, .. } => {
                format!("days to the neighbour in {}, up to {}", self.name_of(window.row), 1_u128 << bits)
            }
            _ => return None,
        };
        Some(if self.site.is_some() { what + ", in the narrow copy" } else { what })
    }

    fn describe_fold(&self, fold: &Fold) -> String {
        let what = match fold.kind {
            Kind::Exists => "any row".to_owned(),
            Kind::Total if fold.argument == Scalar::integer(1) => "count".to_owned(),
            Kind::CountTo(cap) => format!("count up to {cap}"),
            Kind::Total => format!("sum of {}", self.name_columns(&fold.argument)),
            Kind::Min => format!("least {}", self.name_columns(&fold.argument)),
            Kind::Max => format!("greatest {}", self.name_columns(&fold.argument)),
            Kind::First | Kind::Last => format!("carry {}", self.name_columns(&fold.argument)),
        };
        let rows: Vec<String> = fold.select.rows.iter().map(|&row| self.name_of(row)).collect();
        let is_tied = !self.form.free_in(&fold.select.filter).is_subset(&fold.select.rows);
        let key = &self.lowering.schema.table_groups[self.table_group].name;
        format!(
            "{what} in {} {} {key}",
            rows.join(" and "),
            if is_tied { "that matches the row, by" } else { "by" }
        )
    }

    fn describe_window(&self, window: &Window) -> String {
        let what = match &window.function {
            WindowFunction::RowNumber if window.cap == Some(2) => "first row",
            WindowFunction::RowNumber => "row number",
            WindowFunction::Rank | WindowFunction::DenseRank => "rank",
            WindowFunction::Shift { .. } => "neighbouring row",
            WindowFunction::FirstValue(..) | WindowFunction::LastValue(..) => "end of a frame",
            WindowFunction::Aggregate(..) => "running aggregate",
        };
        let key = self.lowering.schema.table_groups[self.table_group].name.clone();
        let partition: Vec<_> =
            [key].into_iter().chain(window.partition.iter().map(|value| self.name_columns(value))).collect();
        format!("{what} in {} by {}", self.name_of(window.row), partition.join(", "))
    }

    /// The tables whose rows `row` ranges over.
    fn name_of(&self, row: Row) -> String {
        let name = |column| match self.form.definition(column) {
            Definition::Tag { table, .. } => self.lowering.schema.tables[*table].name.clone(),
            Definition::Moved { from, .. } if self.form.is_pick(row) => {
                format!("one row of {}", self.name_of(*from))
            }
            Definition::Moved { from, .. } => self.name_of(*from),
            _ => "each key".to_owned(),
        };
        self.form.range(row).member.columns().into_iter().map(name).collect::<Vec<_>>().join(" or ")
    }

    fn name_columns(&self, scalar: &Scalar) -> String {
        let name = |column| match self.form.definition(column) {
            Definition::Stored { table, column, .. } => {
                self.lowering.schema.tables[*table].columns[*column].name.clone()
            }
            Definition::Date(_) => "date".to_owned(),
            Definition::Moved { value, .. } => self.name_columns(value),
            _ => "a derived value".to_owned(),
        };
        scalar.columns().into_iter().map(name).collect::<Vec<_>>().join(" and ")
    }
}
