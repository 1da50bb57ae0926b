//! Supports: the patients whom a row or a value rests on.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use trefoil_sql::{ColumnId, ColumnSet, Function, Rel, Scalar, Type};

/// Some patients. If they are too few, nothing that rests on them is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Support {
    /// The one whom a column names. NULL is nobody.
    Patient(ColumnId),
    /// From `low` to `high` of them, of whom `witness` names one. NULL is nobody, and hides nothing.
    Count { low: ColumnId, high: ColumnId, witness: Option<ColumnId> },
    /// A count that is the same for every row, and so is not carried along: its place in `Guard::totals`.
    Total(usize),
}

pub(crate) type Set = BTreeSet<Support>;

impl Support {
    pub fn exactly(count: ColumnId) -> Support {
        Support::Count { low: count, high: count, witness: None }
    }

    /// The fewest and the most patients that it stands for in a row.
    pub fn bounds(self) -> [Scalar; 2] {
        match self {
            Support::Patient(id) => {
                [(); 2].map(|()| Scalar::from(id).is_null().choose(nobody(), Scalar::integer(1)))
            }
            Support::Count { low, high, .. } => [low.into(), high.into()],
            // Until it has been put beside the rows, it counts as small.
            Support::Total(_) => [Scalar::integer(0), Scalar::integer(0)],
        }
    }

    pub fn low(self) -> Scalar {
        let [low, _] = self.bounds();
        low
    }

    pub fn high(self) -> Scalar {
        let [_, high] = self.bounds();
        high
    }

    pub fn witness(self) -> Option<ColumnId> {
        match self {
            Support::Patient(id) => Some(id),
            Support::Count { witness, .. } => witness,
            Support::Total(_) => None,
        }
    }

    pub fn is_total(self) -> bool {
        matches!(self, Support::Total(_))
    }

    /// The same support in other columns.
    pub fn map_columns(self, mut moved: impl FnMut(ColumnId) -> ColumnId) -> Support {
        match self {
            Support::Patient(id) => Support::Patient(moved(id)),
            Support::Count { low, high, witness } => {
                Support::Count { low: moved(low), high: moved(high), witness: witness.map(moved) }
            }
            Support::Total(_) => self,
        }
    }
}

/// The count of nobody.
pub(crate) fn nobody() -> Scalar {
    Scalar::null(Type::Integer)
}

/// Whom a support of some groups counts: the `patient` of those of their `rows` that meet a `condition`.
pub(crate) struct Members {
    pub rows: Rc<Rel>,
    pub patient: ColumnId,
    pub condition: Scalar,
    /// The aggregates of those groups.
    pub cells: Vec<ColumnId>,
}

/// What the rows of a relation rest on.
#[derive(Clone, Default)]
pub(crate) struct Supports {
    /// Whether each row is about somebody. If not, the rows are *cells*: aggregates and constants.
    pub is_personal: bool,
    /// A row's own patients. Only for want of these is it left out.
    pub own: Set,
    /// The same after a union with constants, which count as nobody here and as enough there.
    pub own_but_constants: Set,
    /// The others who have decided that a row is there.
    pub chosen_by: Set,
    /// Those who decide how many rows there are. Whatever counts or numbers the rows rests on them.
    pub counted_by: Set,
    /// Those among them whose rows are mixed with rows that pass for large. Groups of the rows are still counted by them.
    pub padded: Set,
    /// What each column rests on, besides `own` and `chosen_by`.
    pub columns: BTreeMap<ColumnId, Set>,
    /// The supports that have no patient in two rows.
    pub additive: Set,
    /// The supports of one aggregate's groups, while all of those are there.
    pub members: BTreeMap<Support, Rc<Members>>,
    /// The columns that hold a [`Support::Patient`], or else NULL.
    pub copies: BTreeMap<ColumnId, ColumnId>,
    /// The keys of full joins. The first that is not NULL does not tell which side is there.
    pub merged_keys: BTreeSet<Vec<ColumnId>>,
}

impl Supports {
    /// What some columns rest on, besides what their row does.
    pub fn of(&self, columns: &ColumnSet) -> Set {
        columns.iter().filter_map(|id| self.columns.get(id)).flatten().copied().collect()
    }

    /// The same, for a value.
    pub fn of_value(&self, value: &Scalar) -> Set {
        match coalesced(value) {
            Some(keys) if self.merged_keys.contains(&keys) => Set::new(),
            Some(keys) => self.of(&keys.into_iter().collect()),
            None => value.children().into_iter().flat_map(|child| self.of_value(child)).collect(),
        }
    }

    /// What it rests on that a row is there.
    pub fn presence(&self) -> Set {
        &self.own | &self.chosen_by
    }

    pub fn all(&self) -> Set {
        let sets = self.columns.values().chain([&self.own, &self.chosen_by, &self.counted_by, &self.padded]);
        sets.flatten().copied().collect()
    }

    /// Replaces each support by what `change` makes of it.
    pub fn replace(&mut self, mut change: impl FnMut(Support) -> Support) {
        let changed = BTreeMap::from_iter(self.all().into_iter().map(|it| (it, change(it))));
        for set in self.columns.values_mut().chain([
            &mut self.own,
            &mut self.chosen_by,
            &mut self.counted_by,
            &mut self.padded,
        ]) {
            *set = set.iter().map(|it| changed[it]).collect();
        }
    }

    /// The patient whom `value` names, unless it is NULL.
    pub fn patient_in(&self, value: &Scalar) -> Option<ColumnId> {
        let mut each = coalesced(value)?.into_iter().map(|id| self.copies.get(&id).copied());
        let first = each.next()?;
        each.all(|other| other == first).then_some(first)?
    }

    /// Notes that the patient in the column `old` is the one in `new`.
    pub fn identify(&mut self, old: ColumnId, new: ColumnId) {
        self.replace(|it| if it == Support::Patient(old) { Support::Patient(new) } else { it });
        self.copies.values_mut().filter(|it| **it == old).for_each(|it| *it = new);
        self.copies.insert(new, new);
    }

    /// The columns that always say who `patient` is. A copy that is NULL for many does not.
    pub fn names(&self, patient: ColumnId, not_null: &ColumnSet) -> Vec<ColumnId> {
        let copies = self.copies.iter().filter(|&(id, of)| *of == patient && not_null.contains(id));
        [patient].into_iter().chain(copies.map(|(id, _)| *id)).collect()
    }
}

/// The columns of which `value` is the first that is not NULL.
pub(crate) fn coalesced(value: &Scalar) -> Option<Vec<ColumnId>> {
    match value {
        Scalar::Column(id) => Some(vec![*id]),
        Scalar::Call(Function::Coalesce, keys) => {
            Some(keys.iter().map(coalesced).collect::<Option<Vec<_>>>()?.concat())
        }
        _ => None,
    }
}
