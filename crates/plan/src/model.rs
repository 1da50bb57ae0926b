//! A model's rows are planned like a query's. The model, which is far larger, is added to the cheapest plan alone.

use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_models::{Limits, Model};
use trefoil_operators::{Faults, Finished, Table};
use trefoil_policy::Guarded;
use trefoil_sql::{ColumnId, ColumnSet, Field};

use crate::draft::{Ending, raise_withholding};
use crate::lower::Lowering;
use crate::search::{Search, Wanted};
use crate::{PlanError, Purpose};

/// A model, and what the policy asks of it.
#[derive(Clone)]
pub struct Fit {
    pub model: Model,
    pub limits: Option<Limits>,
}

/// The rows of a model that is still to be added.
pub struct Pending {
    fit: Fit,
    variables: Vec<ColumnId>,
    table: Table,
    faults: Vec<String>,
}

impl Fit {
    /// The wires of the rows, and then a flag for each of their faults.
    pub fn rows(&self, search: &mut Search<'_>, query: &Guarded, fields: &[Field]) -> (Vec<Wire>, Ending) {
        let step = search.lowering.begin("the model's rows".to_owned(), Purpose::Order);
        let variables = Vec::from_iter(fields.iter().map(|field| field.column));
        let kept =
            ColumnSet::from_iter(variables.iter().copied().chain(self.limits.and_then(|it| it.patient)));
        let mut table =
            search.rows(&query.rel, Wanted::columns(kept.iter().copied().chain(query.flags()).collect()));
        let lowering = &mut search.lowering;
        if let Some((small, disclosure)) = query.small_row.zip(lowering.options.disclosure) {
            let is_small = table.columns[&small].is_true(&mut lowering.circuit);
            let message = format!(
                "withheld by the disclosure policy: the model reads an aggregate of fewer than {} patients",
                disclosure.min_cell
            );
            lowering.faults.raise(table.shape, lowering.circuit.and(table.valid, is_small), &message);
        }
        raise_withholding(search, query);
        let lowering = &mut search.lowering;
        table.columns = kept.iter().map(|id| (*id, table.columns[id].without_derived_columns())).collect();
        let table = lowering.general().tightened(&query.rel, table);
        let (faults, flags): (_, Vec<Wire>) =
            lowering.faults.flags(&mut lowering.circuit).into_iter().unzip();
        let mut wires = Vec::new();
        table.map_wires(table.shape, |wire| *wires.push_mut(wire));
        wires.extend(flags);
        lowering.end(step, wires.iter().copied());
        (wires, Ending::Model(Box::new(Pending { fit: self.clone(), variables, table, faults })))
    }
}

impl Pending {
    /// Adds the model to the `wires` that now stand for those of [`Fit::rows`].
    pub fn finish(self, lowering: &mut Lowering<'_>, wires: Vec<Wire>) -> Result<Finished, PlanError> {
        let (Pending { fit, variables, table, faults: messages }, mut wires) = (self, wires.into_iter());
        let table = table.map_wires(table.shape, |_| wires.next().expect("every wire has been kept"));
        let mut faults = Faults::default();
        wires.zip(&messages).for_each(|(flag, message)| faults.raise(Shape::single(1), flag, message));
        let step = lowering.begin(fit.model.describe(), Purpose::Order);
        let c: &mut Circuit = &mut lowering.circuit;
        let result = fit.model.fit(c, table, &variables, faults, fit.limits)?;
        lowering.end(step, result.wires.iter().copied());
        Ok(result)
    }
}
