//! Regression and survival models, as circuits. docs/models.md says what they compute, and what they may disclose.
//!
//! A [`Request`] stands before the query of its rows. A [`Model`] adds its variables to that query, which is planned like
//! any other, and then turns the rows into a result. All steps are in the one circuit, so nothing else is opened.

mod cox;
mod data;
mod design;
mod disclosure;
mod estimates;
mod fixed;
mod float;
mod formula;
mod glm;
mod matrix;
mod newton;
mod regression;
mod report;
mod request;
mod risk_sets;
mod rows;

use trefoil_gates::Circuit;
use trefoil_operators::{Faults, Finished, Table};
use trefoil_sql::{ColumnId, SqlError};

use data::Data;
pub use disclosure::Limits;
use formula::Formula;
pub use request::{Family, Request, USUAL_ITERATIONS};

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
        let name = request.family.name();
        match (request.family == Family::Cox, formula.time) {
            (true, None) => Err(refusal(format!("the response of a {name} model is `Surv(time, event)`"))),
            (false, time) if time.is_some() || !formula.strata.is_empty() => {
                Err(refusal(format!("a {name} model takes neither `Surv` nor `strata`")))
            }
            _ => Ok(Model { request, formula }),
        }
    }

    /// If `text` asks for a model: that, and a query with a column for each of its variables.
    pub fn take(text: &str) -> Result<Option<(Model, String)>, SqlError> {
        let Some((request, rows)) = Request::take(text)? else { return Ok(None) };
        let model = Model::new(request)?;
        let variables = model.formula.variables.iter().enumerate();
        let columns =
            Vec::from_iter(variables.map(|(at, variable)| format!("{} AS \"variable {at}\"", variable.sql)));
        let query = format!(
            "SELECT {} FROM ({}\n) AS data",
            columns.join(", "),
            rows.trim_end().trim_end_matches(';')
        );
        Ok(Some((model, query)))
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
            on_complete_rows(c, &mut data, |c, data| regression::report(c, data, &self.request, limits));
        let mut report = report.map_err(refusal)?;
        // Where the patients are too few, an error must not tell what is wrong with their rows.
        if limits.is_some() {
            let (message, is_small) = report.errors.remove(0);
            faults.raise(rows::ONE_ROW, is_small, &message);
            faults = faults.merged();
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
    /// About so many adders share each round, and each would pay for saving it as if it were alone.
    const ADDERS_AT_ONCE: u64 = 4;
    let (rows, most) = (data.table.shape.rows(), data.formula.time.map_or(MAX_ROWS, |_| MAX_SURVIVAL_ROWS));
    if rows > most {
        return Err(format!(
            "the table has room for {rows} rows, and this model takes {most}: save it with CREATE TABLE ... WITH (max_rows = N)"
        ));
    }
    let usual = (c.costs, c.few_rows);
    (c.costs.delay_us, c.few_rows) = (c.costs.delay_us / ADDERS_AT_ONCE, MAX_TERMS * MAX_TERMS + 1);
    let built = data.keep_complete_rows(c).and_then(|()| build(c, data));
    (c.costs, c.few_rows) = usual;
    built
}

fn refusal(message: String) -> SqlError {
    SqlError { message, span: None, help: None }
}
