//! The disclosure policy: only aggregates leave, and only of enough patients. docs/policy.md has the rules.
//!
//! Each relation of a query is either [`Known::Rows`], whose rows each tell about somebody, or
//! [`Known::Cells`], made from aggregates over many patients and from constants. The answer must be cells.
//! Where rows become cells, this module adds to the query a count of the patients behind each aggregate, and
//! a column that says whether any such count is too small. Nothing here sees data: the parties compute that
//! column like any other, and the result's circuit lets it withhold everything.

mod cells;
mod failures;
mod identifiers;
mod rows;

use std::collections::BTreeMap;

use trefoil_schema::Schema;
use trefoil_sql::{ColumnId, ColumnIds, ColumnSet, Field, JoinKind, Rel, Scalar, normalize};

use crate::PlanError;
use rows::Patient;

/// What the policy demands of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disclosure {
    /// The fewest patients behind any number in an answer.
    pub min_cell: u32,
    /// Whether the researcher has asked to leave out the rows with a smaller cell.
    pub suppresses: bool,
}

/// A query, with what it takes to enforce the policy on it.
pub(crate) struct Guarded {
    pub rel: Rel,
    /// A column of `rel`. The answer is withheld if this is true in a row of it, or if it has no rows.
    pub small: Option<ColumnId>,
    /// The answer is also withheld if one of these has a row.
    pub alarms: Vec<Rel>,
}

/// What is known about the rows of a relation.
enum Known {
    /// Each row tells about these patients: one, unless tables are joined on something else.
    Rows(Vec<Patient>),
    /// The column, if there is one, is true in the rows that have a small cell.
    Cells(Option<ColumnId>),
}

/// Where a relation stands in its query.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Root,
    /// Each of its rows becomes a row of the answer, or is left out.
    Shown,
    Inside,
}

type Result<T> = std::result::Result<T, PlanError>;

struct Guard<'a> {
    disclosure: Disclosure,
    schema: &'a Schema,
    ids: &'a mut ColumnIds,
    /// The columns that hold an identifier, each with the stored column's name.
    identifiers: BTreeMap<ColumnId, &'a str>,
    /// The columns of rows that are never zero, and so are safe to divide by.
    never_zero: ColumnSet,
    /// The columns of rows that always hold a year of the calendar.
    years: ColumnSet,
    alarms: Vec<Rel>,
}

impl Disclosure {
    /// Refuses a query that no data could make safe, and adds to any other the checks that depend on data.
    pub(crate) fn guard(
        self,
        rel: Rel,
        fields: &[Field],
        schema: &Schema,
        ids: &mut ColumnIds,
    ) -> Result<Guarded> {
        let (identifiers, never_zero, years, alarms) = Default::default();
        let mut guard = Guard { disclosure: self, schema, ids, identifiers, never_zero, years, alarms };
        let (rel, Known::Cells(small)) = guard.relation(rel, Place::Root)? else {
            let help = "use COUNT, SUM or AVG, and GROUP BY something that many patients share";
            return Err(refusal(
                "only aggregates over patients may leave, and this query returns rows",
                help,
            ));
        };
        let alarms = guard
            .alarms
            .into_iter()
            .map(|alarm| normalize(alarm, &ColumnSet::new(), schema, guard.ids))
            .collect();
        let wanted = fields.iter().map(|field| field.column).chain(small).collect();
        Ok(Guarded { rel: normalize(rel, &wanted, schema, ids), small, alarms })
    }

    /// What the researcher is told when the answer is withheld.
    pub(crate) fn message(self) -> String {
        let Disclosure { min_cell, suppresses } = self;
        let remedy = match suppresses {
            false => {
                "Use wider groups; or, to leave such rows out, put `SET small_cells = 'suppress';` before the query"
            }
            true => {
                "Rows can be left out only of the answer itself, so give the aggregates inside the query a HAVING"
            }
        };
        format!(
            "withheld by the disclosure policy: a cell has fewer than {min_cell} patients, or none. {remedy}"
        )
    }
}

fn refusal(why: impl std::fmt::Display, help: &str) -> PlanError {
    PlanError {
        message: format!("refused by the disclosure policy: {why}"),
        span: None,
        help: Some(help.to_owned()),
    }
}

impl Guard<'_> {
    fn relation(&mut self, rel: Rel, place: Place) -> Result<(Rel, Known)> {
        let is_row_by_row = matches!(rel, Rel::Filter { .. } | Rel::Project { .. } | Rel::UnionAll { .. });
        let is_shown = place != Place::Inside;
        let below = if is_shown && (is_row_by_row || matches!(rel, Rel::Sort { .. })) {
            Place::Shown
        } else {
            Place::Inside
        };
        let mut known = Vec::new();
        let rel = rel.map_inputs(&mut |input| {
            let (input, of_input) = self
                .relation(input, below)
                .map_or_else(|error| (Rel::one_row(), Err(error)), |(rel, known)| (rel, Ok(known)));
            known.push(of_input);
            input
        });
        let mut known = known.into_iter().collect::<Result<Vec<_>>>()?;
        let has_rows = known.iter().any(|input| matches!(input, Known::Rows(_)));
        // Rows after the answer's last cannot show in it. Rows before its first do, by how many they are.
        let is_last_limit = place == Place::Root && matches!(rel, Rel::Sort { offset: 0, .. });
        if has_rows || !(is_row_by_row || is_last_limit) {
            self.sound_alarms(&rel, &mut known);
        }
        self.follow_identifiers(&rel)?;
        if !has_rows && !matches!(rel, Rel::Scan { .. }) {
            return Ok(self.of_cells(rel, &known));
        }
        self.refuse_failures(&rel)?;
        match (&rel, known.as_slice()) {
            (Rel::Aggregate { keys, .. }, [Known::Rows(patients)])
                if !keys.iter().any(|key| self.identifiers.contains_key(key)) =>
            {
                self.release(rel, patients, is_shown)
            }
            (Rel::Join { kind: JoinKind::Group(_), .. }, [Known::Cells(_), Known::Rows(patients)]) => {
                self.release(rel, patients, is_shown)
            }
            _ => self.of_rows(rel, known).map(|(rel, patients)| (rel, Known::Rows(patients))),
        }
    }

    /// A small cell that `node` reads could affect any row of the answer, so it withholds them all.
    fn sound_alarms(&mut self, node: &Rel, known: &mut [Known]) {
        for (input, known) in node.inputs().into_iter().zip(known) {
            if let Known::Cells(small) = known {
                self.alarms.extend(small.take().map(|small| input.clone().filter(small.into())));
            }
        }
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

/// Makes sure that `node`, if it is a projection, does not drop `column`.
fn pass_through(node: &mut Rel, column: ColumnId) {
    if let Rel::Project { columns, .. } = node
        && columns.iter().all(|(id, _)| *id != column)
    {
        columns.push((column, column.into()));
    }
}
