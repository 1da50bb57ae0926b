//! Rules that rewrite a correlated aggregate into an expression over simpler ones.
//!
//! A rule states an identity. It makes no gates and takes no choice: the optimizer applies every rule of a
//! stage, costs the results, and keeps the cheapest. In the identities, `s` is a source row, `t` the target,
//! and `Exists(s: p)` is a fold over the sources for which `p` is true. Each file ends with a snapshot of a
//! lookup before and after.

mod any_different;
mod any_unequal;
mod beyond_nearest;
mod bound_on_extreme;
mod compare_with_extreme;
mod count_by_maxima;
mod count_within_bound;
mod decide_by_ranges;
mod differ_in_some_bit;
mod distribute_total;
mod drop_date_bound;
pub mod enumerate_values;
mod expand_least;
mod extreme_within_bound;
pub mod first_from_a_day;
mod first_row_in_window;
mod function_of_extreme;
mod function_of_sum;
mod known_value;
pub mod latest_row;
mod make_each_choice;
mod month_lengths;
mod nearest_in_window;
mod neighbour_by_number;
pub mod nest_join;
pub mod pick_each;
mod pick_the_extreme;
mod same_day_as_nearest;
pub mod skip_peers;
mod sliding_extreme;
mod split_disjunction;
mod split_ranges;
mod split_window;
mod subtract_ended;
mod subtract_equal;
#[cfg(test)]
mod testing;
mod total_of_groups;
mod value_in_band;
mod walk;

use trefoil_sql::Scalar;

use super::logical::form::{Form, Kind, Row, Select};
use super::logical::lookup::Lookup;
use super::logical::strength::capped;
use super::logical::{Domain, Domains};

/// An identity between a lookup and an expression at its target.
pub trait Rule {
    /// What `explain` calls it.
    fn name(&self) -> &'static str;

    /// An expression with the lookup's value at its target rows. For [`Kind::Exists`], NULL counts as false.
    fn apply(&self, cx: &mut Context<'_>, lookup: &Lookup) -> Result<Scalar, NotApplicable>;
}

/// Why a rule does not apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotApplicable {
    /// The lookup has nothing of the shape that the rule is for.
    OtherShape,
    /// It has, but for this. `explain` shows it if the query then has to sort.
    Because(&'static str),
}

use NotApplicable::{Because, OtherShape};

/// The rules that leave no lookup, or just one that is plainer, so that a sort need not be weighed against them.
pub const BEFORE_A_SORT: &[&[&dyn Rule]] = &[
    &[&known_value::KnownValue],
    &[&neighbour_by_number::NeighbourByNumber],
    &[&function_of_sum::FunctionOfSum { max_bands: 1 }],
    &[&function_of_extreme::FunctionOfExtreme],
];

/// The rules for a lookup with residual predicates. A stage is tried only if those before it give no plan.
pub const FOR_RESIDUALS: &[&[&dyn Rule]] = &[
    &[&pick_each::PickEachSource],
    &[&first_from_a_day::FirstFromADay],
    &[&value_in_band::ValueInBand::InTimeline],
    &[
        &decide_by_ranges::DecideByRanges,
        &same_day_as_nearest::SameDayAsNearest,
        &expand_least::ExpandLeast,
        &split_ranges::SplitRanges,
        &function_of_sum::FunctionOfSum { max_bands: 4 },
    ],
    &[
        &compare_with_extreme::CompareWithExtreme,
        &beyond_nearest::BeyondNearest,
        &count_within_bound::CountWithinBound,
        &split_window::SplitWindow::InTwo,
        &split_window::SplitWindow::InThree,
        &month_lengths::MonthLengths,
    ],
    &[
        &any_different::AnyDifferent,
        &differ_in_some_bit::DifferInSomeBit,
        &split_disjunction::SplitDisjunction,
        &distribute_total::DistributeTotal,
        &drop_date_bound::DropDateBound,
    ],
    &[&any_unequal::AnyUnequal, &subtract_equal::SubtractEqual, &subtract_ended::SubtractEnded],
    TWO_BOUNDS,
    &[&make_each_choice::MakeEachChoice],
];

/// The rules for a lookup that is sorted by its equalities. They keep those in every fold that they make, and all of
/// these share the sort.
pub const AMONG_MATCHES: &[&[&dyn Rule]] = &[
    &[&value_in_band::ValueInBand::AmongMatches],
    &[&decide_by_ranges::DecideByRanges, &expand_least::ExpandLeast, &split_ranges::SplitRanges],
    &[
        &compare_with_extreme::CompareWithExtreme,
        &split_window::SplitWindow::InTwo,
        &split_window::SplitWindow::InThree,
        &month_lengths::MonthLengths,
    ],
    &[
        &split_disjunction::SplitDisjunction,
        &distribute_total::DistributeTotal,
        &drop_date_bound::DropDateBound,
        &nearest_in_window::NearestInWindow,
    ],
    &[&any_unequal::AnyUnequal, &subtract_equal::SubtractEqual, &sliding_extreme::SlidingExtreme],
    TWO_BOUNDS,
    &[&make_each_choice::MakeEachChoice],
];

const TWO_BOUNDS: &[&dyn Rule] = &[
    &extreme_within_bound::ExtremeWithinBound::OfFirst,
    &extreme_within_bound::ExtremeWithinBound::OfSecond,
];

/// The rules that replace the scan of a plain lookup, wherever they apply.
pub const INSTEAD_OF_A_SCAN: &[&dyn Rule] =
    &[&total_of_groups::TotalOfGroups, &count_by_maxima::CountByMaxima, &nearest_in_window::NearestInWindow];

/// The rules that compete with that scan.
pub const BESIDE_A_SCAN: &[&dyn Rule] = &[
    &first_row_in_window::FirstRowInWindow,
    &pick_the_extreme::PickTheExtreme,
    &pick_each::PickEachSource,
    &bound_on_extreme::BoundOnExtreme,
    &sliding_extreme::SlidingExtreme,
];

/// What a rule may use: the logical form, and public facts about values.
pub struct Context<'c> {
    pub form: &'c mut Form,
    pub domains: &'c mut dyn Domains,
}

impl Context<'_> {
    /// The domain of `value` at the rows `row` that pass `filter`.
    fn domain(&mut self, row: Row, filter: &[Scalar], value: &Scalar) -> Result<Domain, NotApplicable> {
        self.domains.domain(self.form, row, filter, value).ok_or(OtherShape)
    }

    /// The lookup's fold over all of `selects`, which have no row in common.
    fn fold_over(&mut self, lookup: &Lookup, selects: Vec<Select>) -> Result<Scalar, NotApplicable> {
        if matches!(lookup.kind, Kind::First | Kind::Last) {
            return Err(Because("the first or last matching row cannot be found in parts"));
        }
        // Such a fold keeps its conditions on the target, so the rule would meet them again, without end.
        let mut terms = selects.iter().flat_map(|select| &select.filter);
        if lookup.argument.can_fail() && terms.any(|term| !self.form.reads(term, lookup.source)) {
            return Err(Because("a value that can raise an error cannot be folded case by case"));
        }
        let parts = selects.into_iter().map(|select| (select, lookup.argument.clone())).collect();
        let whole = self.form.fold_all(lookup.kind, lookup.argument.ty(), parts);
        Ok(if let Kind::CountTo(cap) = lookup.kind { capped(self.form, whole, cap) } else { whole })
    }

    /// Whether `select` has a row, as one condition.
    fn exists(&mut self, select: Select) -> Scalar {
        Scalar::all(self.form.exists(select))
    }
}
