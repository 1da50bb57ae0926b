//! The node for a window function over the rows of all keys, such as a patient's rank by cost.

use trefoil_sql::WindowFunction;

use super::Optimizer;
use crate::timeline::Planned;
use crate::timeline::logical::form::{Definition, Ordering, Window};
use crate::timeline::physical::{NodeId, Operator, TieBreaker, WindowAcrossKeys};

/// See [`Definition::AcrossKeys`].
pub fn window(o: &mut Optimizer<'_, '_>, window: &Window) -> Planned<NodeId> {
    let mut order = &window.order[..];
    // The sort is stable, so rows that tie stay in the order of their keys.
    if let (WindowFunction::RowNumber, [others @ .., last]) = (&window.function, order)
        && o.form.definition_of(&last.value) == Some(&Definition::Key)
        && !last.descending
        && !o.form.is_key_nullable
    {
        order = others;
    }
    let rows = o.rows(window.row, &window.filter)?;
    let key = |&Ordering { ref value, descending, nulls_first }: &Ordering| {
        Ok(TieBreaker { value: o.value(&rows, value)?, descending, nulls_first })
    };
    let order = order.iter().map(key).collect::<Planned<_>>()?;
    let partition = window.partition.iter().map(|value| o.value(&rows, value)).collect::<Planned<_>>()?;
    let arguments = window.function.scalars().into_iter().map(|scalar| o.value(&rows, scalar));
    let arguments = arguments.collect::<Planned<_>>()?;
    o.add(Operator::AcrossKeys(Box::new(WindowAcrossKeys {
        function: window.function.clone(),
        arguments,
        rows: rows.valid.expect("a filter has a node"),
        partition,
        order,
        max_rows: o.form.range(window.row).max_rows,
    })))
}
