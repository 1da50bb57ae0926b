//! The nodes for what reads the rows of all keys, such as a patient's rank by cost, or the fills of a visit.

use trefoil_sql::{ColumnId, Scalar, WindowFunction};

use super::{Optimizer, RowSet, sorted};
use crate::general::OneRow;
use crate::timeline::logical::form::{Definition, Form, Ordering, Row, Window};
use crate::timeline::logical::lookup::Lookup;
use crate::timeline::physical::{NodeId, Operator, TieBreaker, WindowAcrossKeys};
use crate::timeline::{Obstacle, Planned};

/// Refuses a column that would take a row of any key for one of the key in hand.
pub fn check_column(form: &Form, column: ColumnId, row: Row) -> Planned<()> {
    let is_sound = match *form.definition(column) {
        Definition::OfAnyKey { .. } | Definition::Global(_) => true,
        Definition::Moved { from, .. } => {
            from == row || !form.is_of_any_key(from) && !form.is_of_any_key(row)
        }
        _ => !form.is_of_any_key(row),
    };
    is_sound.then_some(()).ok_or(Obstacle::JoinOffKey)
}

/// A fold over rows of any key. No rule holds for those, but sorted by what they share with the target they are a scan.
pub fn look_up(o: &mut Optimizer<'_, '_>, lookup: &Lookup) -> Planned<NodeId> {
    let can_fail = lookup.own.iter().chain([&lookup.argument]).any(Scalar::can_fail_unguarded);
    if can_fail || lookup.equalities(o.form).0.is_empty() {
        return Err(Obstacle::JoinOffKey);
    }
    sorted::by_one_sort(o, lookup).map_err(|_| Obstacle::JoinOffKey)
}

/// See [`Definition::AcrossKeys`].
pub fn window(o: &mut Optimizer<'_, '_>, window: &Window) -> Planned<NodeId> {
    let mut order = &window.order[..];
    // No two first rows of keys tie in the key.
    if window.row == Row::HEAD
        && let Some(at) =
            order.iter().position(|key| o.form.definition_of(&key.value) == Some(&Definition::Key))
    {
        order = &order[..=at];
    }
    // The sort is stable, so rows that tie stay in the order of their keys.
    if let (WindowFunction::RowNumber | WindowFunction::Tile { .. }, [others @ .., last]) =
        (&window.function, order)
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
    let partition = window.partition.iter().map(|value| class(o, &rows, value)).collect::<Planned<_>>()?;
    let arguments = window.function.scalars().into_iter().map(|scalar| o.value(&rows, scalar));
    let arguments = arguments.collect::<Planned<_>>()?;
    let is_at_heads = o.one_row_per_key(window.row, &window.filter) == Some(OneRow::First);
    o.add(Operator::AcrossKeys(Box::new(WindowAcrossKeys {
        is_at_heads,
        function: window.function.clone(),
        arguments,
        cap: window.cap,
        rows: rows.valid.expect("a filter has a node"),
        partition,
        order,
        max_rows: o.form.range(window.row).max_rows,
    })))
}

/// A value to partition by. Unless the filter narrows it, it is that of all rows, by which others may sort too.
fn class(o: &mut Optimizer<'_, '_>, rows: &RowSet, value: &Scalar) -> Planned<NodeId> {
    let narrow = o.value(rows, value)?;
    if value.as_column().is_none() || o.form.is_ordered(value) {
        return Ok(narrow);
    }
    let plain = o.value_at(rows.row, value)?;
    let mut planes =
        |node| Ok(o.memo.value(node)?.wires().iter().filter(|wire| wire.as_constant().is_none()).count());
    Ok(if planes(plain)? <= planes(narrow)? + 1 { plain } else { narrow })
}
