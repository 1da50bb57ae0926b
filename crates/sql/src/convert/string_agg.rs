//! `STRING_AGG` of a text with a few known values, each of which comes once at most, or of a few rows. Its length
//! then has a public bound.

use super::grouping::Formula;
use super::text::{constant, text_literal};
use super::*;

/// The results for so many values can still be listed as groups.
const MAX_VALUES: usize = 12;

impl Converter<'_> {
    /// The `arguments` are the text and the separator, and then each key of the order with whether it descends and whether
    /// its NULLs come first.
    pub(super) fn string_agg(
        &mut self,
        mut arguments: Vec<Typed>,
        is_distinct: bool,
        filter: Scalar,
        keys: Option<&[ColumnId]>,
        rel: &mut Rel,
    ) -> Result<Formula> {
        let order = arguments.split_off(2);
        let (separator, value) = (constant(&arguments[1])?, arguments.swap_remove(0).expect(Type::Text)?);
        let is_by_value = order.first().is_none_or(|key| key.scalar == value);
        if is_distinct && (!is_by_value || order.len() > 3) {
            return Err(SqlError::new("with DISTINCT, an aggregate is ordered by its argument"));
        }
        let is_once = keys.zip(value.as_column()).is_some_and(|(keys, value)| {
            !order.is_empty() && rel.is_unique_on(&keys.iter().copied().chain([value]).collect())
        });
        let texts = texts_of(&value, rel, self.schema)
            .filter(|it| it.len() <= MAX_VALUES && (is_distinct || is_once));
        // One row of a group may have NULL, and takes a place too.
        let places =
            texts.as_ref().map(|it| it.len() + usize::from(!value.never_null(&rel.not_null(self.schema))));
        let has_places = !is_distinct && !order.is_empty();
        let places = places.or_else(|| most_rows(rel, keys.filter(|_| has_places)?)).ok_or_else(|| {
            SqlError::unsupported("STRING_AGG with no bound on its length").help(format!(
                "it takes up to {MAX_VALUES} texts that a CASE or a CHECK lists, with DISTINCT, \
                 or with ORDER BY from a subquery that is grouped by the text; \
                 or with ORDER BY, the rows of each group up to `ROW_NUMBER() <= {MAX_VALUES}`"
            ))
        })?;

        let (mut aggregates, mut items) = (Vec::new(), Vec::new());
        let mut greatest = |ids: &mut ColumnIds, argument: Scalar, test: Scalar| {
            let (id, filter) = (ids.fresh(argument.ty()), Scalar::all([filter.clone(), test]));
            aggregates.push((id, Aggregate { filter, ..Aggregate::new(AggregateFunction::Max, argument) }));
            Scalar::from(id)
        };
        if let Some(texts) = texts.filter(|_| is_by_value) {
            for text in texts.into_iter().map(text_literal) {
                let is_there = greatest(
                    &mut self.ids,
                    Scalar::TRUE,
                    value.clone().compare(Comparison::Eq, text.clone()),
                );
                items.push(is_there.choose(text, Scalar::null(Type::Text)));
            }
            if order.get(1).is_some_and(|descends| descends.scalar == Scalar::TRUE) {
                items.reverse();
            }
        } else {
            let place = self.places_in(&order, &filter, keys.unwrap_or_default(), rel)?;
            for number in 1..=places {
                let is_next = place.clone().compare(Comparison::Eq, Scalar::integer(number as i128));
                items.push(greatest(&mut self.ids, value.clone(), is_next));
            }
        }
        Ok(Formula { aggregates, value: joined(items, &separator).into() })
    }

    /// Adds to `rel` the number of each row in its group. No key fails in a row that the `filter` drops.
    fn places_in(
        &mut self,
        order: &[Typed],
        filter: &Scalar,
        keys: &[ColumnId],
        rel: &mut Rel,
    ) -> Result<Scalar> {
        let mut sort_keys = Vec::new();
        for [key, descends, nulls_first] in order.as_chunks().0 {
            let [descending, nulls_first] = [descends, nulls_first].map(|flag| flag.scalar == Scalar::TRUE);
            let mut key = key.clone();
            if key.scalar.can_fail() {
                key.scalar = filter.clone().choose(key.scalar.clone(), Scalar::null(key.scalar.ty()));
            }
            let columns = self.keys(rel, &mut [key])?;
            sort_keys.extend(columns.into_iter().map(|column| SortKey { column, descending, nulls_first }));
        }
        let number = self.ids.fresh(Type::Integer);
        let (input, functions) = (Box::new(rel.take()), vec![(number, WindowFunction::RowNumber)]);
        *rel = Rel::Window { input, partition: keys.to_vec(), order: sort_keys, functions };
        Ok(number.into())
    }
}

/// The `items` that are not NULL with the `separator` between them, or NULL if there are none.
fn joined(items: Vec<Scalar>, separator: &str) -> Scalar {
    let concat = |a, b| Scalar::Call(Function::Concat, vec![a, b]);
    let has_none = Scalar::all(items.iter().cloned().map(Scalar::is_null));
    let with_separator = |item| {
        Scalar::Call(Function::Coalesce, vec![concat(text_literal(separator), item), text_literal("")])
    };
    let all = items.into_iter().map(with_separator).fold(text_literal(""), concat);
    let rest = Function::Substring { skip: separator.chars().count() as u32, take: None };
    has_none.choose(Scalar::null(Type::Text), Scalar::Call(rest, vec![all]))
}

/// The most rows that agree in `keys`, if a column with few values tells them apart.
fn most_rows(rel: &Rel, keys: &[ColumnId]) -> Option<usize> {
    let tells_apart = |id: &ColumnId| rel.is_unique_on(&keys.iter().copied().chain([*id]).collect());
    let counts = rel.columns().into_iter().filter(tells_apart).filter_map(|id| most_values(id, rel));
    counts.min().filter(|&count| count <= MAX_VALUES)
}

/// How many values a filter has left of a column: those of a list, or the first row numbers.
fn most_values(id: ColumnId, rel: &Rel) -> Option<usize> {
    let (mut id, mut rel, mut greatest) = (id, rel, None);
    loop {
        match rel {
            Rel::Filter { predicate, .. } => {
                for term in predicate.conjuncts() {
                    match term {
                        Scalar::InList(own, values) if own.as_column() == Some(id) => {
                            return Some(values.len());
                        }
                        Scalar::Compare(how @ (Comparison::Le | Comparison::Lt), own, bound)
                            if own.as_column() == Some(id) =>
                        {
                            greatest = bound
                                .as_number()
                                .map(|it| it - i128::from(*how == Comparison::Lt))
                                .or(greatest);
                        }
                        _ => {}
                    }
                }
            }
            Rel::Window { functions, .. } if made(id, functions) == Some(&WindowFunction::RowNumber) => {
                return usize::try_from(greatest?.max(1)).ok();
            }
            Rel::Project { columns, .. } => id = made(id, columns)?.as_column()?,
            Rel::Window { .. } | Rel::Aggregate { .. } => {}
            _ => return None,
        }
        rel = rel.inputs().into_iter().find(|input| input.columns().contains(&id))?;
    }
}

/// The texts that `value` can be in the rows of `rel`, if the query or the schema lists them.
fn texts_of(value: &Scalar, rel: &Rel, schema: &Schema) -> Option<BTreeSet<String>> {
    let of_all = |values: Vec<&Scalar>| -> Option<BTreeSet<String>> {
        let each = values.into_iter().map(|value| texts_of(value, rel, schema));
        Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
    };
    match value {
        Scalar::Literal(Constant::Text(text), _) => Some([text.clone()].into()),
        Scalar::Literal(Constant::Null, _) => Some(BTreeSet::new()),
        Scalar::Case { branches, otherwise } => {
            of_all(branches.iter().map(|(_, then)| then).chain([&**otherwise]).collect())
        }
        Scalar::Call(Function::Coalesce, choices) => of_all(choices.iter().collect()),
        Scalar::Column(id) => texts_in(*id, rel, schema),
        _ => None,
    }
}

fn texts_in(id: ColumnId, rel: &Rel, schema: &Schema) -> Option<BTreeSet<String>> {
    trefoil_budget::spend(1);
    match rel {
        Rel::Scan { table, columns } => {
            match &schema.all_tables().nth(*table)?.columns[made(id, columns).copied()?].domain {
                trefoil_schema::Domain::Strings(texts) => Some(texts.iter().cloned().collect()),
                _ => None,
            }
        }
        Rel::Values { columns, rows } => {
            let place = columns.iter().position(|own| *own == id)?;
            let text = |row: &Vec<Constant>| {
                if let Constant::Text(text) = &row[place] { Some(text.clone()) } else { None }
            };
            Some(rows.iter().filter_map(text).collect())
        }
        Rel::Shared { source, columns } => texts_in(*made(id, columns)?, &source.rel, schema),
        Rel::Project { input, columns } => texts_of(made(id, columns)?, input, schema),
        Rel::UnionAll { inputs, columns } => {
            let each = made(id, columns)?.iter().zip(inputs).map(|(&id, input)| texts_in(id, input, schema));
            Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
        }
        _ => texts_in(id, rel.inputs().into_iter().find(|input| input.columns().contains(&id))?, schema),
    }
}

fn made<T>(id: ColumnId, columns: &[(ColumnId, T)]) -> Option<&T> {
    columns.iter().find(|(own, _)| *own == id).map(|(_, definition)| definition)
}
