//! Bringing what a query has to say about a combination of rows to one of them.

use trefoil_operators::dated::TagRange;
use trefoil_sql::{ColumnSet, Comparison, Scalar, Type};

use super::algebra::{combined, unguarded_total};
use super::duplicates::implies;
use super::form::{Definition, Form, Kind, Row, Rows, Select};
use super::linear::Linear;
use super::lookup::Lookup;
use super::parts::{Part, Parts};
use super::scalars::{guarded, is_null, or_zero, replaced, unguarded};

/// What the combinations of a select bring to groups.
#[derive(Clone, Debug)]
pub struct Contribution {
    pub select: Select,
    /// The group.
    pub keys: Vec<Scalar>,
    /// A term for each part of the aggregates.
    pub terms: Vec<Scalar>,
    /// Whether these are the rows themselves, and not their distinct values.
    pub is_plain: bool,
}

/// Where a value is computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AccessPath {
    /// Among the rows of all the tables.
    Timeline,
    /// In the projection of this table, which has its rows alone.
    Projection(usize),
    /// In the timeline's stored set with this place among them.
    Set(usize),
}

/// A [`Contribution`] in which each combination is one row of the timeline.
#[derive(Clone, Debug)]
pub struct Layer {
    pub row: Row,
    pub path: AccessPath,
    pub filter: Vec<Scalar>,
    pub keys: Vec<Scalar>,
    pub terms: Vec<Scalar>,
}

/// The rows at which a contribution can be gathered. Its keys must read at most one.
pub fn roots(form: &Form, contribution: &Contribution) -> Vec<Row> {
    let own: Rows =
        contribution.select.rows.iter().copied().filter(|&row| !form.is_of_any_key(row)).collect();
    let read = &form.free_in(&contribution.keys) & &own;
    if !own.is_empty() {
        return Vec::from_iter(if read.is_empty() { own } else { read });
    }
    if !contribution.select.rows.is_empty() {
        return vec![Row::HEAD];
    }
    // A pick whose columns are read has them at hand. Any other would only be one more scan to wait for.
    let scalars = || contribution.select.filter.iter().chain(&contribution.keys).chain(&contribution.terms);
    let is_root = |&pick: &Row| {
        needs_pick(form, &contribution.select.filter, pick)
            && scalars().any(|scalar| reads_pick(form, scalar, pick))
    };
    [Row::HEAD].into_iter().chain(form.picks().filter(is_root)).collect()
}

/// Whether `scalar`, or the filter of a fold in it, reads a column of `pick`.
fn reads_pick(form: &Form, scalar: &Scalar, pick: Row) -> bool {
    scalar.columns().into_iter().any(|id| match (form.as_picked(&id.into()), form.definition(id)) {
        (Some((row, _)), _) => row == pick,
        (None, Definition::Fold(fold)) => fold.select.filter.iter().any(|term| reads_pick(form, term, pick)),
        _ => false,
    })
}

/// Whether `filter` is true only of keys that have `pick`.
fn needs_pick(form: &Form, filter: &[Scalar], pick: Row) -> bool {
    let presence = form.range(pick).presence.iter().flatten();
    let keys = Select::default().and(filter.to_vec());
    let is_picked = |term: &Scalar| form.as_picked(term).is_some_and(|(row, _)| row == pick);
    let mut compared = filter.iter().filter_map(Linear::inequalities).flatten();
    presence.clone().all(|term| implies(form, &keys, term))
        || compared.any(|sum| sum.terms.keys().any(is_picked))
}

/// A contribution, gathered at `root`: one of [`roots`].
pub fn layer(form: &mut Form, contribution: &Contribution, root: Row, parts: &Parts) -> Layer {
    let Contribution { select, keys, terms, .. } =
        if form.is_pick(root) { &seen_from(form, contribution, root) } else { contribution };
    let rest = select.given(root);
    let filter = form.exists(rest.clone());
    let mut gathered = Vec::new();
    for (part, term) in parts.parts.iter().zip(terms) {
        let term =
            if is_null(term) { term.clone() } else { form.fold(rest.clone(), part.kind, term.clone()) };
        let (guard, value) = if part.kind == Kind::Total { unguarded_total(term) } else { unguarded(term) };
        let guard = form.conjuncts(guard).into_iter().filter(|term| !filter.contains(term));
        gathered.push(guarded(guard.collect(), value));
    }
    Layer { row: root, path: AccessPath::Timeline, filter, keys: keys.clone(), terms: gathered }
}

/// The ways to say a contribution of two of its rows. A third is gathered at one of them.
pub fn at_two_rows(form: &mut Form, whole: &Contribution, parts: &Parts) -> Vec<Contribution> {
    let Contribution { select, keys, terms, .. } = whole;
    let is_plain = |&row: &Row| !form.is_pick(row) && !form.is_of_any_key(row);
    let rows = Vec::from_iter(select.rows.iter().copied().filter(is_plain));
    match select.rows.len() {
        2 => return vec![whole.clone()],
        3 if !select.filter.iter().chain(keys).chain(terms).any(Scalar::can_fail) => {}
        _ => return Vec::new(),
    }
    let (read, mut ways) = (form.free_in(keys), Vec::new());
    for two in rows.iter().flat_map(|&a| rows.iter().filter(move |&&b| a < b).map(move |&b| [a, b])) {
        if read.is_subset(&two.into()) {
            let rest = Contribution { select: select.given(two[0]), ..whole.clone() };
            let Layer { filter, terms, .. } = layer(form, &rest, two[1], parts);
            ways.push(Contribution { select: Select { rows: two.into(), filter }, terms, ..rest });
        }
    }
    ways
}

/// If a layer counts some matches and also asks whether there are any, which takes more than a plain scan: the same
/// layer, in which the count tells.
pub fn asking_the_counts(form: &mut Form, asking: &Layer) -> Option<Layer> {
    let mut layer = asking.clone();
    let columns: ColumnSet = layer.terms.iter().flat_map(Scalar::columns).collect();
    for count in columns.into_iter().map(Scalar::from) {
        let Some(Definition::Fold(fold)) = form.definition_of(&count).cloned() else { continue };
        let is_count = fold.kind == Kind::Total && fold.argument == Scalar::integer(1);
        let Some(source) = fold.select.only_row().filter(|_| is_count) else { continue };
        if Lookup::new(form, &fold, source, layer.row).residual.is_empty() {
            continue;
        }
        let exists = form.define_fold(fold.select, Kind::Exists, Scalar::TRUE);
        // With the constant first, the test is not turned back into a search for one row.
        let is_positive = Scalar::integer(0).compare(Comparison::Lt, or_zero(count));
        for scalar in layer.filter.iter_mut().chain(&mut layer.terms) {
            *scalar = replaced(scalar.clone(), &exists, &is_positive);
        }
    }
    (layer.filter != asking.filter || layer.terms != asking.terms).then_some(layer)
}

/// A contribution of no rows, as said at a pick that its keys have.
fn seen_from(form: &mut Form, contribution: &Contribution, pick: Row) -> Contribution {
    let presence = form.range(pick).presence.clone().unwrap_or_default();
    let filter: Vec<_> =
        contribution.select.filter.iter().filter(|term| !presence.contains(term)).cloned().collect();
    let [filter, keys, terms] = [&filter, &contribution.keys, &contribution.terms]
        .map(|scalars| scalars.iter().map(|scalar| form.unpicked(scalar.clone(), pick)).collect());
    Contribution { select: Select::of(pick, filter), keys, terms, is_plain: contribution.is_plain }
}

/// One layer that brings what all of these do, if no row of the timeline goes to two groups.
pub fn merge(form: &mut Form, mut layers: Vec<Layer>, parts: &Parts) -> Option<Layer> {
    if layers.len() == 1 {
        return layers.pop();
    }
    if layers.iter().all(|layer| (layer.row, &layer.keys) == (layers[0].row, &layers[0].keys)) {
        return Some(merge_on_one_row(layers, parts));
    }
    let overlay = overlay(form, layers.iter().map(|layer| (layer.row, &layer.filter[..])).collect());
    let key =
        |place: usize| common(form, &overlay, layers.iter().map(|layer| layer.keys[place].clone()).collect());
    let keys = (0..layers[0].keys.len()).map(key).collect::<Option<_>>()?;
    let mut terms = Vec::new();
    for (place, part) in parts.parts.iter().enumerate() {
        let mut each = Vec::new();
        for (layer, is_in) in
            layers.iter().zip(&overlay.is_in).filter(|(layer, _)| !is_null(&layer.terms[place]))
        {
            let term = layer.terms[place].clone();
            let (guard, value) =
                unguarded(if term.can_fail() { guarded(layer.filter.clone(), term) } else { term });
            let guard = guard.into_iter().map(|term| moved_whole(form, term, layer.row, overlay.row));
            let guard = guard.chain([is_in.clone()]).collect();
            each.push(guarded(guard, moved_whole(form, value, layer.row, overlay.row)));
        }
        terms.push(combined(part.kind, part.id.ty(), each));
    }
    // The overlay of rows of one table is of that table. That of a key's first rows is not its first row.
    let is_with_first = |layer: &Layer| layer.path == layers[0].path && layer.row != Row::HEAD;
    let path = if layers.iter().all(is_with_first) { layers[0].path } else { AccessPath::Timeline };
    Some(Layer { row: overlay.row, path, filter: Vec::new(), keys, terms })
}

/// The dates of several sets of rows as those of one, so that the first or the last of all is one pick.
pub fn dates_as_one(form: &mut Form, dates: &[(Select, Scalar)]) -> Option<(Select, Scalar)> {
    let [(_, first), _, ..] = dates else { return None };
    let mut parts = Vec::new();
    for (select, date) in dates {
        let row = select.only_row()?;
        if form.date_of(date) != Some(row) || !select.filter.iter().all(|term| form.reads_only(term, row)) {
            return None;
        }
        parts.push((row, &select.filter[..]));
    }
    let row = overlay(form, parts).row;
    Some((Select::of(row, Vec::new()), form.define(Definition::Date(row), first.ty())))
}

/// A variable for the rows of all the `parts`, each a variable and a filter.
pub fn overlay(form: &mut Form, parts: Vec<(Row, &[Scalar])>) -> Overlay {
    let ranges: Vec<_> = parts.iter().map(|(row, _)| form.range(*row).clone()).collect();
    let tag_ranges: Vec<TagRange> = ranges.iter().map(|range| range.tags).collect();
    let pairs = (0..parts.len()).flat_map(|a| (0..a).map(move |b| [a, b]));
    let overlaps = pairs.filter(|&[a, b]| !are_apart(form, parts[a], parts[b])).collect();
    let tags = tag_ranges.into_iter().reduce(TagRange::or).expect("there are parts");
    let max_rows =
        ranges.iter().map(|range| range.max_rows).sum::<usize>().min(form.range(Row::HEAD).max_rows);
    let mut is_in = Vec::new();
    let row = form.new_row(tags, max_rows, |form, row| {
        for (&(from, filter), range) in parts.iter().zip(ranges) {
            let value = Scalar::all([range.member].into_iter().chain(filter.iter().cloned()));
            is_in.push(form.define(Definition::Moved { row, from, value }, Type::Boolean));
        }
        Scalar::any(is_in.clone())
    });
    Overlay { row, from: parts.iter().map(|part| part.0).collect(), is_in, overlaps }
}

/// Whether no row of the timeline is in both of two parts, each a variable and a filter.
pub fn are_apart(form: &Form, a: (Row, &[Scalar]), b: (Row, &[Scalar])) -> bool {
    form.range(a.0).tags.is_apart_from(form.range(b.0).tags) || ask_for_other_values(form, a, b)
}

/// Whether no row passes both filters, since they list different values for one stored column.
fn ask_for_other_values(form: &Form, a: (Row, &[Scalar]), b: (Row, &[Scalar])) -> bool {
    let [a, b] = [a, b].map(|(own, filter)| {
        let listed = |term: &Scalar| {
            let (column, values) = match term {
                Scalar::InList(column, values) => (column, values.to_vec()),
                Scalar::Compare(Comparison::Eq, column, value)
                    if let Scalar::Literal(value, _) = &**value =>
                {
                    (column, vec![value.clone()])
                }
                _ => return None,
            };
            match *form.definition_of(column)? {
                Definition::Stored { row, table, column, .. } if row == own => {
                    Some(((table, column), values))
                }
                _ => None,
            }
        };
        filter.iter().filter_map(listed).collect::<Vec<_>>()
    });
    a.iter().any(|(column, values)| {
        b.iter().any(|(other, others)| column == other && !values.iter().any(|value| others.contains(value)))
    })
}

/// One expression for what is `values` in the overlay's parts, if a row that is in two has the same in both.
pub fn common(form: &mut Form, overlay: &Overlay, values: Vec<Scalar>) -> Option<Scalar> {
    let signatures =
        Vec::from_iter(values.iter().zip(&overlay.from).map(|(value, &from)| form.signature_at(from, value)));
    if overlay.overlaps.iter().any(|&[a, b]| signatures[a] != signatures[b]) {
        return None;
    }
    let moved =
        values.into_iter().zip(&overlay.from).map(|(value, &from)| form.moved(value, from, overlay.row));
    let mut moved: Vec<Scalar> = moved.collect();
    let last = moved.pop()?;
    if moved.iter().all(|value| *value == last) {
        return Some(last);
    }
    let branches = overlay.is_in.iter().cloned().zip(moved).collect();
    Some(Scalar::Case { branches, otherwise: Box::new(last) })
}

/// As `Form::moved`, but worked out in one piece at `from`, which may sit where that is cheaper.
fn moved_whole(form: &mut Form, value: Scalar, from: Row, row: Row) -> Scalar {
    let ty = value.ty();
    if value.columns().is_empty() { value } else { form.define(Definition::Moved { row, from, value }, ty) }
}

/// Layers of the same row and keys. What all of them ask of it stays in sight, since it narrows domains.
fn merge_on_one_row(layers: Vec<Layer>, parts: &Parts) -> Layer {
    let mut shared = layers[0].filter.clone();
    shared.retain(|term| layers.iter().all(|layer| layer.filter.contains(term)));
    let own = |layer: &Layer| {
        layer.filter.iter().filter(|term| !shared.contains(term)).cloned().collect::<Vec<_>>()
    };
    let term = |(place, part): (usize, &Part)| {
        let each = layers.iter().map(|layer| guarded(own(layer), layer.terms[place].clone()));
        combined(part.kind, part.id.ty(), each.collect())
    };
    let terms = parts.parts.iter().enumerate().map(term).collect();
    let any = Scalar::any(layers.iter().map(|layer| Scalar::all(own(layer))));
    let is_needed = layers.iter().all(|layer| !own(layer).is_empty());
    let filter = shared.iter().cloned().chain(is_needed.then_some(any)).collect();
    let is_alike = layers.iter().all(|layer| layer.path == layers[0].path);
    let path = if is_alike { layers[0].path } else { AccessPath::Timeline };
    Layer { row: layers[0].row, path, filter, keys: layers[0].keys.clone(), terms }
}

/// A row variable for the rows of several others.
pub struct Overlay {
    pub row: Row,
    from: Vec<Row>,
    /// Whether a row is one of each part's.
    pub is_in: Vec<Scalar>,
    /// The pairs of parts that may have a row in common.
    overlaps: Vec<[usize; 2]>,
}

impl Overlay {
    /// Whether no row is in two parts.
    pub fn is_disjoint(&self) -> bool {
        self.overlaps.is_empty()
    }
}
