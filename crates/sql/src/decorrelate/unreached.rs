//! Keeps a part of a query from failing where its rows cannot matter.
//!
//! PostgreSQL reads a relation only when it needs a row of it: so not beside an empty side of a join, nor under
//! `LIMIT 0`. A circuit computes all. So an operator that can fail there gets its rows only if the other side has one.
//! No answer changes, since the join is empty whenever such a guard closes.

use super::witnesses::witnesses;
use super::{can_fail, if_any, only_where};
use crate::*;

/// The most tables that the guards of one relation may read together.
const MAX_COPIED_TABLES: usize = 48;

/// [`normalize`], with those guards.
pub(crate) fn normalize_guarded(
    rel: Rel,
    wanted: &ColumnSet,
    schema: &trefoil_schema::Schema,
    ids: &mut ColumnIds,
) -> Rel {
    let rel = normalize(rel, wanted, schema, ids);
    let guarded = Guards { ids, tables_left: MAX_COPIED_TABLES }.add(rel.clone(), Vec::new());
    if guarded == rel { rel } else { normalize(guarded, wanted, schema, ids) }
}

struct Guards<'a> {
    ids: &'a mut ColumnIds,
    tables_left: usize,
}

impl Guards<'_> {
    /// A planner may try a condition on one side before the join. So the conditions above `rel` count too: `tested` has
    /// the columns of each of their operators that can fail.
    fn add(&mut self, rel: Rel, mut tested: Vec<ColumnSet>) -> Rel {
        if let Rel::Filter { predicate: condition, .. } | Rel::Join { on: condition, .. } = &rel
            && condition.can_fail_unguarded()
        {
            condition.walk(&mut |part| tested.extend(part.can_fail_itself().then(|| part.columns())));
        }
        match rel {
            _ if tested.is_empty() && !can_fail(&rel) => rel,
            _ if rel.has_no_rows() => without_failures(rel),
            Rel::Join { .. } if rel.is_guard() => {
                rel.map_inputs(&mut |input| self.add(input, tested.clone()))
            }
            Rel::Join { kind, left, right, on } if kind != JoinKind::Full => {
                let needs_match = matches!(kind, JoinKind::Inner | JoinKind::Semi);
                let guarded = self.beside(&left, needs_match.then_some(&right), &tested);
                guarded.join(kind, self.beside(&right, Some(&left), &tested), on)
            }
            Rel::Project { input, columns } => {
                let sources = |read: &ColumnSet| {
                    columns
                        .iter()
                        .filter(|(id, _)| read.contains(id))
                        .flat_map(|(_, x)| x.columns())
                        .collect()
                };
                self.add(*input, tested.iter().map(sources).collect()).project(columns)
            }
            _ => rel.map_inputs(&mut |input| self.add(input, tested.clone())),
        }
    }

    /// One `side` of a join, which fails only if the `other` has a row.
    fn beside(&mut self, side: &Rel, other: Option<&Rel>, tested: &[ColumnSet]) -> Rel {
        let columns = side.columns();
        let tested =
            Vec::from_iter(tested.iter().filter(|it| !it.is_empty() && it.is_subset(&columns)).cloned());
        let is_tested = !tested.is_empty();
        let (mut side, mut guards) = (self.add(side.clone(), tested), usize::from(is_tested));
        side.walk(&mut |node| guards += usize::from(node.can_fail_itself()));
        for witness in other.filter(|_| guards > 0).map(|it| witnesses(it, self.ids)).unwrap_or_default() {
            let tables = witness.copied_size().saturating_mul(guards);
            let Some(tables_left) = self.tables_left.checked_sub(tables) else { continue };
            self.tables_left = tables_left;
            side = only_where(side, &Scalar::TRUE, &witness, self.ids);
            if is_tested {
                side = if_any(side, witness, self.ids);
            }
        }
        side
    }
}

/// A relation that has no rows, of which no operator that can fail gets any either.
fn without_failures(rel: Rel) -> Rel {
    rel.rewrite(&mut |node| match node.can_fail_itself() {
        true => node.map_inputs(&mut |input| input.filter(Scalar::FALSE)),
        false => node,
    })
}
