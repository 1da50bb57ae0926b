//! *Sets*: some of a timeline's rows, in its order. A set is a timeline too, and a query that reads no other rows can run on it.
//!
//! A merge keeps some as *stored sets*, each a [`Structure`]. A comment on any index says which:
//!
//! ```sql
//! COMMENT ON INDEX by_patient IS 'trefoil: store patients, encounters (charge) WHERE enc_type = ''IP''; store medications';
//! ```

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sqlparser::ast::{CommentObject, Expr, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{IsOptional, Parser, ParserError};
use sqlparser::tokenizer::Token;

use crate::structure::Choice;
use crate::{
    Cells, DerivedColumn, Domain, Extent, Field, Layout, Order, Schema, Selection, Sizes, Structure, Years,
    check, ddl, privacy,
};

/// The word that declares a set.
const WORD: &str = "store";
/// Each costs a merge 230 gates, and 4 for each plane, for every row of the timeline or set that it is cut from.
const MAX_DECLARED: usize = 8;
/// Where none is declared, a timeline gets so many, each at most a third of the one before.
const MAX_CHOSEN: usize = 2;
const CHOSEN_RATIO: usize = 3;
/// A declared set is stored while the timeline is at least so many times as long...
const LEAST_RATIO: usize = 2;
/// ...and has so many rows. In a shorter one a query's time goes to rounds.
const LEAST_ROWS: usize = 1 << 18;

/// Some cells of some tables, by the tables' numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Set(pub BTreeMap<usize, Cells>);

/// A set that is to be stored, and the columns that it is to have, each with its table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Wanted {
    set: Set,
    columns: BTreeSet<(usize, usize)>,
}

/// The size of a set of one table group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SizedSet {
    pub table_group: usize,
    pub set: Set,
    /// A bound on the real rows of each of its tables.
    pub table_rows: BTreeMap<usize, usize>,
    pub extent: Extent,
}

impl Layout {
    /// The number of a plane that only sets have. It is set in all rows if a false bound has made a cut lose some.
    pub fn overflow_plane(&self) -> usize {
        self.planes
    }
}

impl Set {
    /// Whether it has every row of `other`.
    pub fn covers(&self, other: &Set) -> bool {
        other.0.iter().all(|(table, cells)| self.0.get(table).is_some_and(|own| own.covers(cells)))
    }

    /// Such as `patients, encounters (IP)`.
    pub fn describe(&self, schema: &Schema) -> String {
        Vec::from_iter(self.0.iter().map(|(&table, cells)| schema.tables[table].describe_cells(cells)))
            .join(", ")
    }
}

/// The declared sets, or else sets of the smallest tables. Within a table group the larger come first, so that others
/// can be cut from them.
pub(crate) fn chosen(
    schema: &Schema,
    sizes: &Sizes,
    choice: Choice,
    projections: &[Structure],
) -> Vec<Structure> {
    let ratio = if choice == Choice::Every { 1 } else { CHOSEN_RATIO };
    let groups = (0..schema.table_groups.len()).filter(|_| schema.sets.is_empty());
    let smallest = groups.flat_map(|table_group| sizes.smallest_tables(schema, table_group, ratio));
    let sized = |wanted: Wanted| Some((wanted.planes(schema), sizes.of_set(schema, wanted.set)?));
    let mut sets = Vec::from_iter(schema.sets.iter().cloned().chain(smallest).filter_map(sized));
    sets.sort_by_key(|(_, rows)| (rows.table_group, Reverse(rows.extent.rows)));
    let is_worthwhile = |rows: &SizedSet| {
        let is_projected = |&table: &usize| projections.iter().any(|it| it.projected_table() == Some(table));
        // Projections already do most of what such a set would: it saves 1% of the gates (journal/sets.md).
        let is_needless = schema.sets.is_empty() && rows.set.0.keys().all(is_projected);
        !is_needless
            && sizes.table_groups[rows.table_group].rows >= LEAST_ROWS.max(LEAST_RATIO * rows.extent.rows)
    };
    sets.retain(|(_, rows)| choice == Choice::Every || is_worthwhile(rows));
    sets.into_iter()
        .map(|(planes, rows)| Structure::new(Selection::Set(rows), Order::Timeline, planes))
        .collect()
}

impl Sizes {
    /// The size of a set of one table group's tables. `None` if it can have no row.
    pub fn of_set(&self, schema: &Schema, set: Set) -> Option<SizedSet> {
        let table_group = schema.tables[*set.0.keys().next()?].table_group;
        let bounds = set.0.iter().map(|(&table, cells)| (table, self.rows_in(schema, table, cells)));
        let table_rows = BTreeMap::from_iter(bounds);
        let rows = Some(table_rows.values().sum::<usize>()).filter(|&rows| rows > 0)?;
        let len =
            Extent::usual_len(rows).min(rows.next_power_of_two()).min(self.table_groups[table_group].len);
        let extent = Extent { rows, chunks: rows.div_ceil(len), len, block: 1 };
        Some(SizedSet { table_group, set, table_rows, extent })
    }

    /// The sizes that a snapshot would have if the set were all of its timeline.
    pub fn narrowed_to(mut self, schema: &Schema, set: &SizedSet) -> Sizes {
        let own = set.table_group;
        for member in &schema.table_groups[own].layout.tables {
            self.table_rows[member.table] = set.table_rows.get(&member.table).copied().unwrap_or(0);
        }
        self.table_groups[own] = set.extent;
        self.structures.retain(|structure| structure.table_group() != own);
        self
    }

    /// Each has at most one in so many of the rows of the one before.
    fn smallest_tables(&self, schema: &Schema, table_group: usize, ratio: usize) -> Vec<Wanted> {
        let mut tables =
            Vec::from_iter(schema.table_groups[table_group].layout.tables.iter().map(|it| it.table));
        tables.sort_by_key(|&table| self.table_rows[table]);
        let rows = |tables: &[usize]| tables.iter().map(|&table| self.table_rows[table]).sum::<usize>();
        let (mut before, mut chosen) = (rows(&tables), Vec::new());
        while tables.pop().is_some() && chosen.len() < MAX_CHOSEN {
            if ratio * rows(&tables) <= before {
                before = rows(&tables);
                let mut wanted = Wanted { set: Set::default(), columns: BTreeSet::new() };
                tables
                    .iter()
                    .for_each(|&table| wanted.add(schema, table, Cells::all(&schema.tables[table]), None));
                chosen.push(wanted);
            }
        }
        chosen
    }
}

impl Wanted {
    /// Without `columns`, it has them all. It always has those of the index and of the partitions.
    fn add(&mut self, schema: &Schema, number: usize, cells: Cells, columns: Option<Vec<usize>>) {
        let table = &schema.tables[number];
        let always =
            [table.key_column, table.order_column, table.partitioning.listed, table.partitioning.date];
        let columns = columns.unwrap_or_else(|| (0..table.columns.len()).collect());
        self.columns
            .extend(columns.into_iter().chain(always.into_iter().flatten()).map(|column| (number, column)));
        self.set.0.insert(number, cells);
    }

    /// The planes of its columns, and all that is derived from them alone.
    fn planes(&self, schema: &Schema) -> Vec<usize> {
        let Some(&first) = self.set.0.keys().next() else { return Vec::new() };
        let layout = &schema.table_groups[schema.tables[first].table_group].layout;
        let fields = self.columns.iter().map(|&(table, column)| &layout.member(table).columns[column]);
        let mut planes =
            BTreeSet::from_iter(fields.chain(&layout.key).chain(&layout.order).flat_map(Field::planes));
        planes.extend(self.set.0.keys().map(|&table| layout.member(table).tag));
        planes.extend(layout.first_of_key.into_iter().chain(layout.first_of_order));
        planes.insert(layout.overflow_plane());
        for (derived, plane) in layout.derived_planes() {
            let is_wanted = match derived {
                DerivedColumn::Record { table, column, .. } => self.columns.contains(&(table, column)),
                DerivedColumn::HasRow { table } => self.set.0.contains_key(&table),
                _ => derived.step().is_none_or(|(mut digit, _)| digit.all(|plane| planes.contains(&plane))),
            };
            planes.extend(is_wanted.then_some(plane));
        }
        planes.into_iter().collect()
    }
}

/// The text of a comment after its prefix, if the statement declares sets.
pub(crate) fn declaration(statement: &Statement) -> Option<&str> {
    let Statement::Comment { object_type: CommentObject::Index, comment: Some(comment), .. } = statement
    else {
        return None;
    };
    privacy::declares(comment, WORD).then(|| comment.split_once(':').map_or("", |(_, text)| text))
}

/// The sets that these [`declaration`]s ask for.
pub(crate) fn declared(schema: &Schema, declarations: &[String]) -> Result<Vec<Wanted>, String> {
    let mut sets = Vec::new();
    for text in declarations {
        ddl::check_depth(text).map_err(|error| error.to_string())?;
        sets.extend(parse(schema, text).map_err(|error| match error {
            ParserError::ParserError(why) | ParserError::TokenizerError(why) => {
                format!("`{}`: {why}", text.trim())
            }
            other => other.to_string(),
        })?);
    }
    if sets.len() > MAX_DECLARED {
        return Err(format!("the comments ask for more than {MAX_DECLARED} stored sets"));
    }
    Ok(sets)
}

fn parse(schema: &Schema, text: &str) -> Result<Vec<Wanted>, ParserError> {
    let (mut parser, mut sets) = (Parser::new(&PostgreSqlDialect {}).try_with_sql(text)?, Vec::new());
    while parser.peek_token().token != Token::EOF {
        if !parser.peek_token().to_string().eq_ignore_ascii_case(WORD) {
            return parser.expected(&format!("`{WORD}`"), parser.peek_token());
        }
        parser.next_token();
        let mut wanted = Wanted { set: Set::default(), columns: BTreeSet::new() };
        parser.parse_comma_separated(|parser| parse_table(schema, parser, &mut wanted))?;
        sets.push(wanted);
        if parser.peek_token().token != Token::EOF {
            parser.expect_token(&Token::SemiColon)?;
        }
    }
    Ok(sets)
}

/// Reads `table [(column, ...)] [WHERE condition]`.
fn parse_table(schema: &Schema, parser: &mut Parser<'_>, wanted: &mut Wanted) -> Result<(), ParserError> {
    let name = ddl::last_name(&parser.parse_object_name(false)?);
    let listed = parser.parse_parenthesized_column_list(IsOptional::Optional, false)?;
    let condition = parser.parse_keyword(Keyword::WHERE).then(|| parser.parse_expr()).transpose()?;
    let mut add = || {
        let number = schema.table_number(&name).ok_or(format!("hospitals fill no table {name}"))?;
        let table = &schema.tables[number];
        if wanted
            .set
            .0
            .keys()
            .any(|&other| other == number || schema.tables[other].table_group != table.table_group)
        {
            return Err("a set has different tables, whose indexes begin with the same column".to_owned());
        }
        let columns =
            listed.iter().map(|column| ddl::column_number(column, table)).collect::<Result<Vec<_>, _>>()?;
        let cells = condition.as_ref().map_or(Ok(Cells::all(table)), |it| cells_where(table, it))?;
        wanted.add(schema, number, cells, Some(columns).filter(|it| !it.is_empty()));
        Ok(())
    };
    add().map_err(ParserError::ParserError)
}

/// The condition is read like a `CHECK`. It may narrow the domains of the partitions alone.
fn cells_where(table: &crate::Table, condition: &Expr) -> Result<Cells, String> {
    let (mut narrowed, partitioning) = (table.clone(), table.partitioning);
    check::apply(condition, &mut narrowed)?;
    let is_narrowed = |column: &usize| narrowed.columns[*column] != table.columns[*column];
    let mut columns = (0..table.columns.len()).filter(is_narrowed).map(Some);
    if narrowed.rules.len() > table.rules.len()
        || !columns.all(|it| it == partitioning.listed || it == partitioning.date)
    {
        return Err(format!(
            "WHERE can only compare the partitions of {} with constants, joined by AND",
            table.name
        ));
    }
    let years =
        match partitioning.date.map(|date| (&narrowed.columns[date].domain, &table.columns[date].domain)) {
            Some((&Domain::Range { min, max }, &Domain::Range { min: least, max: most })) => Years::of_days(
                if min > least { min } else { i128::MIN },
                if max < most { max } else { i128::MAX },
            ),
            _ => Years::ALL,
        };
    if let Some(listed) = partitioning.listed.filter(is_narrowed) {
        narrowed.columns[listed].nullable = false;
    }
    let kept = narrowed.partition_values();
    Ok(Cells(
        table
            .partition_values()
            .iter()
            .map(|it| if kept.contains(it) { years } else { Years::NONE })
            .collect(),
    ))
}
