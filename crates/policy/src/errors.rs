//! `1 / (n - 7)` fails just if `n` is 7. So in self-service, what is computed from a masked cell, or in a row that is
//! left out, raises no error: it is NULL where it would. Whatever reads it is masked in any case.

use trefoil_sql::{Function, Rel, Scalar};

use crate::Guard;
use crate::support::{Set, Supports};

impl Guard<'_> {
    /// An operator on the cells of some `inputs`, which fails only for large ones.
    pub(crate) fn without_small_errors(&self, mut node: Rel, inputs: &[Supports]) -> Rel {
        if !self.is_self_service() || !self.disclosure.suppresses || inputs.iter().any(|it| it.is_personal) {
            return node;
        }
        let quiet = |value: Scalar, inputs| self.quiet(std::slice::from_ref(&value), value.clone(), inputs);
        // A function's filter decides where its argument is computed.
        let together = |values: Vec<&mut Scalar>| {
            let all = Vec::from_iter(values.iter().map(|it| (**it).clone()));
            values.into_iter().for_each(|it| *it = self.quiet(&all, it.clone(), inputs));
        };
        match &mut node {
            Rel::Window { functions, .. } => {
                functions.iter_mut().for_each(|(_, it)| together(it.scalars_mut()));
                node
            }
            Rel::Aggregate { aggregates, .. } => {
                aggregates.iter_mut().for_each(|(_, it)| together(it.scalars_mut()));
                node
            }
            Rel::Join { right, on, .. } => {
                let (theirs, whole) = (right.columns(), [on.clone()]);
                // An equality must stay one of a value from each side.
                let of_term = |term: Scalar| match term.as_equality_with(&theirs).filter(|_| !term.can_fail())
                {
                    Some(_) => term.map_children(&mut |key| {
                        let side = usize::from(!key.columns().is_disjoint(&theirs));
                        quiet(key, &inputs[side..=side])
                    }),
                    None => self.quiet(&whole, term, inputs),
                };
                *on = Scalar::all(on.conjuncts().iter().cloned().map(of_term));
                node
            }
            _ => node.map_scalars(&mut |value| quiet(value, inputs)),
        }
    }

    /// A `value` that does not fail where a row of the `inputs` is small, or any of the values that are `read` with it.
    fn quiet(&self, read: &[Scalar], value: Scalar, inputs: &[Supports]) -> Scalar {
        let mut supports = Set::new();
        for cells in inputs {
            supports.extend(read.iter().flat_map(|it| cells.of_value(it)).chain(cells.presence()));
        }
        if supports.is_empty() || !computes(&value) {
            return value;
        }
        Scalar::Call(Function::Quiet, vec![value, self.any_is_small(&supports)])
    }
}

/// Whether `value` does more than compare and choose. Any such thing could outgrow its limit.
fn computes(value: &Scalar) -> bool {
    match value {
        Scalar::Call(Function::Coalesce | Function::Least | Function::Greatest, _) => {}
        Scalar::Arithmetic(..) | Scalar::Call(..) | Scalar::Cast(..) => return true,
        _ => {}
    }
    value.children().into_iter().any(computes)
}
