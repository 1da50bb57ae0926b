//! The tree as text, for `explain` and for tests.

use std::fmt::{self, Display, Formatter};

use trefoil_schema::Datum;

use super::*;

fn list<T: Display>(items: impl IntoIterator<Item = T>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

fn definitions<T: Display>(pairs: &[(ColumnId, T)]) -> String {
    list(pairs.iter().map(|(id, value)| format!("{id} = {value}")), ", ")
}

impl Display for Type {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Type::Decimal { scale } => write!(f, "decimal({scale})"),
            other => f.write_str(&format!("{other:?}").to_lowercase()),
        }
    }
}

impl Display for ColumnId {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "#{}", self.number)
    }
}

impl Constant {
    /// The value as PostgreSQL prints one of type `ty`.
    pub fn to_text(&self, ty: Type) -> String {
        match (self, ty) {
            (Constant::Null, _) => "NULL".to_owned(),
            (Constant::Text(text), _) => text.clone(),
            (Constant::Number(value), Type::Boolean) => (*value != 0).to_string(),
            (&Constant::Number(day), Type::Date) if let Ok(day) = day.try_into() => {
                Datum::Date(day).to_string()
            }
            (&Constant::Number(units), Type::Decimal { scale }) => {
                Datum::Decimal { units, scale }.to_string()
            }
            (Constant::Number(value), _) => value.to_string(),
        }
    }
}

impl Display for Scalar {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Scalar::Column(id) => id.fmt(f),
            Scalar::Literal(Constant::Text(text), _) => write!(f, "'{text}'"),
            Scalar::Literal(value, ty) => f.write_str(&value.to_text(*ty)),
            Scalar::Not(x) => write!(f, "NOT {x}"),
            Scalar::And(terms) => write!(f, "({})", list(terms, " AND ")),
            Scalar::Or(terms) => write!(f, "({})", list(terms, " OR ")),
            Scalar::IsNull(x) => write!(f, "{x} IS NULL"),
            Scalar::Compare(how, left, right) => {
                let symbol = ["=", "<>", "<", "<=", ">", ">=", "IS NOT DISTINCT FROM"][*how as usize];
                write!(f, "{left} {symbol} {right}")
            }
            Scalar::Arithmetic(how, left, right) => {
                write!(f, "({left} {} {right})", ["+", "-", "*", "/", "%"][*how as usize])
            }
            Scalar::Case { branches, otherwise } => {
                let branches = branches.iter().map(|(when, then)| format!("WHEN {when} THEN {then}"));
                write!(f, "CASE {} ELSE {otherwise} END", list(branches, " "))
            }
            Scalar::InList(x, values) if values.len() > 8 => write!(f, "{x} IN ({} values)", values.len()),
            Scalar::InList(x, values) => {
                write!(f, "{x} IN ({})", list(values.iter().map(|value| value.to_text(x.ty())), ", "))
            }
            Scalar::Like(x, pattern) => {
                let symbols = pattern.iter().map(|element| match element {
                    Pattern::Byte(byte) => *byte,
                    Pattern::AnyOne => b'_',
                    Pattern::AnyMany => b'%',
                });
                write!(f, "{x} LIKE '{}'", String::from_utf8_lossy(&symbols.collect::<Vec<_>>()))
            }
            Scalar::Cast(x, ty) => write!(f, "{x}::{ty}"),
            Scalar::Call(function, arguments) => write!(f, "{function:?}({})", list(arguments, ", ")),
        }
    }
}

impl Display for Aggregate {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{:?}({}{})", self.function, if self.distinct { "DISTINCT " } else { "" }, self.argument)?;
        if self.filter != Scalar::TRUE {
            write!(f, " FILTER {}", self.filter)?;
        }
        Ok(())
    }
}

impl Display for Frame {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let bound =
            |bound| if let Bound::Offset(offset) = bound { offset.to_string() } else { String::new() };
        write!(f, "{:?}[{}..{}]", self.unit, bound(self.start), bound(self.end))
    }
}

impl Display for WindowFunction {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            WindowFunction::Shift { argument, offset, default } => {
                write!(f, "Shift({argument}, {offset}, {default})")
            }
            WindowFunction::FirstValue(argument, frame) => write!(f, "FirstValue({argument}) {frame}"),
            WindowFunction::LastValue(argument, frame) => write!(f, "LastValue({argument}) {frame}"),
            WindowFunction::Aggregate(aggregate, frame) => write!(f, "{aggregate} {frame}"),
            ranking => write!(f, "{ranking:?}"),
        }
    }
}

impl Display for SortKey {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let order = match (self.descending, self.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, true) => " DESC",
            (true, false) => " DESC NULLS LAST",
        };
        write!(f, "{}{order}", self.column)
    }
}

impl Rel {
    /// This node alone, on one line.
    pub fn headline(&self) -> String {
        match self {
            Rel::Scan { table, columns } => format!("Scan table {table}: {}", definitions(columns)),
            Rel::Shared { source, columns } => format!("Shared {}: {}", source.number, definitions(columns)),
            Rel::Values { columns, rows } => format!("Values [{}], {} rows", list(columns, ", "), rows.len()),
            Rel::Filter { predicate, .. } => format!("Filter {}", list(predicate.conjuncts(), " AND ")),
            Rel::Project { columns, .. } => {
                let column = |(id, value): &(ColumnId, Scalar)| match value.as_column() == Some(*id) {
                    true => id.to_string(),
                    false => format!("{id} = {value}"),
                };
                format!("Project {}", list(columns.iter().map(column), ", "))
            }
            Rel::Join { kind: JoinKind::Mark(mark), on, .. } => format!("Mark join {mark} on {on}"),
            Rel::Join { kind: JoinKind::Group(aggregates), on, .. } => {
                format!("Group join {} on {on}", definitions(aggregates))
            }
            Rel::Join { kind, on, .. } => format!("{kind:?} join on {on}"),
            Rel::Aggregate { keys, aggregates, .. } => {
                format!("Aggregate by [{}] {}", list(keys, ", "), definitions(aggregates))
            }
            Rel::Window { partition, order, functions, .. } => {
                let (partition, order) = (list(partition, ", "), list(order, ", "));
                format!("Window by [{partition}] order [{order}] {}", definitions(functions))
            }
            Rel::UnionAll { columns, .. } => {
                let columns = columns.iter().map(|(id, sources)| format!("{id} = {}", list(sources, " | ")));
                format!("Union all {}", list(columns, ", "))
            }
            Rel::Sort { keys, offset, limit, .. } => {
                let offset = if *offset > 0 { format!(" offset {offset}") } else { String::new() };
                let limit = limit.map(|limit| format!(" limit {limit}")).unwrap_or_default();
                format!("Sort [{}]{offset}{limit}", list(keys, ", "))
            }
        }
    }

    fn write_indented(&self, f: &mut Formatter, depth: usize) -> fmt::Result {
        writeln!(f, "{}{}", "  ".repeat(depth), self.headline().trim_end())?;
        self.inputs().into_iter().try_for_each(|input| input.write_indented(f, depth + 1))
    }
}

impl Display for Rel {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.write_indented(f, 0)
    }
}
