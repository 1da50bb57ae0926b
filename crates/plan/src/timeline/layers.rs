//! Bringing what a query has to say about a combination of rows to one of them.

use trefoil_operators::dated::Seat;
use trefoil_sql::{Scalar, Type};

use super::algebra::{combined, unguarded_total};
use super::copies::Site;
use super::form::{Definition, Kind, Row, Select};
use super::linear::Linear;
use super::parts::{Part, Parts};
use super::scalars::{guarded, is_null, unguarded};
use super::translate::Branch;
use super::{NoRule, Planned, Planner};

/// What the combinations of a select bring to groups.
#[derive(Clone, Debug)]
pub(super) struct Share {
    pub select: Select,
    /// The group.
    pub keys: Vec<Scalar>,
    /// A term for each part of the aggregates.
    pub terms: Vec<Scalar>,
    /// Whether these are the rows themselves, and not their distinct values.
    pub is_plain: bool,
}

/// The same, where each combination is one row of the timeline.
#[derive(Clone, Debug)]
pub(super) struct Layer {
    pub row: Row,
    pub site: Site,
    pub filter: Vec<Scalar>,
    pub keys: Vec<Scalar>,
    pub terms: Vec<Scalar>,
}

impl Planner<'_, '_> {
    /// The rows at which a share can be gathered. Its keys must read at most one.
    pub(super) fn roots(&mut self, share: &Share) -> Vec<Row> {
        let read = &self.form.free_in(&share.keys) & &share.select.rows;
        if !share.select.rows.is_empty() {
            return Vec::from_iter(if read.is_empty() { share.select.rows.clone() } else { read });
        }
        // A pick whose columns are read has them at hand. Any other would only be one more scan to wait for.
        let scalars = || share.select.filter.iter().chain(&share.keys).chain(&share.terms);
        let is_root = |&pick: &Row| {
            self.needs_pick(&share.select.filter, pick)
                && scalars().any(|scalar| self.reads_pick(scalar, pick))
        };
        let picks: Vec<Row> = self.form.picks().filter(is_root).collect();
        // But a sum takes one scan to reach the first row, and two to reach a row in the middle.
        let is_sum =
            |id| matches!(self.form.definition(id), Definition::Fold(fold) if fold.kind == Kind::Total);
        let has_sums = scalars().flat_map(Scalar::columns).any(is_sum);
        (picks.is_empty() || has_sums).then(|| self.head()).into_iter().chain(picks).collect()
    }

    /// Whether `scalar`, or the filter of a fold in it, reads a column of `pick`.
    fn reads_pick(&self, scalar: &Scalar, pick: Row) -> bool {
        scalar.columns().into_iter().any(|id| {
            match (self.form.as_picked(&id.into()), self.form.definition(id)) {
                (Some((row, _)), _) => row == pick,
                (None, Definition::Fold(fold)) => {
                    fold.select.filter.iter().any(|term| self.reads_pick(term, pick))
                }
                _ => false,
            }
        })
    }

    /// The first row of each key. Padding rows count as such, but no filter is true of their key.
    pub(super) fn head(&mut self) -> Row {
        let first = self.lowering.schema.table_groups[self.table_group]
            .layout
            .first_of_key
            .expect("a timeline has a key");
        let max_rows = self.shape_at(None).rows();
        *self.head.get_or_insert_with(|| {
            self.form.new_row(Seat::HEAD, max_rows, |form, row| {
                form.define(Definition::Flag(row, first), Type::Boolean)
            })
        })
    }

    /// Whether `filter` is true only of keys that have `pick`.
    fn needs_pick(&self, filter: &[Scalar], pick: Row) -> bool {
        let presence = self.form.range(pick).presence.iter().flatten();
        let is_picked = |term: &Scalar| self.form.as_picked(term).is_some_and(|(row, _)| row == pick);
        let mut compared = filter.iter().filter_map(Linear::inequalities).flatten();
        presence.clone().all(|term| filter.contains(term))
            || compared.any(|sum| sum.terms.keys().any(is_picked))
    }

    /// A share, gathered at `root`: one of [`Planner::roots`].
    pub(super) fn layer(&mut self, share: &Share, root: Row, parts: &Parts) -> Layer {
        let Share { select, keys, terms, .. } =
            if self.form.is_pick(root) { &self.seen_from(share, root) } else { share };
        let rest = select.given(root);
        let filter = self.form.exists(rest.clone());
        let mut gathered = Vec::new();
        for (part, term) in parts.parts.iter().zip(terms) {
            let term = if is_null(term) {
                term.clone()
            } else {
                self.form.fold(rest.clone(), part.kind, term.clone())
            };
            let (guard, value) =
                if part.kind == Kind::Total { unguarded_total(term) } else { unguarded(term) };
            let guard = self.form.conjuncts(guard).into_iter().filter(|term| !filter.contains(term));
            gathered.push(guarded(guard.collect(), value));
        }
        Layer { row: root, site: None, filter, keys: keys.clone(), terms: gathered }
    }

    /// A share of no rows, as said at a pick that its keys have.
    fn seen_from(&mut self, share: &Share, pick: Row) -> Share {
        let presence = self.form.range(pick).presence.clone().unwrap_or_default();
        let filter: Vec<_> =
            share.select.filter.iter().filter(|term| !presence.contains(term)).cloned().collect();
        let [filter, keys, terms] = [&filter, &share.keys, &share.terms]
            .map(|scalars| scalars.iter().map(|scalar| self.form.unpicked(scalar.clone(), pick)).collect());
        Share { select: Select::of(pick, filter), keys, terms, is_plain: share.is_plain }
    }

    /// One layer that brings what all of these do, if no row of the timeline goes to two groups.
    pub(super) fn merge(&mut self, mut layers: Vec<Layer>, parts: &Parts) -> Option<Layer> {
        if layers.len() == 1 {
            return layers.pop();
        }
        if layers.iter().all(|layer| (layer.row, &layer.keys) == (layers[0].row, &layers[0].keys)) {
            return Some(merge_on_one_row(layers, parts));
        }
        let overlay = self.overlay(layers.iter().map(|layer| (layer.row, &layer.filter[..])).collect());
        let key = |place: usize| {
            self.common(&overlay, layers.iter().map(|layer| layer.keys[place].clone()).collect())
        };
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
                let guard = guard.into_iter().map(|term| self.moved_whole(term, layer.row, overlay.row));
                let guard = guard.chain([is_in.clone()]).collect();
                each.push(guarded(guard, self.moved_whole(value, layer.row, overlay.row)));
            }
            terms.push(combined(part.kind, part.id.ty(), each));
        }
        // The overlay of rows of one table is of that table. That of a key's first rows is not its first row.
        let is_with_first = |layer: &Layer| layer.site == layers[0].site && Some(layer.row) != self.head;
        let site = layers[0].site.filter(|_| layers.iter().all(is_with_first));
        Some(Layer { row: overlay.row, site, filter: Vec::new(), keys, terms })
    }

    /// The branches as one, each of whose rows is a row of the timeline.
    pub(super) fn side_by_side(&mut self, mut branches: Vec<Branch>) -> Planned<(Row, Branch)> {
        let rows = branches
            .iter()
            .map(|branch| branch.select.only_row())
            .collect::<Option<Vec<_>>>()
            .ok_or(NoRule)?;
        if let [row] = rows[..] {
            return Ok((row, branches.remove(0)));
        }
        let overlay = self
            .overlay(rows.into_iter().zip(branches.iter().map(|branch| &branch.select.filter[..])).collect());
        let mut joined = Branch { select: Select::of(overlay.row, Vec::new()), ..Branch::default() };
        for &id in branches[0].columns.keys() {
            let values = branches.iter().map(|branch| branch.columns[&id].clone()).collect();
            joined
                .columns
                .insert(id, self.common(&overlay, values).filter(|_| overlay.is_disjoint).ok_or(NoRule)?);
        }
        Ok((overlay.row, joined))
    }

    /// The dates of several sets of rows as those of one, so that the first or the last of all is one pick.
    pub(super) fn dates_as_one(&mut self, dates: &[(Select, Scalar)]) -> Option<(Select, Scalar)> {
        let mut parts = Vec::new();
        for (select, date) in dates {
            let row = select.only_row().filter(|&row| self.form.date_of(date) == Some(row))?;
            if dates.len() == 1 || !select.filter.iter().all(|term| self.form.reads_only(term, row)) {
                return None;
            }
            parts.push((row, &select.filter[..]));
        }
        let ty = dates.first()?.1.ty();
        let row = self.overlay(parts).row;
        Some((Select::of(row, Vec::new()), self.form.define(Definition::Date(row), ty)))
    }

    fn overlay(&mut self, parts: Vec<(Row, &[Scalar])>) -> Overlay {
        let ranges: Vec<_> = parts.iter().map(|(row, _)| self.form.range(*row).clone()).collect();
        let seats: Vec<Seat> = ranges.iter().map(|range| range.seat).collect();
        let is_disjoint = (0..seats.len()).all(|a| seats[..a].iter().all(|b| b.is_apart_from(seats[a])));
        let seat = seats.into_iter().reduce(Seat::or).expect("there are parts");
        let max_rows =
            ranges.iter().map(|range| range.max_rows).sum::<usize>().min(self.timeline.keys.shape.rows());
        let mut is_in = Vec::new();
        let row = self.form.new_row(seat, max_rows, |form, row| {
            for (&(from, filter), range) in parts.iter().zip(ranges) {
                let value = Scalar::all([range.member].into_iter().chain(filter.iter().cloned()));
                is_in.push(form.define(Definition::Moved { row, from, value }, Type::Boolean));
            }
            Scalar::any(is_in.clone())
        });
        Overlay { row, from: parts.iter().map(|part| part.0).collect(), is_in, is_disjoint }
    }

    /// One expression for what is `values` in the overlay's parts.
    fn common(&mut self, overlay: &Overlay, values: Vec<Scalar>) -> Option<Scalar> {
        let moved = values
            .into_iter()
            .zip(&overlay.from)
            .map(|(value, &from)| self.form.moved(value, from, overlay.row));
        let mut moved: Vec<Scalar> = moved.collect();
        let last = moved.pop()?;
        if moved.iter().all(|value| *value == last) {
            return Some(last);
        }
        let branches = overlay.is_in.iter().cloned().zip(moved).collect();
        overlay.is_disjoint.then(|| Scalar::Case { branches, otherwise: Box::new(last) })
    }

    /// As `Form::moved`, but worked out in one piece at `from`, which may sit where that is cheaper.
    fn moved_whole(&mut self, value: Scalar, from: Row, row: Row) -> Scalar {
        let ty = value.ty();
        if value.columns().is_empty() {
            value
        } else {
            self.form.define(Definition::Moved { row, from, value }, ty)
        }
    }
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
    let site = layers[0].site.filter(|_| layers.iter().all(|layer| layer.site == layers[0].site));
    Layer { row: layers[0].row, site, filter, keys: layers[0].keys.clone(), terms }
}

/// A row variable for the rows of several others.
struct Overlay {
    row: Row,
    from: Vec<Row>,
    /// Whether a row is one of each part's.
    is_in: Vec<Scalar>,
    /// Whether no row is in two parts.
    is_disjoint: bool,
}
