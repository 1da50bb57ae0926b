//! Whether a change of the schema shows in a query.

use trefoil_schema::{Column, Type as Stored};

use crate::*;

/// Whether the query computes the same from the same columns under both `schemas`. Only the widths of those columns may
/// differ, and so those of its own. In doubt the answer is no.
pub fn means_the_same(schemas: [&Schema; 2], text: &str) -> Result<bool, SqlError> {
    on_large_stack(|| Ok(meaning(schemas[0], text)? == meaning(schemas[1], text)?))
}

/// The query's headings, values and tree, with nothing that follows from the columns and tables that it does not read.
fn meaning(schema: &Schema, text: &str) -> Result<(Vec<String>, Vec<Scalar>, Rel), SqlError> {
    let mut query = Reader::new(schema, text, false).typed(tokens::read(text)?, convert::relation)?;
    let rel = normalize::prune(query.rel.take().with_definitions(&mut query.ids), &query.outputs());
    let rel = rel.rewrite(&mut |node| {
        let Rel::Scan { table, columns } = node else { return node };
        let table = schema.all_tables().nth(table).expect("the query reads it");
        let names = columns.iter().map(|&(_, place)| Constant::Text(described(&table.columns[place])));
        let rows = vec![names.collect(), vec![Constant::Text(table.name.clone()); columns.len()]];
        Rel::Values { columns: columns.into_iter().map(|(id, _)| id).collect(), rows }
    });
    let (rel, names) = rel.duplicate(&mut ColumnIds::default());
    let values = query.scalars().map(|value| value.clone().rename(&names)).collect();
    Ok((query.headings, values, rel))
}

/// A column's name, and what the tree does not say of its type.
fn described(column: &Column) -> String {
    match column.ty {
        Stored::Text { bytes } if column.is_padded => format!("{} char({bytes})", column.name),
        Stored::Timestamp => format!("{} timestamp", column.name),
        Stored::Decimal { .. } => format!("{} numeric", column.name),
        _ => column.name.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_change_that_can_show_is_one() {
        let schema = |columns| Schema::parse(&format!("CREATE TABLE s ({columns})"), 1).unwrap();
        let before = schema("id INT, days INT, code CHAR(2)");
        let wide = "id BIGINT, days INT, code CHAR(2)";
        for (columns, query, is_same) in [
            (wide, "SELECT id, SUM(days) / COUNT(*) FROM s GROUP BY id", true),
            (wide, "SELECT SUM(id) FROM s", true),
            (wide, "SELECT SUM(id) / COUNT(*) FROM s", false),
            (wide, "SELECT days FROM s GROUP BY 1 HAVING SUM(id) / 2 = 1", false),
            ("more INT, id INT, days INT, code CHAR(2)", "SELECT * FROM (SELECT days FROM s) a", true),
            ("id INT, days INT, code CHAR(2), more INT", "SELECT * FROM s", false),
            (
                "id INT, days INT, code CHAR(2), more INT",
                "SELECT id FROM (SELECT DISTINCT * FROM s) a",
                false,
            ),
            ("days INT, id INT, code CHAR(2)", "SELECT a FROM s t (a)", false),
            ("id INT, days DECIMAL(9, 1), code CHAR(2)", "SELECT id FROM s WHERE days / 10 = 6", false),
            ("id INT, days DECIMAL(9, 1), code CHAR(2)", "SELECT id FROM (SELECT * FROM s) a", true),
            ("id INT, days TIMESTAMP, code CHAR(2)", "SELECT days FROM s", false),
            ("id INT, days INT, code CHAR(4)", "SELECT code FROM s", false),
        ] {
            assert_eq!(
                means_the_same([&before, &schema(columns)], query).unwrap(),
                is_same,
                "{columns}: {query}"
            );
        }
    }
}
