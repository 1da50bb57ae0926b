//! The heading that PostgreSQL gives a column with no alias. ORDER BY and GROUP BY can name it.

use super::*;

/// A type or a CASE gives its name only if nothing inside it has one.
enum Heading {
    Own(String),
    Fallback(&'static str),
}

const UNNAMED: Heading = Heading::Fallback("?column?");

impl Binder<'_> {
    pub(super) fn heading(&mut self, expr: &Expr) -> Result<String> {
        Ok(match self.find_heading(expr)? {
            Heading::Own(name) => name,
            Heading::Fallback(name) => name.to_owned(),
        })
    }

    fn find_heading(&mut self, expr: &Expr) -> Result<Heading> {
        let own = |name: &str| Heading::Own(name.to_owned());
        let or = |inner, name| if let Heading::Own(_) = inner { inner } else { Heading::Fallback(name) };
        Ok(match expr {
            Expr::Identifier(name) => Heading::Own(fold(name)),
            Expr::CompoundIdentifier(parts) => parts.last().map_or(UNNAMED, |name| Heading::Own(fold(name))),
            Expr::Function(function) => Heading::Own(self.simple_name(&function.name, "pg_catalog")?),
            Expr::Nested(inner) => self.find_heading(inner)?,
            Expr::Cast { expr, data_type, kind: _, format: _ } => {
                or(self.find_heading(expr)?, type_name(data_type))
            }
            Expr::TypedString(literal) => Heading::Fallback(type_name(&literal.data_type)),
            Expr::Interval(_) => Heading::Fallback("interval"),
            Expr::Case { else_result: Some(otherwise), .. } => or(self.find_heading(otherwise)?, "case"),
            Expr::Case { .. } => Heading::Fallback("case"),
            Expr::Subquery(query) => Heading::Own(self.first_heading(query)?),
            Expr::Exists { negated: false, .. } => own("exists"),
            Expr::Extract { .. } => own("extract"),
            Expr::Substring { shorthand, .. } => own(if *shorthand { "substr" } else { "substring" }),
            Expr::Trim { trim_where, .. } => own(expr::trim_function(*trim_where)),
            Expr::Position { .. } => own("position"),
            Expr::Floor { .. } => own("floor"),
            Expr::Ceil { .. } => own("ceil"),
            _ => UNNAMED,
        })
    }

    fn first_heading(&mut self, query: &Query) -> Result<String> {
        let mut body = &*query.body;
        loop {
            body = match body {
                SetExpr::SetOperation { left, .. } => left,
                SetExpr::Query(inner) => &inner.body,
                SetExpr::Select(select) => match select.projection.first() {
                    Some(SelectItem::UnnamedExpr(expr)) => return self.heading(expr),
                    Some(SelectItem::ExprWithAlias { alias, .. }) => return Ok(fold(alias)),
                    _ => break,
                },
                _ => break,
            };
        }
        // Only binding tells what a `*` stands for.
        Ok(self.query(&mut query.clone())?.into_iter().next().unwrap_or_default())
    }
}

/// The name in PostgreSQL's catalog.
pub(super) fn type_name(ty: &DataType) -> &'static str {
    use DataType::*;
    match ty {
        SmallInt(_) | Int2(_) => "int2",
        Int(_) | Integer(_) | Int4(_) => "int4",
        BigInt(_) | Int8(_) => "int8",
        Numeric(_) | Decimal(_) | Dec(_) => "numeric",
        Real | Float4 | Float(ExactNumberInfo::Precision(..=24)) => "float4",
        Double(_) | DoublePrecision | Float(_) | Float8 => "float8",
        Varchar(_) | CharacterVarying(_) => "varchar",
        Text => "text",
        Bool | Boolean => "bool",
        Date => "date",
        Timestamp(..) => "timestamp",
        Interval { .. } => "interval",
        Custom(..) => "bpchar",
        // The cast is refused.
        _ => "?column?",
    }
}
