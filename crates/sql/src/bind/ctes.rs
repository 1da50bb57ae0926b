//! Common table expressions. A small one is copied to each use. Any other is taken out of the query, and DataFusion
//! sees a table in its place.

use super::*;
use crate::Fingerprint;
use crate::error::offset;

/// A CTE of more nodes is not copied.
const MAX_COPIED_WEIGHT: usize = 8 * TABLE_WEIGHT;
/// The most nodes in all the CTEs that are not copied.
const MAX_SHARED_WEIGHT: usize = 4 * MAX_WEIGHT;

/// A CTE that is in scope.
pub(super) struct CommonTable {
    pub name: String,
    bound: String,
    columns: Vec<String>,
    /// What each use of it adds to the query.
    weight: usize,
    /// Its definition, if that is copied. The copies read other CTEs that are in scope.
    copied: Option<Cte>,
    /// The places in the scope of the CTEs that it reads.
    reads: BTreeSet<usize>,
    /// The outermost SELECT whose row it reads, or `usize::MAX`.
    outermost_read: usize,
    fingerprint: Option<Fingerprint>,
}

impl Binder<'_> {
    /// Brings the CTEs of `query` into scope, and leaves in it those that are copied.
    pub(super) fn common_tables(&mut self, query: &mut Query) -> Result<()> {
        let Some(mut with) = query.with.take() else { return Ok(()) };
        for cte in std::mem::take(&mut with.cte_tables) {
            let table = self.common_table(cte)?;
            with.cte_tables.extend(table.copied.clone());
            self.ctes.push(table);
        }
        query.with = (!with.cte_tables.is_empty()).then_some(with);
        Ok(())
    }

    fn common_table(&mut self, mut cte: Cte) -> Result<CommonTable> {
        let (weight_before, place) = (self.weight, self.ctes.len());
        let outer =
            (std::mem::take(&mut self.ctes_read), std::mem::replace(&mut self.outermost_read, usize::MAX));
        let columns = self.nested(|this| this.query(&mut cte.query))?;
        let columns = self.renamed(columns, &std::mem::take(&mut cte.alias.columns))?;
        let mut reads = std::mem::replace(&mut self.ctes_read, outer.0);
        reads.retain(|&read| read < place);
        let outermost_read = std::mem::replace(&mut self.outermost_read, outer.1);
        self.ctes_read.extend(&reads);
        self.outermost_read = self.outermost_read.min(outermost_read);

        let is_materialized = cte.materialized.take() == Some(CteAsMaterialized::Materialized);
        let fingerprint = if is_materialized { self.fingerprint(&cte, &reads) } else { None };
        // DataFusion does not let one CTE hide another.
        let (name, bound) = (fold(&cte.alias.name), format!("with {place}"));
        let weight = self.weight - weight_before;
        let mut table =
            CommonTable { name, bound, columns, weight, copied: None, reads, outermost_read, fingerprint };
        if outermost_read < self.scopes.len() || !is_materialized && weight < MAX_COPIED_WEIGHT {
            cte.alias.name = quoted(&table.bound, cte.alias.name.span);
            table.copied = Some(cte);
            return Ok(table);
        }
        (self.weight, self.shared_weight) = (weight_before, self.shared_weight + weight);
        if self.shared_weight > MAX_SHARED_WEIGHT {
            return Err(SqlError::too_complex());
        }
        let (name, query) =
            (format!("shared {}", self.shared.len()), self.standing_alone(*cte.query, &table.reads));
        let width = table.columns.len();
        self.shared.push(SharedQuery { name: name.clone(), query, width, is_materialized, fingerprint });
        Ok(CommonTable { bound: name, weight: 0, reads: BTreeSet::new(), ..table })
    }

    /// `query`, with the definitions of those of the CTEs that it `reads` that are copied.
    fn standing_alone(&self, mut query: Query, reads: &BTreeSet<usize>) -> Query {
        let mut cte_tables: Vec<Cte> =
            reads.iter().filter_map(|&read| self.ctes[read].copied.clone()).collect();
        cte_tables.extend(query.with.take().into_iter().flat_map(|with| with.cte_tables));
        let with_token = helpers::attached_token::AttachedToken::empty();
        query.with = (!cte_tables.is_empty()).then_some(With { with_token, recursive: false, cte_tables });
        query
    }

    /// Covers all the text that the rows of `cte` depend on. There is none unless each CTE that it `reads` has one.
    fn fingerprint(&self, cte: &Cte, reads: &BTreeSet<usize>) -> Option<Fingerprint> {
        if !self.scopes.is_empty() {
            return None;
        }
        let start = offset(cte.alias.name.span.start, self.text)?;
        let text = self.text.get(start..offset(cte.closing_paren_token.0.span.end, self.text)?)?;
        let read: BTreeSet<Fingerprint> =
            reads.iter().map(|&read| self.ctes[read].fingerprint).collect::<Option<_>>()?;
        Some(crate::fingerprint(text, &read))
    }

    /// The name that DataFusion knows a CTE by, and its columns, if `name` is that of one.
    pub(super) fn use_common_table(&mut self, name: &str) -> Result<Option<(String, Vec<String>)>> {
        let Some(place) = self.ctes.iter().rposition(|cte| cte.name == name) else { return Ok(None) };
        let cte = &self.ctes[place];
        self.ctes_read.extend(cte.reads.iter().chain([&place]));
        self.outermost_read = self.outermost_read.min(cte.outermost_read);
        let found = (cte.bound.clone(), cte.columns.clone());
        self.add_weight(cte.weight).map(|()| Some(found))
    }
}
