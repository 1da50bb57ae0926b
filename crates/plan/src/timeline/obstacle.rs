//! Why scans cannot answer a relation, in words that a researcher can act on.

use std::fmt::{self, Display, Formatter};

use trefoil_operators::{Grouping, Table};
use trefoil_sql::{Aggregate, ColumnId, Type};

/// The construct that has no rule.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Obstacle {
    /// The relation reads no table, or this one, which has no index.
    NoIndex(Option<String>),
    /// It reads this table beside one whose index begins with another column.
    OtherTimeline(String),
    /// The same, where one of the two timelines is a stored table or an extract.
    StoredTable,
    JoinOffKey,
    GroupOffKey,
    WindowOffKey,
    /// A LIMIT, or a long list of constants, inside the relation.
    Subrelation,
    /// The result has a row for each combination of several rows.
    ListsPairs,
    /// A condition or a value that reads two rows, and why the rules that came nearest do not apply.
    BetweenRows {
        expression: String,
        reasons: Vec<&'static str>,
    },
    /// An extreme, or a first or last value, over a window of days that is closed at both ends.
    SlidingExtreme,
    /// A window function whose order goes on after the date, or is not by date.
    WindowOrder,
    /// A window function whose frame scans cannot follow.
    WindowFrame,
    /// Groups or partitions within a key, by a column with many values.
    WidePartition,
    /// A join on the key, and also on a column with many values.
    WideEquality,
    /// An aggregate that cannot be put together from parts, such as a median for each key.
    Holistic,
    /// Scans would cost more than a sort.
    TooExpensive,
    /// A count, a sum or a value from a window of days that does not begin at the row's own.
    FarWindow,
    /// Too many groups to list them.
    ManyGroups,
    /// A group's key is a text that the filter does not restrict to a list.
    TextGroups,
    /// So many listed groups, for which counting side by side would cost more than a sort in each chunk.
    ClusteredGroups(usize),
    /// A DISTINCT aggregate of a value with many possibilities, other than the key.
    WideDistinct,
    /// A percentile of the pairs of a join.
    PercentileOfPairs,
    /// A range, between two rows, of a value that the timeline is not in the order of.
    WideRange,
    /// ORDER BY.
    Order,
    /// LIMIT.
    Limit,
    /// No order is asked for, but the places of the answer's rows would tell where they came from.
    Places,
}

impl Obstacle {
    /// Why an aggregate of `table` sorts, if it does.
    pub fn of_groups(table: &Table, keys: &[ColumnId], aggregates: &[(ColumnId, Aggregate)]) -> Obstacle {
        let is_wide =
            |id: &ColumnId| table.columns.get(id).is_some_and(|value| value.domain_size().is_none());
        let is_wide_distinct =
            |(_, call): &(ColumnId, Aggregate)| call.distinct && call.argument.columns().iter().any(is_wide);
        match Grouping::size_of(&Vec::from_iter(keys.iter().map(|key| table.columns[key].clone()))) {
            None if keys.iter().any(|key| key.ty() == Type::Text && is_wide(key)) => Obstacle::TextGroups,
            None => Obstacle::ManyGroups,
            Some(_) if aggregates.iter().any(is_wide_distinct) => Obstacle::WideDistinct,
            Some(groups) => Obstacle::ClusteredGroups(groups),
        }
    }

    /// The index or the rewrite that would remove it.
    pub fn advice(&self) -> Option<String> {
        let advice = match self {
            Obstacle::NoIndex(table) => {
                let table = table.as_ref()?;
                return Some(format!(
                    "ask for `CREATE INDEX ON {table} (key, date)` in the network's schema"
                ));
            }
            Obstacle::OtherTimeline(table) => {
                return Some(format!("ask for an index on {table} that begins with the column of the join"));
            }
            Obstacle::StoredTable => "save the join's result with max_rows, if several queries read it",
            Obstacle::JoinOffKey => "add an equality of the indexed key to the join, if the rows share it",
            Obstacle::GroupOffKey => "group by the indexed key too, or by columns with fewer values",
            Obstacle::WindowOffKey => "partition by the indexed key, or aggregate before the window",
            Obstacle::Subrelation => {
                "write the chosen values as an IN list, or use ROW_NUMBER() for each key"
            }
            Obstacle::ListsPairs => "use EXISTS, or aggregate one side for each key before the join",
            Obstacle::BetweenRows { .. } => {
                "bound the days between the two rows by constants, or reduce one side to a row for each key"
            }
            Obstacle::SlidingExtreme => {
                "ask whether a row EXISTS in the window, or measure from one index date"
            }
            Obstacle::WindowOrder => "order by the indexed date alone, after grouping each day's rows",
            Obstacle::WindowFrame => "use a frame that begins at UNBOUNDED PRECEDING, or a shorter one",
            Obstacle::WidePartition => "restrict the column to a list of values, or group it into bands",
            Obstacle::WideEquality => {
                "match the rows of a key by their dates, if that tells which belong together"
            }
            Obstacle::Holistic => "take the percentile over all keys, or use a mean for each key",
            Obstacle::TooExpensive => "narrow the columns that two rows are compared on with a filter",
            Obstacle::FarWindow => "compare the count with a small constant, or measure from one index date",
            Obstacle::ManyGroups => {
                "restrict the grouped columns to lists of values, group by bands, or declare narrower domains"
            }
            Obstacle::TextGroups => {
                "list the texts or their prefixes with IN, or group by a numeric code for them"
            }
            Obstacle::ClusteredGroups(_) => {
                "restrict the grouped columns to the values of interest, or ask for fewer sums and percentiles"
            }
            Obstacle::WideDistinct => {
                "count rows with COUNT(*) if the value is never repeated, or count a column with fewer values"
            }
            Obstacle::PercentileOfPairs => "reduce the other table to one row for each key before the join",
            Obstacle::WideRange => {
                "reduce one side to a row for each key, or bound the offset, such as the stay, with a filter"
            }
            Obstacle::Order => "aggregate before ORDER BY, or add a LIMIT",
            Obstacle::Limit => "aggregate into fewer groups before the LIMIT",
            Obstacle::Places => "group by columns with few values, and select all of them",
        };
        Some(advice.to_owned())
    }
}

impl Display for Obstacle {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let words = match self {
            Obstacle::NoIndex(None) => "no stored table is read",
            Obstacle::NoIndex(Some(table)) => return write!(f, "{table} has no index"),
            Obstacle::OtherTimeline(table) => {
                return write!(f, "{table} is not indexed by the same key as the other tables");
            }
            Obstacle::StoredTable => {
                "the shares of a saved table or an extract lie apart from the other rows"
            }
            Obstacle::JoinOffKey => "the join is not on the indexed key",
            Obstacle::GroupOffKey => "the groups are not within the indexed key",
            Obstacle::WindowOffKey => "the window is not partitioned by the indexed key",
            Obstacle::Subrelation => "it reads the result of a LIMIT, or a long list of constants",
            Obstacle::ListsPairs => "every pair of matching rows has to be listed",
            Obstacle::BetweenRows { expression, reasons } => {
                write!(f, "no scan computes `{expression}` between two rows")?;
                return reasons.iter().try_for_each(|reason| write!(f, "; {reason}"));
            }
            Obstacle::SlidingExtreme => "a least or greatest value is taken in a window around each row",
            Obstacle::WindowOrder => "the window's order is not that of the indexed date",
            Obstacle::WindowFrame => "the window's frame or offset is one that scans cannot follow",
            Obstacle::WidePartition => "the rows of a key are grouped by a column with many values",
            Obstacle::WideEquality => "the rows of a key are matched by a column with many values",
            Obstacle::Holistic => "a percentile or a variance needs the rows of each group in order",
            Obstacle::TooExpensive => "scans would cost more than a sort",
            Obstacle::FarWindow => {
                "rows are counted, summed or read in a window of days around each of many rows"
            }
            Obstacle::ManyGroups => "the grouped columns have too many possible values to list the groups",
            Obstacle::TextGroups => "the groups are by a text that can have any value",
            Obstacle::ClusteredGroups(groups) => {
                return write!(
                    f,
                    "these aggregates of {groups} groups cost less once the rows are in the groups' order"
                );
            }
            Obstacle::WideDistinct => "the distinct values of a column with many possible ones are wanted",
            Obstacle::PercentileOfPairs => "a percentile counts each row as often as the join repeats it",
            Obstacle::WideRange => {
                "rows are matched by a range that does not follow the indexed date closely enough"
            }
            Obstacle::Order => "the rows are wanted in an order",
            Obstacle::Limit => "a LIMIT picks from many rows",
            Obstacle::Places => "the places of the answer's rows must not tell where they came from",
        };
        f.write_str(words)
    }
}
