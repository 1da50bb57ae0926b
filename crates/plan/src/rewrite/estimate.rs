//! Guesses at the sizes of joins, from public sizes and domains. They choose an order, nothing more.

use std::collections::BTreeMap;

use trefoil_schema::{Domain, Schema, Sizes};
use trefoil_sql::{ColumnId, Comparison, JoinKind, Rel, Scalar};

use super::block::Block;

pub struct Estimates {
    table_rows: Vec<usize>,
    /// How many values each stored column is taken to have.
    values: BTreeMap<ColumnId, u128>,
}

impl Estimates {
    pub fn new(rel: &Rel, schema: &Schema, sizes: &Sizes) -> Estimates {
        let mut values = BTreeMap::new();
        rel.walk(&mut |node| {
            let Rel::Scan { table, columns } = node else { return };
            for &(id, column) in columns {
                let domain = match &schema.tables[*table].columns[column].domain {
                    Domain::Range { min, max } => max.abs_diff(*min).saturating_add(1),
                    Domain::Ordinals(list) => list.len() as u128,
                    Domain::Strings(list) => list.len() as u128,
                    Domain::Text { .. } => u128::MAX,
                };
                // A timeline's key is taken to have a row in the smallest of its tables.
                let own = &schema.tables[*table];
                let table_group =
                    schema.table_groups[own.table_group].layout.tables.iter().map(|member| member.table);
                let tables = table_group.filter(|other| other == table || own.key_column == Some(column));
                values
                    .insert(id, tables.map(|table| sizes.table_rows[table] as u128).fold(domain, u128::min));
            }
        });
        Estimates { table_rows: sizes.table_rows.clone(), values }
    }

    /// How many rows `rel` is padded to, if its joins follow foreign keys.
    pub fn rows(&self, rel: &Rel) -> u128 {
        rel.fold(&|node, inputs| self.rows_given(node, inputs))
    }

    fn rows_given(&self, rel: &Rel, inputs: &[u128]) -> u128 {
        match rel {
            Rel::Scan { table, .. } => self.table_rows[*table] as u128,
            Rel::Values { rows, .. } => rows.len() as u128,

            Rel::Aggregate { keys, .. } => {
                let values = keys.iter().map(|key| self.values.get(key).copied().unwrap_or(u128::MAX));
                values.fold(1, u128::saturating_mul).min(inputs[0])
            }
            Rel::Sort { limit: Some(limit), .. } => inputs[0].min((*limit).into()),
            Rel::Join { kind: JoinKind::Inner | JoinKind::Left, .. } => inputs[0].max(inputs[1]),
            Rel::Join { kind, .. } if *kind != JoinKind::Full => inputs[0],
            _ => inputs.iter().copied().fold(0, u128::saturating_add),
        }
    }

    /// The two leaves whose join is likely to be smallest.
    pub fn smallest_join(&self, block: &Block) -> (usize, usize) {
        let pairs = (0..block.leaves.len()).flat_map(|right| (0..right).map(move |left| (left, right)));
        pairs.min_by_key(|&(left, right)| self.join_rows(block, left, right)).expect("there are two leaves")
    }

    /// Whether the join of two leaves is likely to have many more rows than either.
    pub fn multiplies(&self, block: &Block, left: usize, right: usize) -> bool {
        let larger = self.rows(&block.leaves[left]).max(self.rows(&block.leaves[right]));
        self.join_rows(block, left, right).1 > larger.saturating_mul(2)
    }

    /// The rows of a join, after whether it is a product: those wait until nothing else is left.
    fn join_rows(&self, block: &Block, left: usize, right: usize) -> (bool, u128) {
        trefoil_budget::spend(block.leaves.len());
        let (shared, sides) = (block.shared(left, right), [&block.leaves[left], &block.leaves[right]]);
        let [a, b] = sides.map(|side| self.rows(side).max(1));
        if sides[1].is_unique_on(&shared.iter().map(|pair| pair.1).collect()) {
            return (false, a);
        }
        if sides[0].is_unique_on(&shared.iter().map(|pair| pair.0).collect()) {
            return (false, b);
        }
        // A key is taken to have as many values as the smallest table that has it.
        let of_class = |&(id, _): &(ColumnId, ColumnId)| {
            let class = block.classes.iter().filter(|class| class.contains(&id)).flatten();
            class.filter_map(|id| self.values.get(id).copied()).min().unwrap_or(a.min(b))
        };
        let both = &sides[0].columns() | &sides[1].columns();
        let computed_keys = block.conditions.iter().filter(|term| {
            matches!(term, Scalar::Compare(Comparison::Eq | Comparison::NotDistinct, ..))
                && term.reads_only(&both)
        });
        let keys: Vec<u128> = shared.iter().map(of_class).chain(computed_keys.map(|_| a.min(b))).collect();
        let pairs = keys.iter().fold(a.saturating_mul(b), |pairs, &values| pairs / values.max(1));
        (keys.is_empty(), pairs.max(a).max(b))
    }
}
