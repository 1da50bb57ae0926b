//! The normal form of a query whose joins are all on the key.
//!
//! A [`Row`] is a variable that ranges over some of the rows of *one* key. A [`Select`] takes every
//! combination of its rows that passes a filter; with no rows, it is a statement about the key
//! itself. All else is a column with a [`Definition`], so a subquery, a join to a grouped table and a
//! window function are just expressions. They become gates only when someone asks for their value.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use trefoil_operators::dated::{Bounds, Interval, TagRange};
use trefoil_sql::{Bound, ColumnId, ColumnIds, Frame, FrameUnit, Scalar, Type, WindowFunction};

use super::signature::Signatures;

/// A variable for one row of the timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row(usize);

impl Row {
    /// The first row of each key. Padding rows count as such, but no filter is true of their key.
    pub const HEAD: Row = Row(0);

    /// The row with this number in a signature.
    pub(super) fn numbered(number: usize) -> Row {
        Row(number)
    }

    pub(super) fn number(self) -> usize {
        self.0
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

pub type Rows = BTreeSet<Row>;

/// What a [`Row`] ranges over.
#[derive(Clone, Debug)]
pub struct Range {
    /// True of just those rows.
    pub member: Scalar,
    /// Where they lie among the rows of their key.
    pub tags: TagRange,
    /// A public bound on their number, over all keys.
    pub max_rows: usize,
    /// In the timeline, no two of them are closer than this.
    pub min_distance: usize,
    /// If no key can have two such rows, what is true of the keys that have one.
    pub presence: Option<Vec<Scalar>>,
    /// If they are picked by their dates, from what.
    pub candidates: Option<Candidates>,
}

/// The rows `row` that pass `filter`, of which a pick is each key's first in the timeline, or its last.
#[derive(Clone, Debug)]
pub struct Candidates {
    pub row: Row,
    pub filter: Vec<Scalar>,
    pub is_last: bool,
}

/// The combinations of `rows` that share a key, and for which all of `filter` is true.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Select {
    pub rows: Rows,
    pub filter: Vec<Scalar>,
}

impl Select {
    /// The rows `row` for which `filter` is true.
    pub fn of(row: Row, filter: Vec<Scalar>) -> Select {
        Select { rows: Rows::from([row]), filter }
    }

    /// The row, if there is exactly one.
    pub fn only_row(&self) -> Option<Row> {
        self.rows.first().copied().filter(|_| self.rows.len() == 1)
    }

    /// The same, with more conditions.
    pub fn and(&self, more: impl IntoIterator<Item = Scalar>) -> Select {
        Select { rows: self.rows.clone(), filter: self.filter.iter().cloned().chain(more).collect() }
    }

    /// The same with `row` left free, so that it can be asked of each such row.
    pub fn given(&self, row: Row) -> Select {
        Select { rows: &self.rows - &Rows::from([row]), filter: self.filter.clone() }
    }
}

/// How a [`Fold`] makes one value of many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Whether there is any combination.
    Exists,
    /// The sum, in which NULL counts as zero.
    Total,
    /// A total that may stop anywhere from this number on.
    CountTo(u128),
    Min,
    Max,
    /// The value in the first row, in the timeline's order. NULL counts as a value.
    First,
    Last,
}

/// An aggregate over a [`Select`]. It may read rows that the select does not bind.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fold {
    pub select: Select,
    pub kind: Kind,
    pub argument: Scalar,
}

/// A row and all after it.
pub const ONWARD: Frame = Frame { unit: FrameUnit::Rows, start: Bound::Offset(0), end: Bound::Unbounded };

/// One key of a window's order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ordering {
    pub value: Scalar,
    pub descending: bool,
    pub nulls_first: bool,
}

/// A window function over the rows `row` that pass `filter`, partitioned by the key and `partition`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Window {
    pub row: Row,
    pub filter: Vec<Scalar>,
    pub partition: Vec<Scalar>,
    pub order: Vec<Ordering>,
    pub function: WindowFunction,
    /// A count or a rank may stop anywhere from this number on.
    pub cap: Option<u128>,
    /// Whether a row that has a peer of its date on the side that the function looks at may see itself instead.
    pub skips_peers: bool,
}

/// Whether any row `source` that passes `filter` has `low <= value < low + width`, where `low` is that of `row`.
/// It is right where `low` is not NULL, and keeps to the `bounds`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Band {
    pub row: Row,
    pub source: Row,
    pub filter: Vec<Scalar>,
    pub value: Scalar,
    pub low: Scalar,
    pub width: u128,
    pub bounds: Bounds,
    /// The days from the row within which any such source is known to lie.
    pub days: Interval,
    /// Whether `value` depends on the date alone, and never falls with it.
    pub is_ordered: bool,
    /// A value of the source and one of the row, neither NULL, that must differ too.
    pub differs: Option<[Scalar; 2]>,
    /// Values of the source, each with one of the row that it must not be distinct from. They take a sort.
    pub equal: Vec<[Scalar; 2]>,
}

/// Where a column's values come from.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Definition {
    /// The key, which all rows share.
    Key,
    /// The key as it is stored, where [`Definition::Key`] may be its [number](crate::key_numbers).
    Token,
    /// The column by which the timeline orders a key's rows, if it is a date or a whole number. We call it the date.
    Date(Row),
    /// Any other stored column.
    Stored {
        row: Row,
        table: usize,
        column: usize,
        is_nullable: bool,
    },
    /// Whether the row belongs to a table.
    Tag {
        row: Row,
        table: usize,
    },
    /// A plane of the timeline that says something of the row, such as that it is the first of its key.
    Flag(Row, usize),
    /// What `value` is when `from` is the very same row as `row`.
    Moved {
        row: Row,
        from: Row,
        value: Scalar,
    },
    /// The same, where `row` ranges over the rows `from` of [every key](Form::new_row_of_any_key).
    OfAnyKey {
        row: Row,
        from: Row,
        value: Scalar,
    },
    Fold(Fold),
    Window(Window),
    /// A window function whose partitions are not within the key: they are by its `partition` alone.
    AcrossKeys(Window),
    /// The days to the row that a LAG or LEAD sees, exact below `2^bits` and no less beyond.
    /// With no such row they are NULL, or else just as many.
    Gap {
        window: Window,
        bits: usize,
        is_nullable: bool,
    },
    AnyInBand(Box<Band>),
    /// A column of a relation of one row, by its place among the plan's parameters.
    Global(usize),
    /// A name for a large expression that reads no row.
    OfKey(Scalar),
}

/// What a form has to know of the timeline.
pub struct Storage {
    pub is_key_nullable: bool,
    pub is_date_nullable: bool,
    /// The plane that marks the first row of each key.
    pub first_of_key: usize,
    /// The timeline's rows, with its padding.
    pub rows: usize,
    /// For each of its tables, where the rows lie, and a bound on their number.
    pub tables: BTreeMap<usize, (TagRange, usize)>,
    /// The columns, with their tables, that have a stored order; and the bits of each.
    pub ordered: BTreeMap<(usize, usize), usize>,
}

/// The rows and columns of one query. Equal definitions are one column, whatever the rows that they bind.
pub struct Form {
    /// See [`Storage::ordered`].
    ordered: BTreeMap<(usize, usize), usize>,
    ids: ColumnIds,
    ranges: Vec<Range>,
    signatures: Signatures,
    /// The picks and the folds, by their signatures.
    picks: BTreeMap<(Fold, Vec<Row>), Row>,
    folds: BTreeMap<(Fold, Vec<Row>), ColumnId>,
    /// The signature of each [`Kind::Exists`] that reads no row but its own.
    existences: BTreeMap<ColumnId, Select>,
    columns: BTreeMap<Definition, ColumnId>,
    definitions: BTreeMap<ColumnId, (Definition, Rows)>,
    /// Whether the key can be NULL.
    pub is_key_nullable: bool,
    /// Whether the date can be NULL.
    pub is_date_nullable: bool,
    date_type: Option<Type>,
    tables: BTreeMap<usize, (TagRange, usize)>,
}

impl Form {
    /// An empty form, whose columns are numbered from `ids`.
    pub fn new(ids: ColumnIds, storage: Storage) -> Form {
        let Storage { is_key_nullable, is_date_nullable, first_of_key, rows, tables, ordered } = storage;
        let (ranges, signatures, picks, folds, columns, definitions, date_type) = Default::default();
        let mut form = Form {
            ids,
            ranges,
            signatures,
            picks,
            folds,
            existences: BTreeMap::new(),
            columns,
            definitions,
            is_key_nullable,
            is_date_nullable,
            date_type,
            tables,
            ordered,
        };
        form.new_row(TagRange::HEAD, rows, |form, head| {
            form.define(Definition::Flag(head, first_of_key), Type::Boolean)
        });
        form
    }

    /// A new variable for all rows of a table.
    pub fn new_row_of(&mut self, table: usize) -> Row {
        let (tags, max_rows) = self.tables[&table];
        self.new_row(tags, max_rows, |form, row| form.define(Definition::Tag { row, table }, Type::Boolean))
    }

    /// Whether it is a column that has a stored order.
    pub fn is_ordered(&self, value: &Scalar) -> bool {
        self.ordered_bits(value).is_some()
    }

    /// Whether it also has too many values for its groups to be counted where they lie.
    pub fn is_wide_and_ordered(&self, value: &Scalar) -> bool {
        const MAX_COUNTED_BITS: usize = 10;
        self.ordered_bits(value).is_some_and(|bits| bits > MAX_COUNTED_BITS)
    }

    fn ordered_bits(&self, value: &Scalar) -> Option<usize> {
        let &Definition::Stored { table, column, .. } = self.definition_of(value)? else { return None };
        self.ordered.get(&(table, column)).copied()
    }

    /// Whether all the rows `row` are the table's.
    pub fn is_of(&self, row: Row, table: usize) -> bool {
        self.range(row).tags == self.tables[&table].0
    }

    /// A new row variable. `range` is told which, since what it says is about the row.
    pub fn new_row(
        &mut self,
        tags: TagRange,
        max_rows: usize,
        member: impl FnOnce(&mut Form, Row) -> Scalar,
    ) -> Row {
        let row = Row(self.ranges.len());
        self.ranges.push(Range {
            member: Scalar::FALSE,
            tags,
            max_rows,
            min_distance: 1,
            presence: None,
            candidates: None,
        });
        self.ranges[row.0].member = member(self, row);
        row
    }

    /// A new variable for the rows of `base` that pass `filter`.
    pub fn new_subset(&mut self, base: Row, filter: Vec<Scalar>) -> Row {
        let Range { member, tags, max_rows, .. } = self.range(base).clone();
        let value = Scalar::all([member].into_iter().chain(filter));
        self.new_row(tags, max_rows, |form, row| {
            form.define(Definition::Moved { row, from: base, value }, Type::Boolean)
        })
    }

    /// A new variable for the rows `base` of all keys, which every key sees.
    ///
    /// Such a row has no key in the form. So nothing but its own columns can be computed there, and it can only be the
    /// source of a fold. The optimizer refuses all else.
    pub fn new_row_of_any_key(&mut self, base: Row) -> Row {
        let Range { member: value, max_rows, .. } = self.range(base).clone();
        // Among the rows of several keys, those of a table can lie anywhere.
        let tags = self.tables.values().map(|table| table.0).fold(TagRange::HEAD, TagRange::or);
        self.new_row(tags, max_rows, |form, row| {
            form.define(Definition::OfAnyKey { row, from: base, value }, Type::Boolean)
        })
    }

    /// The `base` that [`Form::new_row_of_any_key`] made `row` from, if it did.
    pub fn base_of(&self, row: Row) -> Option<Row> {
        if let Definition::OfAnyKey { from, .. } = self.definition_of(&self.range(row).member)? {
            Some(*from)
        } else {
            None
        }
    }

    /// Whether it did.
    pub fn is_of_any_key(&self, row: Row) -> bool {
        self.base_of(row).is_some()
    }

    /// The table that all the rows `row` are of, if there is one.
    pub fn table_of(&self, row: Row) -> Option<usize> {
        self.tables.keys().copied().find(|&table| self.is_of(row, table))
    }

    /// As [`Form::new_subset`], where no key has two such rows.
    ///
    /// `presence` is a cheaper way to tell that a key has one, if the caller knows any.
    pub fn new_pick(&mut self, base: Row, filter: Vec<Scalar>, presence: Option<Vec<Scalar>>) -> Row {
        let select = Select::of(base, filter);
        let signature =
            self.signature(&Fold { select: select.clone(), kind: Kind::Exists, argument: Scalar::TRUE });
        if let Some(&known) = self.picks.get(&signature) {
            return known;
        }
        let pick = self.new_subset(base, select.filter.clone());
        let presence = presence.unwrap_or_else(|| self.exists(Select::of(pick, Vec::new())));
        self.ranges[pick.0].presence = Some(presence);
        self.picks.insert(signature, pick);
        pick
    }

    /// Says that `row` ranges over no more than so many rows, and that those lie so far apart.
    pub fn bound(&mut self, row: Row, max_rows: usize, min_distance: usize) {
        (self.ranges[row.0].max_rows, self.ranges[row.0].min_distance) = (max_rows, min_distance);
    }

    /// Says what a pick was picked from.
    pub fn note_candidates(&mut self, pick: Row, candidates: Candidates) {
        self.ranges[pick.0].candidates.get_or_insert(candidates);
    }

    /// The rows of which no key has two.
    pub fn picks(&self) -> impl Iterator<Item = Row> {
        self.picks.values().copied().collect::<Rows>().into_iter()
    }

    /// The folds that depend on the row `target`.
    pub fn folds_at(&self, target: Row) -> impl Iterator<Item = &Fold> {
        self.definitions.values().filter_map(move |(definition, free)| match definition {
            Definition::Fold(fold) if free.contains(&target) => Some(fold),
            _ => None,
        })
    }

    /// Whether no key has two such rows.
    pub fn is_pick(&self, row: Row) -> bool {
        self.range(row).presence.is_some()
    }

    /// What `row` ranges over.
    pub fn range(&self, row: Row) -> &Range {
        &self.ranges[row.0]
    }

    /// The column with this definition.
    pub fn define(&mut self, definition: Definition, ty: Type) -> Scalar {
        if let Some(&id) = self.columns.get(&definition) {
            return id.into();
        }
        if let Definition::Date(_) = definition {
            self.date_type = Some(ty);
        }
        let mut id = self.ids.fresh(ty);
        if let Definition::Fold(fold) = &definition {
            let signature = self.signature(fold);
            let existence =
                (fold.kind == Kind::Exists && signature.1.is_empty()).then(|| signature.0.select.clone());
            id = *self.folds.entry(signature).or_insert(id);
            self.existences.extend(existence.map(|select| (id, select)));
        }
        let free = self.free_in_definition(&definition);
        self.columns.insert(definition.clone(), id);
        self.definitions.entry(id).or_insert((definition, free));
        id.into()
    }

    /// Whether both columns ask if a key has some rows, and `narrow` asks all of them that `wide` does.
    pub fn asks_for_more(&self, narrow: &Scalar, wide: &Scalar) -> bool {
        let select = |scalar: &Scalar| self.existences.get(&scalar.as_column()?);
        select(narrow).zip(select(wide)).is_some_and(|(narrow, wide)| {
            wide.rows.is_subset(&narrow.rows) && wide.filter.iter().all(|term| narrow.filter.contains(term))
        })
    }

    fn signature(&mut self, fold: &Fold) -> (Fold, Vec<Row>) {
        self.with_signatures(|signatures, form| signatures.of_fold(form, fold))
    }

    /// What an expression about `row` has in common with its copies about other variables.
    pub fn signature_at(&mut self, row: Row, scalar: &Scalar) -> Scalar {
        self.with_signatures(|signatures, form| signatures.of_scalar(form, row, scalar))
    }

    fn with_signatures<T>(&mut self, work: impl FnOnce(&mut Signatures, &Form) -> T) -> T {
        let mut signatures = std::mem::take(&mut self.signatures);
        let done = work(&mut signatures, self);
        self.signatures = signatures;
        done
    }

    /// A column that stands for an expression about `row`.
    pub fn name(&mut self, row: Row, value: Scalar) -> ColumnId {
        let ty = value.ty();
        let column = self.define(Definition::Moved { row, from: row, value }, ty);
        column.as_column().expect("a definition makes a column")
    }

    /// What a column stands for.
    pub fn definition(&self, column: ColumnId) -> &Definition {
        &self.definitions[&column].0
    }

    /// The same for an expression, if it is only a column.
    pub fn definition_of(&self, scalar: &Scalar) -> Option<&Definition> {
        scalar.as_column().map(|column| self.definition(column))
    }

    /// The date of `row`, if the query has read any date.
    pub fn date(&mut self, row: Row) -> Option<Scalar> {
        self.date_type.map(|ty| self.define(Definition::Date(row), ty))
    }

    /// The row whose date this expression is.
    pub fn date_of(&self, scalar: &Scalar) -> Option<Row> {
        if let Definition::Date(row) = self.definition_of(scalar)? { Some(*row) } else { None }
    }

    /// The rows that an expression depends on. With none, it has one value for each key.
    pub fn free(&self, scalar: &Scalar) -> Rows {
        self.free_in([scalar])
    }

    /// The rows that any of the expressions depends on.
    pub fn free_in<'a>(&self, scalars: impl IntoIterator<Item = &'a Scalar>) -> Rows {
        let mut free = Rows::new();
        for scalar in scalars {
            scalar.walk(&mut |node| {
                free.extend(node.as_column().iter().flat_map(|id| &self.definitions[id].1))
            });
        }
        free
    }

    /// Whether an expression depends on `row`.
    pub fn reads(&self, scalar: &Scalar, row: Row) -> bool {
        self.free(scalar).contains(&row)
    }

    /// Whether an expression depends on no row but `row`.
    pub fn reads_only(&self, scalar: &Scalar, row: Row) -> bool {
        self.free(scalar).iter().all(|&free| free == row)
    }

    fn free_in_definition(&self, definition: &Definition) -> Rows {
        match definition {
            Definition::Key | Definition::Token | Definition::Global(_) | Definition::OfKey(_) => Rows::new(),
            Definition::Date(row)
            | Definition::Flag(row, _)
            | Definition::Stored { row, .. }
            | Definition::Tag { row, .. }
            | Definition::Moved { row, .. }
            | Definition::OfAnyKey { row, .. }
            | Definition::Window(Window { row, .. })
            | Definition::AcrossKeys(Window { row, .. })
            | Definition::Gap { window: Window { row, .. }, .. } => Rows::from([*row]),
            Definition::AnyInBand(band) => Rows::from([band.row]),
            Definition::Fold(Fold { select, argument, .. }) => {
                &self.free_in(select.filter.iter().chain([argument])) - &select.rows
            }
        }
    }

    /// An expression about `from`, said of `row`, which is the very same row of the timeline.
    pub fn moved(&mut self, scalar: Scalar, from: Row, row: Row) -> Scalar {
        self.map_columns(scalar, from, &mut |form, value| {
            let ty = value.ty();
            let is_date = form.date_of(&value).is_some();
            form.define(
                if is_date { Definition::Date(row) } else { Definition::Moved { row, from, value } },
                ty,
            )
        })
    }

    /// An expression about `pick`, said of its key. Its columns are NULL if the key has no such row.
    pub fn picked(&mut self, scalar: Scalar, pick: Row) -> Scalar {
        self.map_columns(scalar, pick, &mut |form, argument| {
            let ty = argument.ty();
            form.define(
                Definition::Fold(Fold { select: Select::of(pick, Vec::new()), kind: Kind::Last, argument }),
                ty,
            )
        })
    }

    /// If this column came from [`Form::picked`], the pick and what it was before.
    pub fn as_picked(&self, scalar: &Scalar) -> Option<(Row, &Scalar)> {
        match self.definition_of(scalar)? {
            Definition::Fold(Fold { select, kind: Kind::Last, argument }) if select.filter.is_empty() => {
                Some((select.only_row().filter(|&row| self.is_pick(row))?, argument))
            }
            _ => None,
        }
    }

    /// The inverse of [`Form::picked`].
    pub fn unpicked(&self, scalar: Scalar, pick: Row) -> Scalar {
        scalar.substitute(&|column| {
            self.as_picked(&column.into()).filter(|(row, _)| *row == pick).map(|(_, value)| value.clone())
        })
    }

    /// Applies `change` to each column of `scalar` that depends on `row`.
    fn map_columns(
        &mut self,
        scalar: Scalar,
        row: Row,
        change: &mut dyn FnMut(&mut Form, Scalar) -> Scalar,
    ) -> Scalar {
        match scalar {
            Scalar::Column(_) if self.reads(&scalar, row) => change(self, scalar),
            _ => scalar.map_children(&mut |child| self.map_columns(child, row, change)),
        }
    }
}
