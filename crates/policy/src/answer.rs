//! The end of a query: from supports to the flags that withhold the answer, or mask parts of it.

use std::collections::BTreeMap;

use trefoil_sql::{
    Aggregate, ColumnId, ColumnSet, Comparison, Field, Frame, Rel, Scalar, SortKey, Type, WindowFunction,
    normalize,
};

use crate::cells::Cells;
use crate::scales::Scales;
use crate::{Guard, Known, Place, Result, coalesce, refusal};

/// A query, with the columns that enforce the policy on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guarded {
    pub rel: Rel,
    /// True in the rows that may not be shown. With suppression they are left out, after any LIMIT has counted
    /// them. Without, one of them withholds the answer. NULL where that cannot be told of the row or of a cell in it,
    /// which fails the query.
    pub small_row: Option<ColumnId>,
    /// With suppression: for a column of the answer, the column that is true where it must be masked.
    pub small_cells: BTreeMap<ColumnId, ColumnId>,
    /// Whether an answer with no rows is withheld too, so that none looks like a few. With suppression: since one small
    /// row may have taken the large ones with it.
    pub withholds_nothing_found: bool,
    /// Relations of one row, each with a column that is true if a table's filter or a join's condition withholds the answer.
    pub small_filters: Vec<(Rel, ColumnId)>,
}

impl Guarded {
    /// A query on a network that has no policy.
    pub fn open(rel: Rel) -> Guarded {
        Guarded {
            rel,
            small_row: None,
            small_cells: BTreeMap::new(),
            withholds_nothing_found: false,
            small_filters: Vec::new(),
        }
    }

    /// The columns that the policy has added to the answer.
    pub fn flags(&self) -> impl Iterator<Item = ColumnId> {
        self.small_cells.values().copied().chain(self.small_row)
    }
}

impl Guard<'_> {
    pub(crate) fn answer(
        &mut self,
        mut rel: Rel,
        fields: &[Field],
        implied_order: &ColumnSet,
    ) -> Result<Guarded> {
        (self.scales, self.query) = (Scales::new(&rel, fields), rel.clone());
        let (body, keys, end, is_paged) = match &mut rel {
            Rel::Sort { input, keys, offset, limit } => {
                let end = limit.map(|limit| limit.saturating_add(*offset));
                (&mut **input, keys.clone(), end, *offset > 0 || limit.is_some())
            }
            body => (body, Vec::new(), None, false),
        };
        let (implied, sorted_by): (ColumnSet, ColumnSet) = keys
            .iter()
            .map(|key| key.column)
            .partition(|key| self.disclosure.suppresses && implied_order.contains(key));
        let (mut rows, Known::Cells(mut cells)) = self.relation(body.take(), Place::Shown) else {
            let help = "use COUNT, SUM or AVG, and GROUP BY something that many patients share";
            return Err(refusal(
                "only aggregates over patients may leave, and this query returns rows",
                help,
            ));
        };
        // A row's place in the order would tell what is masked in it.
        let asked = Vec::from_iter(keys.iter().map(|key| key.column).filter(|key| sorted_by.contains(key)));
        let first = cells.of_others(&cells.supports_of(&asked.iter().take(1).copied().collect()));
        let read = &first | &(&cells.supports_of(&sorted_by) & &cells.repeating);
        self.check_deciding(&rows, &cells, &read);
        cells.row.extend(read);
        self.check_shared(&cells);
        let paged_by = if is_paged { &sorted_by | &implied } else { ColumnSet::new() };
        if !self.disclosure.suppresses {
            cells.row.extend(cells.supports_of(&sorted_by));
        }
        self.mask_before_errors(&mut rows, &cells, &paged_by);
        let is_unplaced = self.unplaced(&mut rows, &cells, &asked, is_paged);
        // A short page tells how many rows were left out. That must not be the value of a small cell.
        let repeated = &cells.row & &self.repeated;
        let is_one_page =
            is_paged && self.disclosure.suppresses && self.is_self_service && !repeated.is_empty();
        if is_one_page {
            let keys = [keys, self.tie_breakers(&mut rows, fields, &cells)?].concat();
            rows = self.rest_on_page(
                Rel::Sort { input: Box::new(rows), keys, offset: 0, limit: end },
                &mut cells,
                &repeated,
                Place::Shown,
            );
        }
        let overall = std::mem::take(&mut self.overall);
        rows = self.with_overall_supports(rows, &mut cells, &sorted_by, overall);

        let (mut flags, mut guarded) = (Vec::new(), Guarded::open(Rel::one_row()));
        let mut small_row = match self.disclosure.suppresses {
            true => self.is_hidden(&cells.row),
            false => self.any_is_small(&cells.row),
        };
        let can_be_unplaced = is_unplaced != Scalar::FALSE;
        if can_be_unplaced {
            small_row =
                Scalar::any([small_row, Scalar::all([is_unplaced.clone(), Scalar::null(Type::Boolean)])]);
        }
        for field in fields {
            let mut is_small = self.is_masked(field, &cells)?;
            if !self.disclosure.suppresses {
                small_row = Scalar::any([small_row, is_small]);
            } else if is_small != Scalar::FALSE {
                if self.has_estimates {
                    let is_unknown = Scalar::all([is_small.clone().is_null(), Scalar::null(Type::Boolean)]);
                    (small_row, is_small) =
                        (Scalar::any([small_row, is_unknown]), coalesce(is_small, Scalar::TRUE));
                }
                // Such a row must sort by its true keys, to fail the query just if it is on the page.
                if can_be_unplaced && is_paged {
                    is_small = Scalar::all([is_small, !is_unplaced.clone(), !self.any_is_small(&cells.row)]);
                }
                guarded
                    .small_cells
                    .insert(field.column, self.find_or_add(&mut flags, is_small, Type::Boolean));
            }
        }
        // Nobody has asked for a window's order. So a small cell in it is masked like any other, and its row sorts as a NULL.
        for key in implied {
            let own = &cells.supports_of(&ColumnSet::from([key])) - &cells.row;
            if own.is_empty() {
                continue;
            }
            if is_paged {
                let why = "the order of a window would decide which rows are on the page, and a masked cell can be in it";
                return Err(refusal(
                    why,
                    "give the query an ORDER BY of its own, or leave out LIMIT and OFFSET",
                ));
            }
            let is_small = self.any_is_small(&own);
            guarded
                .small_cells
                .entry(key)
                .or_insert_with(|| self.find_or_add(&mut flags, is_small, Type::Boolean));
        }
        if self.disclosure.suppresses && !is_paged {
            // Only the rows of which it cannot be told are left for the result to deal with.
            let can_be_unknown = self.has_estimates || can_be_unplaced;
            let is_kept =
                if can_be_unknown { coalesce(!small_row.clone(), Scalar::TRUE) } else { !small_row.clone() };
            rows = rows.filter(is_kept);
            small_row = if can_be_unknown { small_row } else { Scalar::FALSE };
        }
        if small_row != Scalar::FALSE {
            guarded.small_row = Some(self.find_or_add(&mut flags, small_row, Type::Boolean));
            guarded.withholds_nothing_found =
                is_one_page || !self.disclosure.suppresses && !self.disclosure.shows_zeros;
        }
        *body = rows.extend(flags);
        let wanted = fields.iter().map(|field| field.column).chain(guarded.flags()).collect();
        for (count, is_small) in std::mem::take(&mut self.small_filters) {
            guarded.small_filters.push((self.finished(count, &ColumnSet::from([is_small])), is_small));
        }
        Ok(Guarded { rel: self.finished(rel, &wanted), ..guarded })
    }

    /// Where one of the `keys` that some `rows` are sorted by is a small cell, and those before it leave the row's place open.
    fn unplaced(&mut self, rows: &mut Rel, cells: &Cells, keys: &[ColumnId], is_paged: bool) -> Scalar {
        // A row that is left out still has its place on a page.
        let filter = if is_paged { Scalar::TRUE } else { !self.any_is_small(&cells.row) };
        let (mut checked, mut ways) = (cells.row.clone(), Vec::new());
        for (at, &key) in keys.iter().enumerate() {
            let supports = &cells.supports_of(&[key].into()) - &checked;
            if supports.is_empty() || rows.is_unique_on(&keys[..at].iter().copied().collect()) {
                continue;
            }
            let (peers, count) = (
                self.ids.fresh(Type::Integer),
                Aggregate { filter: filter.clone(), ..Aggregate::count_rows() },
            );
            let functions = vec![(peers, WindowFunction::Aggregate(count, Frame::WHOLE))];
            *rows = Rel::Window {
                input: Box::new(rows.take()),
                partition: keys[..at].to_vec(),
                order: Vec::new(),
                functions,
            };
            let has_peers = Scalar::from(peers).compare(Comparison::Gt, Scalar::integer(1));
            ways.push(Scalar::all([self.any_is_small(&supports), has_peers]));
            checked.extend(supports);
        }
        Scalar::any(ways)
    }

    /// Adds to some `rows` what is shown of them, to order by. The order that they come in could tell a small cell.
    fn tie_breakers(&mut self, rows: &mut Rel, fields: &[Field], cells: &Cells) -> Result<Vec<SortKey>> {
        let mut values = Vec::new();
        for field in fields {
            let is_masked = self.is_masked(field, cells)?;
            let shown = is_masked.clone().choose(Scalar::null(field.column.ty()), field.column.into());
            values.extend([shown, is_masked]);
        }
        values.push(self.any_is_small(&cells.row));
        let columns = values.into_iter().map(|value| rows.materialize(value, self.ids));
        Ok(columns.map(|column| SortKey { column, descending: false, nulls_first: false }).collect())
    }

    fn finished(&mut self, rel: Rel, wanted: &ColumnSet) -> Rel {
        let rel = rel.with_trimming(self.schema, self.ids);
        normalize(rel, wanted, self.schema, self.ids)
    }

    pub(crate) fn any_is_small(&self, supports: &ColumnSet) -> Scalar {
        Scalar::any(supports.iter().map(|&support| self.is_small(support.into())))
    }

    /// Where a field may not be shown, in a row that may.
    fn is_masked(&self, field: &Field, cells: &Cells) -> Result<Scalar> {
        match self.lineage.of(&field.column.into()).reveals {
            None => {
                let own = &cells.supports_of(&ColumnSet::from([field.column])) - &cells.row;
                Ok(if self.disclosure.suppresses { self.is_hidden(&own) } else { self.any_is_small(&own) })
            }
            Some(_) if self.disclosure.suppresses => Ok(Scalar::TRUE),
            Some(column) => Err(refusal(
                format!("the column {} would show a value of the identifier {}", field.name, column.name),
                "count it, or group by it; if it identifies nobody, the schema can declare it ordinary",
            )),
        }
    }

    /// `1 / COUNT(*)` would fail for none and not for a few. So what is masked is not computed, unless it is `kept`.
    fn mask_before_errors(&self, rows: &mut Rel, cells: &Cells, kept: &ColumnSet) {
        let Rel::Project { columns, .. } = rows else { return };
        for (id, value) in columns.iter_mut().filter(|(id, value)| value.can_fail() && !kept.contains(id)) {
            let is_small = self.any_is_small(&(&cells.supports_of(&ColumnSet::from([*id])) | &cells.row));
            *value = is_small.choose(Scalar::null(id.ty()), value.clone());
        }
    }
}
