//! The domains of expressions, for the rules. They are those of the values in the scratch circuit.

use trefoil_operators::Value;
use trefoil_sql::{Constant, Scalar};

use super::{Memo, Optimizer};
use crate::timeline::logical::cases::{Case, cases};
use crate::timeline::logical::form::{Form, Row, Select};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::{Domain, Domains};
use crate::timeline::rules::Context;
use crate::timeline::{Obstacle, Planned};

/// A memo, as the source of domains on one access path.
struct Probe<'p, 'a> {
    memo: &'p mut Memo<'a>,
    path: AccessPath,
}

impl Probe<'_, '_> {
    fn value(&mut self, form: &mut Form, row: Row, filter: &[Scalar], value: &Scalar) -> Planned<Value> {
        let mut optimizer = Optimizer { form, memo: self.memo, path: self.path };
        let node = optimizer.tentatively(|o| o.rows(row, filter).and_then(|rows| o.value(&rows, value)))?;
        self.memo.value(node)
    }
}

impl Domains for Probe<'_, '_> {
    fn domain(&mut self, form: &mut Form, row: Row, filter: &[Scalar], value: &Scalar) -> Option<Domain> {
        let value = self.value(form, row, filter, value).ok()?;
        let bounds = value.bounds(self.memo.circuit()).map(|(low, high)| (low.into(), high.into()));
        Some(Domain {
            bounds,
            size: value.domain_size(),
            is_nullable: value.null.as_constant() != Some(false),
        })
    }

    fn values(
        &mut self,
        form: &mut Form,
        row: Row,
        filter: &[Scalar],
        value: &Scalar,
    ) -> Option<Vec<Constant>> {
        let value = self.value(form, row, filter, value).ok()?;
        Some(value.listing(self.memo.circuit())?.entries)
    }
}

impl Optimizer<'_, '_> {
    /// Calls `work` with what a rule may use.
    pub fn with_context<T>(&mut self, work: impl FnOnce(&mut Context<'_>) -> T) -> T {
        work(&mut Context { form: self.form, domains: &mut Probe { memo: self.memo, path: self.path } })
    }

    /// See [`cases`].
    pub fn cases(&mut self, scalars: &[Scalar], filter: &[Scalar]) -> Planned<Vec<Case>> {
        self.with_context(|cx| cases(cx.form, cx.domains, scalars, filter)).ok_or(Obstacle::ListsPairs)
    }

    /// A bound on one key's rows that pass `filter`. If no two of them are alike in some values, they are no more
    /// than those values, and a sum over them needs few bits.
    pub fn max_rows_of_key(&mut self, row: Row, filter: &[Scalar]) -> usize {
        let all_rows = self.form.range(row).max_rows;
        let Some((window, rows)) = self.form.before_distinct(&Select::of(row, filter.to_vec())) else {
            return all_rows;
        };
        let groups = self.with_context(|cx| {
            let mut sizes = window
                .partition
                .iter()
                .map(|value| cx.domains.domain(cx.form, row, &rows.filter, value)?.size);
            sizes.try_fold(1, |groups: usize, size| groups.checked_mul(size?))
        });
        groups.map_or(all_rows, |groups| groups.clamp(1, all_rows.max(1)))
    }
}
