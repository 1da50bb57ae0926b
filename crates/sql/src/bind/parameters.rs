//! Parameters in the places that take only a constant. They stay in the tree, for `convert::parameters` to type them.
//! No query that is planned has any.

use super::*;

/// Comes before `$n` where that stands for an element of the array.
pub(crate) const ELEMENT_OF: &str = "an element of ";
/// The first row of a `VALUES` whose other rows are the arguments of a series.
pub(crate) const SERIES_OF: &str = "a series of";

/// The bound form of `constant`, if it is a parameter or a cast of one.
pub(super) fn kept(constant: &Expr) -> Option<Expr> {
    match bare(constant) {
        parameter @ Expr::Value(ValueWithSpan { value: Value::Placeholder(_), span: _ }) => {
            Some(parameter.clone())
        }
        Expr::Cast { expr, data_type, kind: _, format: _ } => {
            Some(call("typed", [kept(expr)?, Expr::Identifier(heading::type_name(data_type).into())]))
        }
        _ => None,
    }
}

/// What stands for `generate_series`, if a parameter is among its `arguments`.
pub(super) fn series(arguments: &[&Expr]) -> Option<Box<Query>> {
    arguments.iter().find_map(|argument| kept(argument))?;
    let first = Expr::value(Value::Placeholder(SERIES_OF.into()));
    let elem = [&first].iter().chain(arguments).map(|&it| it.clone()).collect();
    series::elements(&[Expr::Array(Array { elem, named: true })])
}
