//! A saved table's query, converted by itself, and its uses.

use super::*;
use crate::saved::stand_in_name;

/// The rows of a query, with all that a later one must know of their types.
pub(crate) struct Relation {
    pub rel: Rel,
    pub headings: Vec<String>,
    pub ids: ColumnIds,
    pub sources: Sources,
    pub constants: folding::OfQuery,
    /// For each column, whether it may be a `timestamptz` in PostgreSQL. Only [`survey`] finds that out.
    pub zoned: Vec<bool>,
    values: Vec<Typed>,
    zone_use: ZoneUse,
}

/// A column of a query, as that of a table which is made of it.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct TableColumn {
    pub name: String,
    /// As a cast names it.
    pub ty: String,
    pub is_never_null: bool,
    /// Whether it is a `timestamp` that may be a `timestamptz` in PostgreSQL, as `DATE_TRUNC` of a date is.
    #[serde(default)]
    pub is_zoned: bool,
}

/// As [`convert`], for a query that others read.
pub(crate) fn relation(
    plan: &LogicalPlan,
    bound: BoundQuery,
    mut converter: Converter<'_>,
) -> Result<Relation> {
    converter.materialized = bound.materialized;
    let Input { rel, row, .. } = converter.plan(plan)?;
    converter.last_error.take().map_or(Ok(()), Err)?;
    if rel.depth() > MAX_DEPTH {
        return Err(SqlError::too_complex());
    }
    let constants = converter.folding.take_query(0, &row.values);
    constants.check_ranges()?;
    let mut values = Vec::from_iter(row.values.into_iter().map(Typed::settled));
    let rel = converter.with_scales(rel, &mut values);
    let is_zoned = |(place, value): (usize, &Typed)| {
        value.is_timestamp() && bound.plain.as_ref().is_some_and(|plain| plain.get(place) != Some(&true))
    };
    Ok(Relation {
        rel,
        zoned: values.iter().enumerate().map(is_zoned).collect(),
        headings: bound.headings,
        ids: converter.ids,
        sources: converter.sources,
        constants,
        values,
        zone_use: converter.zone_use.finish(),
    })
}

impl Relation {
    /// The columns that its values are read from.
    pub fn outputs(&self) -> ColumnSet {
        self.values.iter().flat_map(|value| value.scalar.columns()).collect()
    }

    pub fn table_columns(&self, schema: &Schema) -> Vec<TableColumn> {
        let not_null = self.rel.not_null(schema);
        let column = |((name, value), &is_zoned): ((&String, &Typed), _)| TableColumn {
            name: name.clone(),
            ty: if matches!(value.kind, Kind::Padded(_)) { "bpchar".to_owned() } else { value.type_name() },
            is_never_null: value.scalar.never_null(&not_null),
            is_zoned,
        };
        self.headings.iter().zip(&self.values).zip(&self.zoned).map(column).collect()
    }

    /// The value of each column.
    pub fn scalars(&self) -> impl Iterator<Item = &Scalar> {
        self.values.iter().map(|value| &value.scalar)
    }
}

impl<'a> Converter<'a> {
    /// The saved table for which `name` stands in, if it does.
    pub(super) fn definition(&self, name: &str) -> Option<&'a Definition> {
        let number = (0..self.definitions.len()).find(|&number| stand_in_name(number) == name)?;
        Some(&self.definitions[number])
    }

    fn note_source(&mut self, Definition { name, relation, .. }: &Definition) {
        if !self.sources.saved.contains(name) {
            self.sources.saved.push(name.clone());
        }
        self.sources.has_code_list |= relation.sources.has_code_list;
        for source in &relation.sources.stored {
            if !self.sources.stored.contains(source) {
                self.sources.stored.push(source.clone());
            }
        }
    }

    /// Notes that one of the schema's tables is read. Under an extract, even a table without patients is read on that
    /// extract's snapshot, and fails with it.
    pub(super) fn note_schema_table(&mut self) {
        match self.definitions.iter().find(|it| it.is_extract) {
            Some(extract) => self.note_source(extract),
            None => self.sources.has_schema_table = true,
        }
    }

    /// Leaves only the extract's patients among the `rows` of a `table`, whose columns have these `values`.
    pub(super) fn under_extract(&mut self, table: usize, rows: Rel, values: &[Typed]) -> Rel {
        let patient = self.schema.tables.get(table).and_then(|table| table.patient_column());
        let Some((cohort, patient)) = self.sources.extract.as_ref().zip(patient) else { return rows };
        let ids = &mut ColumnIds::default();
        let (own, names) = rows.duplicate(ids);
        let source =
            extract::rows_of(cohort, (table, own, values[patient].scalar.clone().rename(&names)), ids);
        Rel::Shared { source, columns: rows.columns().into_iter().map(|id| (id, names[&id])).collect() }
    }

    /// A use of that table.
    pub(super) fn saved(&mut self, name: &str) -> Option<(Rel, Vec<Typed>)> {
        let definition @ Definition { relation, .. } = self.definition(name)?;
        // Only its own stand-in query names an extract, and that has no rows.
        if definition.is_extract {
            let id = self.ids.fresh(Type::Integer);
            return Some((
                Rel::Values { columns: vec![id], rows: Vec::new() },
                vec![Scalar::from(id).into()],
            ));
        }
        self.note_source(definition);
        let (mut rel, names) = relation.rel.duplicate(&mut self.ids);
        let renamed = |value: &Typed| Typed { scalar: value.scalar.clone().rename(&names), kind: value.kind };
        let mut values = Vec::from_iter(relation.values.iter().map(renamed));
        self.materialize_with_days(&mut rel, &mut values);
        self.folding.use_query(&relation.constants, &values);
        self.zone_use.note_table(&relation.zone_use, &values);
        Some((rel, values))
    }
}
