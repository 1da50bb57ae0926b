//! Tells when two definitions differ only in the names of the rows that they bind.
//!
//! A subquery that is written twice, or a CTE that is read twice, gets new row variables each time. Its
//! *signature* has rows numbered by the depth at which they are bound, so both copies have the same one.

use std::collections::BTreeMap;

use trefoil_sql::{ColumnId, ColumnIds, Scalar};

use super::form::{Definition, Fold, Form, Ordering, Row, Select, Window};

/// The number that each row in scope has in a signature.
type Scope = BTreeMap<Row, Row>;

/// The signatures so far. Their columns are numbered apart from the form's.
#[derive(Default)]
pub struct Signatures {
    ids: ColumnIds,
    columns: BTreeMap<Definition, ColumnId>,
    known: BTreeMap<(ColumnId, Scope), Scalar>,
}

impl Signatures {
    /// The signature of a fold, and the rows that it leaves free.
    pub fn of_fold(&mut self, form: &Form, fold: &Fold) -> (Fold, Vec<Row>) {
        let free = &form.free_in(fold.select.filter.iter().chain([&fold.argument])) - &fold.select.rows;
        let scope = free.iter().enumerate().map(|(number, &row)| (row, Row::numbered(number))).collect();
        (self.fold(form, fold, &scope), Vec::from_iter(free))
    }

    /// The signature of an expression about `row`.
    pub fn of_scalar(&mut self, form: &Form, row: Row, scalar: &Scalar) -> Scalar {
        self.scalar(form, scalar, &[(row, Row::numbered(0))].into())
    }

    fn fold(&mut self, form: &Form, fold: &Fold, outer: &Scope) -> Fold {
        let next = outer.values().max().map_or(0, |last| last.number() + 1);
        let bound = fold.select.rows.iter().zip(next..).map(|(&row, number)| (row, Row::numbered(number)));
        let scope: Scope = outer.clone().into_iter().chain(bound).collect();
        let members = fold.select.rows.iter().map(|&row| &form.range(row).member);
        let filter = self.conjuncts(form, members.chain(&fold.select.filter), &scope);
        let rows = fold.select.rows.iter().map(|row| scope[row]).collect();
        Fold {
            select: Select { rows, filter },
            kind: fold.kind,
            argument: self.scalar(form, &fold.argument, &scope),
        }
    }

    fn window(&mut self, form: &Form, window: &Window, scope: &Scope) -> Window {
        let member = &form.range(window.row).member;
        let filter = self.conjuncts(form, [member].into_iter().chain(&window.filter), scope);
        let mut scalar = |scalar: &Scalar| self.scalar(form, scalar, scope);
        let partition = window.partition.iter().map(&mut scalar).collect();
        let order = window.order.iter().map(|key| Ordering { value: scalar(&key.value), ..*key }).collect();
        let mut function = window.function.clone();
        function.scalars_mut().into_iter().for_each(|argument| *argument = scalar(argument));
        Window { row: scope[&window.row], filter, partition, order, function, ..*window }
    }

    /// Conditions in a fixed order, unless one can fail and so has to stay behind the others.
    fn conjuncts<'s>(
        &mut self,
        form: &Form,
        terms: impl Iterator<Item = &'s Scalar>,
        scope: &Scope,
    ) -> Vec<Scalar> {
        let mut terms: Vec<Scalar> =
            terms.flat_map(|term| self.scalar(form, term, scope).into_conjuncts()).collect();
        if !terms.iter().any(Scalar::can_fail) {
            terms.sort();
            terms.dedup();
        }
        terms
    }

    fn scalar(&mut self, form: &Form, scalar: &Scalar, scope: &Scope) -> Scalar {
        match scalar {
            Scalar::Column(column) => self.column(form, *column, scope),
            _ => scalar.clone().map_children(&mut |child| self.scalar(form, &child, scope)),
        }
    }

    fn column(&mut self, form: &Form, column: ColumnId, scope: &Scope) -> Scalar {
        // A row that is not in scope keeps a number of its own. Only a query that cannot be planned has one.
        let number =
            |row: Row| scope.get(&row).copied().unwrap_or(Row::numbered(usize::MAX / 2 + row.number()));
        let scope: Scope = form.free(&column.into()).into_iter().map(|row| (row, number(row))).collect();
        if let Some(known) = self.known.get(&(column, scope.clone())) {
            return known.clone();
        }
        let signature = match form.definition(column).clone() {
            Definition::Moved { row, from, value } => {
                self.scalar(form, &value, &[(from, scope[&row])].into())
            }
            definition => {
                let definition = self.definition(form, definition, &scope);
                Scalar::from(*self.columns.entry(definition).or_insert_with(|| self.ids.fresh(column.ty())))
            }
        };
        self.known.insert((column, scope), signature.clone());
        signature
    }

    fn definition(&mut self, form: &Form, mut definition: Definition, scope: &Scope) -> Definition {
        match &mut definition {
            Definition::Key | Definition::Token | Definition::Global(_) => {}
            Definition::OfAnyKey { row, from, value } => {
                *value = self.of_scalar(form, *from, value);
                (*row, *from) = (scope[row], Row::numbered(0));
            }
            Definition::Date(row)
            | Definition::Flag(row, _)
            | Definition::Stored { row, .. }
            | Definition::Tag { row, .. } => *row = scope[row],
            Definition::OfKey(value) => *value = self.scalar(form, value, scope),
            Definition::Fold(fold) => *fold = self.fold(form, fold, scope),
            Definition::Window(window) | Definition::AcrossKeys(window) | Definition::Gap { window, .. } => {
                *window = self.window(form, window, scope)
            }
            // Its source keeps its name, so that only copies of the very same band are one.
            Definition::AnyInBand(band) => {
                (band.row, band.low) = (scope[&band.row], self.scalar(form, &band.low, scope));
                for [_, own] in band.differs.iter_mut().chain(&mut band.equal) {
                    *own = self.scalar(form, own, scope);
                }
            }
            Definition::Moved { .. } => unreachable!("a moved value has the signature of the value"),
        }
        definition
    }
}
