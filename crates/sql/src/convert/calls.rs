//! What each operator and function means. Numbers, dates and text have files of their own.

use super::typed::{compare, comparison, exactly, unify};
use super::*;

pub(super) fn call(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    if null_constants::replace(name, &mut arguments) {
        return call(name, arguments).map(|value| Typed { scalar: Scalar::null(value.scalar.ty()), ..value });
    }
    let conditions = |terms: Vec<Typed>| {
        terms.into_iter().map(|term| term.expect(Type::Boolean)).collect::<Result<Vec<_>>>()
    };
    let scalar = match name {
        // PostgreSQL computes these keys for each row, though no window function reads them.
        "same" if arguments[1..].iter().any(|key| key.scalar.can_fail_unguarded()) => {
            return Err(SqlError::unsupported("an unused window with a key that can fail"));
        }
        // The other arguments are only for DataFusion to see.
        "same" | "copy" | "of width" => return Ok(arguments.swap_remove(0)),
        "and" => Scalar::all(conditions(arguments)?),
        "or" => Scalar::any(conditions(arguments)?),
        "not" => !Scalar::all(conditions(arguments)?),
        "is null" => exactly(arguments).map(|[value]| value.scalar.is_null())?,
        "is unknown" => Scalar::all(conditions(arguments)?).is_null(),
        "between" => {
            let [value, low, high] = exactly(arguments)?;
            Scalar::all([compare(Comparison::Ge, value.clone(), low)?, compare(Comparison::Le, value, high)?])
        }
        "widened" => {
            return unify(arguments).map(|(mut values, kind)| Typed { scalar: values.remove(0), kind });
        }
        "plus" => {
            return exactly(floats_if_untyped(name, arguments)?)
                .and_then(|[value]| Ok(value.number()?.into()));
        }
        "as bpchar" => return exactly(arguments).and_then(|[value]| padded::cast(value)),
        "as real" => return exactly(arguments).and_then(|[value]| real::cast(value)),
        "integer argument" => {
            let [value] = exactly(arguments)?;
            return Ok(Number { scalar: value.expect(Type::Integer)?, ty: NumberType::Integer }.into());
        }
        "in" => in_list(arguments)?,
        "in array" => in_array(arguments)?,
        "as boolean" => match exactly(arguments)? {
            [value] if value.kind == Kind::Number(NumberType::Integer) => value.scalar.cast(Type::Boolean),
            [value] => value.expect(Type::Boolean)?,
        },
        "coalesce" => return choice(Function::Coalesce, arguments),
        "least" => return choice(Function::Least, arguments),
        "greatest" => return choice(Function::Greatest, arguments),
        "nullif" => return exactly(arguments).and_then(|[value, other]| null_if(value, other)),
        _ if let Some(how) = comparison(name) => exactly(arguments).and_then(|[a, b]| compare(how, a, b))?,
        _ if dates::handles(name, &arguments) => return dates::call(name, arguments),
        _ if text::NAMES.contains(&name) => text::call(name, arguments)?,
        _ => {
            return numbers::call(name, floats_if_untyped(name, real::arguments(name, arguments))?)
                .map(Typed::from);
        }
    };
    Ok(scalar.into())
}

/// Of the functions that could take a quoted literal, PostgreSQL prefers the one for `double precision`.
fn floats_if_untyped(name: &str, arguments: Vec<Typed>) -> Result<Vec<Typed>> {
    // These exist for intervals or addresses too.
    if matches!((name, arguments.len()), ("negate" | "trunc", 1)) {
        arguments[0].check_typed()?;
    }
    let is_exact = |value: &Typed| matches!(value.kind, Kind::Number(ty) if !ty.is_integer());
    let prefers_floats = match name {
        "pow" | "power" => !arguments.iter().any(is_exact),
        _ => arguments.len() == 1 && !name.starts_with("as "),
    };
    let typed = |value: Typed| match value.kind {
        Kind::Literal | Kind::Null if prefers_floats => {
            numbers::call("as double", vec![value]).map(Typed::from)
        }
        _ => Ok(value),
    };
    arguments.into_iter().map(typed).collect()
}

/// The result has the type that the first argument is compared as.
fn null_if(value: Typed, other: Typed) -> Result<Typed> {
    let mut value = value.like(&other)?;
    if matches!(value.kind, Kind::Number(_)) && other.clone().widened().kind.is_float() {
        value = value.number()?.float().into();
    }
    // PostgreSQL would drop the padding beside a `text`, and keep it beside a `varchar`.
    if matches!(value.kind, Kind::Padded(_)) && other.kind == Kind::Plain {
        return Err(padded::beside_text());
    }
    let Typed { scalar, kind } = value;
    let kind = match (kind, other.kind) {
        (Kind::Literal | Kind::Null, _) => Kind::Plain,
        (Kind::Number(ours), Kind::Number(theirs)) if !theirs.is_integer() => {
            Kind::Number(ours.max(NumberType::Numeric))
        }
        _ => kind,
    };
    let same = compare(Comparison::Eq, Typed { scalar: scalar.clone(), kind }, other)?;
    Ok(Typed { scalar: same.choose(Scalar::null(scalar.ty()), scalar), kind })
}

fn choice(function: Function, arguments: Vec<Typed>) -> Result<Typed> {
    if arguments.is_empty() {
        return Err(SqlError::new("expected at least one argument"));
    }
    if function != Function::Coalesce {
        arguments.iter().try_for_each(Typed::check_comparable)?;
    }
    let (choices, kind) = unify(arguments)?;
    Ok(Typed { scalar: Scalar::Call(function, choices), kind })
}

/// `x IN (...)`. PostgreSQL finds a common type for `x` and the constants, and compares each column by itself.
fn in_list(arguments: Vec<Typed>) -> Result<Scalar> {
    let (tested, list) = arguments.split_first().expect("something is tested");
    let any = |test: fn(&Typed) -> bool| list.iter().any(test);
    let is_not_rounded =
        |it: &Typed| matches!(it.kind, Kind::Number(ty) if ty.is_float() || ty <= NumberType::Integer);
    let rounds_some = !tested.kind.is_float()
        && !arguments.iter().all(is_not_rounded)
        && any(|it| it.kind.is_float())
        && any(|it| !it.kind.is_float() && it.kind != Kind::Null);
    let meets = |one, other| tested.kind == one && list.iter().any(|it| it.kind == other);
    let cuts_some =
        any(Typed::is_timestamp) && (meets(Kind::Plain, Kind::Literal) || meets(Kind::Literal, Kind::Plain));
    // Two texts are compared as texts, whatever the columns beside them are.
    let is_text = |it: &Typed| matches!(it.kind, Kind::Plain | Kind::Literal) && it.scalar.ty() == Type::Text;
    let retypes_some =
        is_text(tested) && any(is_text) && list.iter().any(|it| !is_text(it) && it.kind != Kind::Null);
    if (rounds_some || cuts_some || retypes_some) && any(|it| !it.scalar.columns().is_empty()) {
        return Err(SqlError::unsupported("a list of columns and other values of such different types")
            .help("cast them to one type, or join the comparisons with OR"));
    }
    // A quoted literal must be valid for each of those comparisons.
    if tested.kind == Kind::Literal || any(|it| it.kind == Kind::Literal) {
        let (constants, columns): (Vec<_>, Vec<_>) =
            list.iter().cloned().partition(|it| it.scalar.columns().is_empty());
        if !columns.is_empty() {
            for mut group in columns.into_iter().map(|column| vec![column]).chain([constants]) {
                group.insert(0, tested.clone());
                padded::admit_constants(&mut group);
                unify(group)?;
            }
        }
    }
    equals_any(arguments)
}

/// `x = ANY (ARRAY[...])`. The elements have their common type before they meet `x`.
fn in_array(mut arguments: Vec<Typed>) -> Result<Scalar> {
    if arguments.len() == 1 {
        return Err(SqlError::new("an empty array has no type"));
    }
    let (elements, kind) = unify(arguments.split_off(1))?;
    arguments.extend(elements.into_iter().map(|scalar| Typed { scalar: simplify(scalar), kind }));
    equals_any(arguments)
}

/// The first argument is the one tested. Simplifying gathers the equalities with constants into a list.
fn equals_any(mut arguments: Vec<Typed>) -> Result<Scalar> {
    padded::admit_constants(&mut arguments);
    arguments.iter().try_for_each(Typed::check_comparable)?;
    let (mut choices, _) = unify(arguments)?;
    let tested = choices.remove(0);
    let (mut constants, mut terms) = (Vec::new(), Vec::new());
    for choice in choices.into_iter().map(simplify) {
        match choice {
            Scalar::Literal(value, _) if value != Constant::Null => constants.push(value),
            other => terms.push(tested.clone().compare(Comparison::Eq, other)),
        }
    }
    constants.sort();
    constants.dedup();
    terms.extend((!constants.is_empty()).then(|| Scalar::InList(Box::new(tested), constants)));
    Ok(Scalar::any(terms))
}
