//! The end of a query: from supports to the flags that withhold the answer, or mask parts of it.

use std::collections::BTreeMap;

use trefoil_sql::{
    Aggregate, ColumnId, ColumnSet, Comparison, Field, Frame, Rel, Scalar, Type, WindowFunction, normalize,
};

use crate::causes::{Causes, has_exclusion};
use crate::constants::any_of;
use crate::counting::window;
use crate::scales::Scales;
use crate::support::Supports;
use crate::{Guard, Place, Result, coalesce, refusal};

/// Enough for a table that somebody reads.
const SHORT_ANSWER_ROWS: u64 = 500;

/// A query, with the columns that enforce the policy on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guarded {
    pub rel: Rel,
    /// True in the rows that may not be shown. With suppression they are left out, after any LIMIT has counted
    /// them. Without, one of them withholds the answer. NULL in a row that can neither be shown nor left out,
    /// which fails the query.
    pub small_row: Option<ColumnId>,
    /// With suppression: for a column of the answer, the column that is true where it must be masked.
    pub small_cells: BTreeMap<ColumnId, ColumnId>,
    /// Whether an answer with no rows is withheld too, so that none looks like a few.
    pub withholds_nothing_found: bool,
    /// Relations of one row, each with a column that is true if the answer is withheld.
    pub withholding: Vec<(Rel, ColumnId)>,
    /// The columns that are counts of rows or of patients, just as they were made.
    pub counts: ColumnSet,
    /// Columns that tell the rows apart, if any are known.
    pub keys: ColumnSet,
    /// The room of an answer that has no LIMIT and would take over half the budget, if it is likely to be short.
    pub max_rows: Option<u64>,
    /// Why most of the values that the answer's keys could have are unlikely to occur, if they are.
    pub sparse_keys: Option<SparseKeys>,
    pub causes: Causes,
}

/// Keys that have far more possible values than an answer has rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SparseKeys {
    /// Those that a condition on the groups picks.
    Filtered,
    /// Months or years, of which the schema allows many that have no data.
    Periods,
    /// Codes, days or counts, which have thousands of possible values or more.
    Fine,
}

impl Guarded {
    /// A query on a network that has no policy.
    pub fn open(rel: Rel) -> Guarded {
        Guarded {
            rel,
            small_row: None,
            small_cells: BTreeMap::new(),
            withholds_nothing_found: false,
            withholding: Vec::new(),
            counts: ColumnSet::new(),
            keys: ColumnSet::new(),
            max_rows: None,
            sparse_keys: None,
            causes: Causes::default(),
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
        self.known.scales = Scales::new(&rel, fields);
        let has_exclusion = has_exclusion(&rel);
        let (body, keys) = match &mut rel {
            Rel::Sort { input, keys, offset, limit } => {
                self.is_paged = *offset > 0 || limit.is_some();
                (&mut **input, keys.iter().map(|key| key.column).collect())
            }
            body => (body, Vec::new()),
        };
        let (mut rows, cells) = self.relation(body.take(), Place::Shown);
        if cells.is_personal {
            let help = "use COUNT, SUM or AVG, and GROUP BY something that many patients share";
            return Err(refusal(
                "only aggregates over patients may leave, and this query returns rows",
                help,
            ));
        }
        self.findings.refusal.take().map_or(Ok(()), Err)?;
        let telling = ColumnSet::from_iter(
            fields.iter().map(|field| field.column).filter(|&id| cells.of(&[id].into()).is_empty()),
        );
        let telling = if rows.is_unique_on(&telling) { telling } else { ColumnSet::new() };
        let is_order_shown = keys.iter().all(|key| fields.iter().any(|field| field.column == *key));
        self.mask_before_errors(&mut rows, &cells, &keys);
        let mut guarded = match self.disclosure.suppresses {
            true => self.suppressed(
                rows,
                &cells,
                fields,
                keys.iter().partition(|key| implied_order.contains(key)),
            )?,
            false => self.all_or_nothing(rows, &cells, fields, keys)?,
        };
        *body = guarded.rel.take();
        guarded.rel =
            self.finished(rel, &fields.iter().map(|field| field.column).chain(guarded.flags()).collect());
        for (check, column) in std::mem::take(&mut self.findings.withholding) {
            guarded.withholding.push((self.finished(check, &[column].into()), column));
        }
        Ok(Guarded {
            counts: if is_order_shown { self.findings.counts.clone() } else { ColumnSet::new() },
            max_rows: self.findings.has_loose_bound.then_some(SHORT_ANSWER_ROWS),
            keys: telling,
            sparse_keys: self
                .findings
                .sparse_keys
                .or(self.findings.has_loose_bound.then_some(SparseKeys::Filtered)),
            causes: Causes {
                has_groups: self.findings.has_groups,
                picks_groups: self.findings.picks_groups,
                has_exclusion,
                empty_table: None,
            },
            ..guarded
        })
    }

    /// The answer that any small cell withholds.
    fn all_or_nothing(
        &mut self,
        mut rows: Rel,
        cells: &Supports,
        fields: &[Field],
        keys: Vec<ColumnId>,
    ) -> Result<Guarded> {
        for field in fields {
            if let Some(column) = self.known.lineage.of(&field.column.into()).reveals {
                return Err(refusal(
                    format!("the column {} would show a value of the identifier {}", field.name, column.name),
                    "count it, or group by it; if it identifies nobody, the schema can declare it ordinary",
                ));
            }
        }
        let read =
            &cells.presence() | &cells.of(&fields.iter().map(|field| field.column).chain(keys).collect());
        let small_row = (!read.is_empty()).then(|| rows.materialize(self.any_is_small(&read), self.ids));
        let withholds_nothing_found = small_row.is_some() && !self.disclosure.shows_zeros;
        Ok(Guarded { small_row, withholds_nothing_found, ..Guarded::open(rows) })
    }

    /// The answer without its small rows, and with its small cells masked. It is in the order of the keys that are `asked`
    /// for, or of those that a window has `implied`.
    fn suppressed(
        &mut self,
        mut rows: Rel,
        cells: &Supports,
        fields: &[Field],
        (implied, asked): (Vec<ColumnId>, Vec<ColumnId>),
    ) -> Result<Guarded> {
        let (is_left_out, presence) = (self.is_left_out(cells), cells.presence());
        let uncertain = presence.iter().filter(|it| !cells.own.contains(it) || it.low() != it.high());
        let [is_unplaced, by_others] = self.unplaced(&mut rows, cells, &asked);
        let is_doubtful = Scalar::any([self.any_is_small(&uncertain.copied().collect()), is_unplaced]);
        let mut small_row = is_left_out.clone();
        if is_doubtful != Scalar::FALSE {
            small_row =
                Scalar::any([small_row, Scalar::all([is_doubtful.clone(), Scalar::null(Type::Boolean)])]);
        }
        // Whether such a row is on the page would tell its cell bit by bit, so it fails the query wherever it sorts.
        if self.is_paged && by_others != Scalar::FALSE {
            let (any, of_row) =
                (self.ids.fresh(Type::Boolean), Scalar::all([by_others, !is_left_out.clone()]));
            rows = window(
                rows,
                Vec::new(),
                vec![(any, WindowFunction::Aggregate(any_of(of_row), Frame::WHOLE))],
            );
            small_row = Scalar::from(any).choose(Scalar::null(Type::Boolean), small_row);
        }
        let (mut flags, mut small_cells) = (Vec::new(), BTreeMap::new());
        // Nobody has asked for a window's order. So a small cell in it is masked like any other, and its row sorts as a NULL.
        for column in fields.iter().map(|field| field.column).chain(implied.iter().copied()) {
            let mut is_masked = self.any_is_small(&(&cells.of(&[column].into()) - &presence));
            if self.known.lineage.of(&column.into()).reveals.is_some() {
                is_masked = Scalar::TRUE;
            } else if is_masked == Scalar::FALSE {
                continue;
            } else if self.is_paged && implied.contains(&column) {
                let why = "the order of a window would decide which rows are on the page, and a masked cell can be in it";
                return Err(refusal(
                    why,
                    "give the query an ORDER BY of its own, or leave out LIMIT and OFFSET",
                ));
            } else if self.is_paged && asked.contains(&column) {
                // A row that is not shown must still take its true place.
                is_masked = Scalar::all([is_masked, !is_left_out.clone(), !is_doubtful.clone()]);
            }
            small_cells.insert(column, self.find_or_add(&mut flags, is_masked, Type::Boolean));
        }
        if !self.is_paged {
            rows = rows.filter(!is_left_out);
            small_row = Scalar::all([coalesce(is_doubtful, Scalar::FALSE), Scalar::null(Type::Boolean)]);
        }
        let small_row = Some(trefoil_sql::simplify(small_row)).filter(|it| *it != Scalar::FALSE);
        let small_row = small_row.map(|it| self.find_or_add(&mut flags, it, Type::Boolean));
        let withholds_nothing_found = self.findings.hides_no_rows;
        Ok(Guarded { small_row, small_cells, withholds_nothing_found, ..Guarded::open(rows.extend(flags)) })
    }

    /// Where one of the `keys` that some `rows` are sorted by is a small cell, and those before it leave the row's place open;
    /// and where that cell is small for want of others than its contributors.
    fn unplaced(&mut self, rows: &mut Rel, cells: &Supports, keys: &[ColumnId]) -> [Scalar; 2] {
        // A row that is left out still has its place on a page.
        let filter = if self.is_paged { Scalar::TRUE } else { !self.is_left_out(cells) };
        let count = WindowFunction::Aggregate(Aggregate { filter, ..Aggregate::count_rows() }, Frame::WHOLE);
        let (mut checked, mut ways) = (cells.presence(), [Vec::new(), Vec::new()]);
        for (at, &key) in keys.iter().enumerate() {
            let supports = &cells.of(&[key].into()) - &checked;
            if supports.is_empty() || rows.is_unique_on(&keys[..at].iter().copied().collect()) {
                continue;
            }
            let has_peers = (at > 0).then(|| {
                let peers = self.ids.fresh(Type::Integer);
                *rows = window(rows.take(), keys[..at].to_vec(), vec![(peers, count.clone())]);
                Scalar::from(peers).compare(Comparison::Gt, Scalar::integer(1))
            });
            for (ways, supports) in ways.iter_mut().zip([&supports, &(&supports - &self.known.contributors)])
            {
                let is_small = (!supports.is_empty()).then(|| self.any_is_small(supports));
                ways.extend(is_small.map(|it| Scalar::all(has_peers.clone().into_iter().chain([it]))));
            }
            checked.extend(supports);
        }
        ways.map(Scalar::any)
    }

    pub(crate) fn finished(&mut self, rel: Rel, wanted: &ColumnSet) -> Rel {
        let rel = rel.with_trimming(self.schema, self.ids);
        normalize(rel, wanted, self.schema, self.ids)
    }

    /// `1 / COUNT(*)` would fail for none and not for a few. So what is masked is not computed, unless it is one of the
    /// `keys` that place a row on a page.
    fn mask_before_errors(&self, rows: &mut Rel, cells: &Supports, keys: &[ColumnId]) {
        let Rel::Project { columns, .. } = rows else { return };
        for (id, value) in
            columns.iter_mut().filter(|(id, value)| value.can_fail() && !(self.is_paged && keys.contains(id)))
        {
            let is_small = self.any_is_small(&(&cells.of(&[*id].into()) | &cells.presence()));
            *value = is_small.choose(Scalar::null(id.ty()), value.clone());
        }
    }
}
