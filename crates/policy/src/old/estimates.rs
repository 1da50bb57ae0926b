//! Counts of the patients behind rows that each sum up several.
//!
//! A row cannot list its patients, so the parties know only bounds on how many are behind many such rows. If the lower
//! is the least cell or more, they are enough. If the upper is less, they are too few, and it stands for their number.
//! Otherwise their number is *unknown*. Nothing that rests on it may be shown; but a row or a cell that is hidden for
//! no other reason could be large, so it fails the query instead.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, ColumnSet, Comparison, Function, Scalar, Type,
};

use crate::old::cells::weakest;
use crate::old::rows::Patient;
use crate::old::{Guard, coalesce};

/// In place of a count. It is below any least cell.
const UNKNOWN: i128 = -1;

impl Guard<'_> {
    /// What stands for a count that is at least `low` and at most `high`.
    pub(crate) fn estimate(&mut self, low: Scalar, high: Scalar) -> Scalar {
        self.has_estimates = true;
        let is_enough = |count: &Scalar| count.clone().compare(Comparison::Ge, self.least_cell());
        let branches =
            vec![(is_enough(&low), self.least_cell()), (is_enough(&high), Scalar::integer(UNKNOWN))];
        Scalar::Case { branches, otherwise: Box::new(self.capped_or_null(greatest(low, high))) }
    }

    /// The patients behind the rows that pass a `filter`, in which `witness` is one of several. The rows name from `low`
    /// to `high` different ones, of no more than a `pool`, and `fold` takes an aggregate of the rows.
    pub(crate) fn behind_witnesses(
        &mut self,
        witness: &Patient,
        filter: &Scalar,
        [low, high]: [Scalar; 2],
        pool: Option<ColumnId>,
        mut fold: impl FnMut(&mut Self, Aggregate) -> Scalar,
    ) -> Scalar {
        use AggregateFunction::{Max, Min};
        let among = Scalar::from(witness.among.expect("it is a witness"));
        let filter = Scalar::all([filter.clone(), !among.clone().is_null()]);
        let (most, others) = (
            self.at_most(among.clone()),
            self.all_behind(among.clone(), Some(witness.column), filter.clone()),
        );
        let mut high = together(high, fold(self, others));
        let mut of = |function, value| {
            fold(self, Aggregate { filter: filter.clone(), ..Aggregate::new(function, value) })
        };
        // One group's value, copied to many rows, has only that group behind it.
        if let Some(columns) = &witness.chosen_by {
            let values = columns.iter().flat_map(|&id| [id.into(), Scalar::from(id).is_null()]);
            let is_same =
                |value: Scalar| of(Min, value.clone()).compare(Comparison::NotDistinct, of(Max, value));
            high = Scalar::all(values.map(is_same)).choose(of(Max, most), high);
        }
        let low = greatest(low, of(Max, among));
        if let Some(pool) = pool {
            high = Scalar::Call(Function::Least, vec![coalesce(high, Scalar::integer(0)), pool.into()]);
        }
        self.estimate(low, high)
    }

    /// The greatest of some `supports`. If that is small, one that is unknown may be greater.
    pub(crate) fn largest(&self, supports: Vec<Scalar>) -> Scalar {
        let [least, most] =
            [Function::Least, Function::Greatest].map(|of| Scalar::Call(of, supports.clone()));
        if !self.has_estimates {
            return most;
        }
        Scalar::all([is_unknown(least), self.is_small(most.clone())]).choose(Scalar::integer(UNKNOWN), most)
    }

    /// The least of some `supports`. One that is known to be small decides, though another is unknown.
    pub(crate) fn smallest(&self, supports: &ColumnSet) -> Scalar {
        if !self.has_estimates || supports.len() < 2 {
            return weakest(supports);
        }
        let most =
            Scalar::Call(Function::Least, supports.iter().map(|&id| self.at_most(id.into())).collect());
        self.is_small(most.clone()).choose(most, weakest(supports))
    }

    /// The most that a `count` can stand for, as far as it matters.
    pub(crate) fn at_most(&self, count: Scalar) -> Scalar {
        is_unknown(count.clone()).choose(self.least_cell(), count)
    }

    /// The most patients behind the rows that pass a `filter`, if each has `count`. Leaves out a `witness`, where there is one.
    pub(crate) fn all_behind(&self, count: Scalar, witness: Option<ColumnId>, filter: Scalar) -> Aggregate {
        let mut most = self.at_most(count);
        if let Some(witness) = witness {
            let named = (!Scalar::from(witness).is_null()).cast(Type::Integer);
            most = greatest(most.arithmetic(Arithmetic::Subtract, named), Scalar::integer(0));
        }
        Aggregate { filter, ..Aggregate::new(AggregateFunction::Sum, most) }
    }

    /// Notes that a small support may leave out a large row. None then hides anything: it fails the query, as an unknown one does.
    pub(crate) fn doubt_small(&mut self) {
        if self.disclosure.suppresses {
            (self.doubts_small, self.has_estimates) = (true, true);
        }
    }

    /// A `support` that is unknown where it is small.
    pub(crate) fn unknown_if_small(&mut self, support: ColumnId) -> Scalar {
        self.has_estimates = true;
        self.is_small(support.into()).choose(Scalar::integer(UNKNOWN), support.into())
    }

    /// Whether a row with these `supports` is left out, or a cell masked. It is NULL if that turns on one that is unknown.
    pub(crate) fn is_hidden(&self, supports: &ColumnSet) -> Scalar {
        Scalar::any(supports.iter().map(|&support| {
            let is_small = self.is_small(support.into());
            let is_unknown = if self.doubts_small { is_small.clone() } else { is_unknown(support.into()) };
            match self.has_estimates {
                true => is_unknown.choose(Scalar::null(Type::Boolean), is_small),
                false => is_small,
            }
        }))
    }

    /// `LEAST` would skip a NULL, which is a support with nothing to hide.
    fn capped_or_null(&self, count: Scalar) -> Scalar {
        count.clone().is_null().choose(Scalar::null(Type::Integer), self.capped(count))
    }

    pub(crate) fn least_cell(&self) -> Scalar {
        Scalar::integer(self.disclosure.min_cell.into())
    }
}

/// Some patients who are `named`, and the sum of the `others`, which is NULL if there are no rows.
fn together(named: Scalar, others: Scalar) -> Scalar {
    named.arithmetic(Arithmetic::Add, coalesce(others, Scalar::integer(0)))
}

fn greatest(a: Scalar, b: Scalar) -> Scalar {
    Scalar::Call(Function::Greatest, vec![a, b])
}

fn is_unknown(count: Scalar) -> Scalar {
    count.compare(Comparison::Lt, Scalar::integer(0))
}
