//! Regression and survival models, as circuits. docs/studies.md says what they compute, and the README what they may disclose.
//!
//! A [`Request`] stands before the query of its rows. A [`Model`] adds its variables to that query, which is planned like
//! any other, and then turns the rows into a result. All steps are in the one circuit, so nothing else is opened.

mod contrasts;
mod cox;
mod curves;
mod data;
mod design;
mod disclosure;
mod estimates;
mod fixed;
mod float;
mod formula;
mod glm;
mod logarithm;
mod matching;
mod matrix;
mod newton;
mod regression;
mod report;
mod request;
mod risk_sets;
mod rows;
mod windows;

use std::cell::LazyCell;
use trefoil_gates::Circuit;
use trefoil_operators::{Faults, Finished, Table};
use trefoil_schema::Schema;
use trefoil_sql::{ColumnId, DeclaredType, Field, SqlError};

use curves::Groups;
use data::Data;
pub use disclosure::Limits;
use formula::{Formula, Variable, Writer};
pub use request::{Family, Request, USUAL_ITERATIONS};
pub use windows::Window;

/// The work grows with the square of the terms in each row, and with their cube in one task.
const MAX_TERMS: usize = 40;
/// The formats of sums allow for so many rows. A survival model scans each column in one task.
const MAX_ROWS: usize = 1 << 24;
const MAX_SURVIVAL_ROWS: usize = 1 << 21;

const WITHHELD: &str = "withheld by the disclosure policy: ";

/// A request that has been understood.
#[derive(Clone, Debug)]
pub struct Model {
    request: Request,
    formula: Formula,
}

impl Model {
    pub fn new(request: Request) -> Result<Model, SqlError> {
        let formula = Formula::parse(&request.formula, request.weights.as_deref()).map_err(refusal)?;
        let (family, Request { weights, is_robust, times, .. }) = (request.family, &request);
        let is_regression = !matches!(family, Family::KaplanMeier | Family::LogRank);
        let (is_survival, is_curve) =
            (family == Family::Cox || !is_regression, family == Family::KaplanMeier);
        let variables = formula.terms.iter().flatten().count();
        let complaints = [
            (is_survival && formula.time.is_none(), "needs the response `Surv(time, event)`"),
            (!is_survival && formula.time.is_some(), "takes no `Surv`"),
            ((!is_survival || is_curve) && !formula.strata.is_empty(), "takes no `strata`"),
            (
                !is_regression && (weights.is_some() || *is_robust),
                "takes no weights, and has no robust errors",
            ),
            (!is_regression && !formula.offsets.is_empty(), "takes no offset"),
            (
                !is_regression && variables > 1 || family == Family::LogRank && variables == 0,
                "takes one variable",
            ),
            (
                is_curve && (times.is_empty() || !times.is_sorted_by(|a, b| a < b)),
                "needs rising times, as in `--times 30,90`",
            ),
            (!is_curve && !times.is_empty(), "takes no times"),
        ];
        match complaints.into_iter().find(|complaint| complaint.0) {
            Some((_, complaint)) => Err(refusal(format!("a {} model {complaint}", family.name()))),
            None => Ok(Model { request, formula }),
        }
    }

    /// If `text` asks for a model: that, and a query with a column for each of its variables.
    pub fn take(schema: &Schema, text: &str) -> Result<Option<(Model, String)>, SqlError> {
        let Some((request, rows)) = Request::take(text)? else { return Ok(None) };
        let model = Model::new(request)?;
        let select = |columns: &str| {
            format!("SELECT {columns} FROM ({}\n) AS data", rows.trim_end().trim_end_matches(';'))
        };
        // Whatever is wrong with the rows shows again when the whole query is read.
        let fields =
            LazyCell::new(|| trefoil_sql::describe(schema, &select("*")).map_or(Vec::new(), |it| it.fields));
        let type_of = |name: &str| fields.iter().find(|it| it.name == name).map(|it| it.column.ty());
        let mut columns = Vec::new();
        for (at, variable) in model.formula.variables.iter().enumerate() {
            let variable =
                Variable::written(&variable.expr, &Writer { type_of: &type_of }).map_err(refusal)?;
            columns.push(format!("{} AS \"variable {at}\"", variable.sql));
        }
        let query = select(&columns.join(", "));
        Ok(Some((model, query)))
    }

    /// The same, where its query has given these `fields`.
    pub fn typed(mut self, fields: &[Field]) -> Model {
        for (variable, field) in self.formula.variables.iter_mut().zip(fields) {
            variable.is_timestamp = field.declared == Some(DeclaredType::Timestamp);
        }
        self
    }

    /// For `explain`.
    pub fn describe(&self) -> String {
        format!("{} model", self.request.family.name())
    }

    /// The result for a `table` with the variables in the columns `ids`, whose making may have raised `faults`.
    pub fn fit(
        &self,
        c: &mut Circuit,
        table: Table,
        ids: &[ColumnId],
        mut faults: Faults,
        limits: Option<Limits>,
    ) -> Result<Finished, SqlError> {
        let mut data = Data { formula: &self.formula, ids, table, faults: &mut faults };
        let report =
            on_complete_rows(c, &mut data, |c, data| match (self.request.family, self.formula.time) {
                (Family::KaplanMeier, Some(time)) => {
                    Groups::new(c, data, time, true, limits)?.survival(c, &self.request.times)
                }
                (Family::LogRank, Some(time)) => {
                    Ok(Groups::new(c, data, time, false, limits)?.log_rank(c, data.table.valid))
                }
                _ => regression::report(c, data, &self.request, limits),
            });
        let mut report = report.map_err(refusal)?;
        // Where the patients are too few, an error must not tell what is wrong with their rows.
        if limits.is_some() {
            let (message, is_small) = report.errors.remove(0);
            faults.raise(rows::ONE_ROW, is_small, &message);
            faults = faults.merged(&message);
        }
        report.errors.splice(..0, faults.flags(c));
        Ok(report.finish(c))
    }
}

/// Runs `build` on the rows that count, in a circuit that is set for wide arithmetic.
fn on_complete_rows<T>(
    c: &mut Circuit,
    data: &mut Data<'_>,
    build: impl FnOnce(&mut Circuit, &mut Data<'_>) -> Result<T, String>,
) -> Result<T, String> {
    let (rows, most) = (data.table.shape.rows(), data.formula.time.map_or(MAX_ROWS, |_| MAX_SURVIVAL_ROWS));
    if rows > most {
        return Err(format!(
            "the table has room for {rows} rows, and this model takes {most}: save it with CREATE TABLE ... WITH (max_rows = N)"
        ));
    }
    let few_rows = std::mem::replace(&mut c.few_rows, MAX_TERMS * MAX_TERMS + 1);
    let built = data.keep_complete_rows(c).and_then(|()| build(c, data));
    c.few_rows = few_rows;
    built
}

fn refusal(message: String) -> SqlError {
    SqlError::new(message)
}
