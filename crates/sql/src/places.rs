//! Where a query's expressions stand in its text, so that a later step can point at one.

use std::ops::Range;

use crate::Scalar;

/// Some expressions as they were typed, each with the bytes that hold its columns.
#[derive(Clone, Debug, Default)]
pub struct Places(Vec<(Scalar, Range<usize>)>);

impl Places {
    /// A larger expression is found by its parts.
    const MAX_SIZE: usize = 64;

    pub(crate) fn note(&mut self, value: &Scalar, span: impl FnOnce() -> Option<Range<usize>>) {
        if value.size() <= Self::MAX_SIZE {
            self.0.extend(span().map(|span| (value.clone(), span)));
        }
    }

    /// The place of `value`. If the normal form has changed it, that of the expression most like it.
    pub fn of(&self, value: &Scalar) -> Option<Range<usize>> {
        let columns = value.columns();
        let related = self.0.iter().filter(|(typed, _)| !typed.columns().is_disjoint(&columns));
        let distance = |(typed, _): &&(Scalar, _)| {
            let is_other_kind = std::mem::discriminant(typed) != std::mem::discriminant(value);
            (
                typed != value,
                (&typed.columns() ^ &columns).len(),
                is_other_kind,
                typed.size().abs_diff(value.size()),
            )
        };
        related.min_by_key(distance).map(|(_, span)| span.clone())
    }
}
