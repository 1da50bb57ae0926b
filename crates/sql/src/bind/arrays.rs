//! Arrays of constants, which is how clients send a list.

use super::*;

/// The elements of `ARRAY[a, b]` or of `'{a,b}'`, each with the cast that the array has. For `ANY`, a NULL array is as
/// good as one of a NULL.
pub(super) fn elements(array: &Expr) -> Option<Vec<Expr>> {
    match array {
        Expr::Array(Array { elem, named: true }) => Some(elem.clone()),
        Expr::Value(ValueWithSpan { value: Value::Placeholder(name), span }) => {
            Some(vec![Expr::Value(Value::Placeholder(format!("{ELEMENT_OF}{name}")).with_span(*span))])
        }
        Expr::Nested(inner) => elements(inner),
        Expr::Value(ValueWithSpan { value: Value::Null, .. }) => Some(vec![array.clone()]),
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            let element = |text: Option<String>| text.map_or(Expr::value(Value::Null), expr::text);
            Some(array_elements(text)?.into_iter().map(element).collect())
        }
        _ => cast_of(array).and_then(|(inner, cast)| Some(elements(inner)?.into_iter().map(cast).collect())),
    }
}

/// If not, it takes the type of what is compared with its elements.
pub(super) fn has_type(array: &Expr) -> bool {
    !matches!(bare(array), Expr::Value(_))
}

/// A NULL of the type of an empty array's elements. `ARRAY[]` has none.
pub(super) fn null_element(array: &Expr) -> Option<Expr> {
    let null = Expr::value(Value::Null);
    if has_type(array) { cast_of(bare(array)).map(|(_, cast)| cast(null)) } else { Some(null) }
}

/// What is cast to an array, and the same cast for an element.
fn cast_of(array: &Expr) -> Option<(&Expr, impl Fn(Expr) -> Expr)> {
    let (inner, DataType::Array(ArrayElemTypeDef::SquareBracket(ty, _))) = constants::as_cast(array)? else {
        return None;
    };
    let cast = |element| Expr::Cast {
        kind: CastKind::Cast,
        expr: Box::new(element),
        data_type: (**ty).clone(),
        format: None,
    };
    Some((inner, cast))
}

/// Reads PostgreSQL's text of an array of one dimension, such as `{1,"a,b",NULL}`.
pub fn array_elements(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.trim_ascii().strip_prefix('{')?.strip_suffix('}')?.trim_ascii();
    let mut elements = Vec::new();
    while !rest.is_empty() {
        let (element, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquoted(quoted).map(|(text, after)| (Some(text), after.trim_ascii_start()))?,
            None => {
                let (word, after) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
                let word = word.trim_ascii_end();
                if word.is_empty() || word.contains(['{', '}', '"', '\\']) {
                    return None;
                }
                ((!word.eq_ignore_ascii_case("null")).then(|| word.to_owned()), after)
            }
        };
        elements.push(element);
        if after.is_empty() {
            break;
        }
        rest = after.strip_prefix(',')?.trim_ascii_start();
        if rest.is_empty() {
            return None;
        }
    }
    Some(elements)
}

/// The text before the closing quote, and what follows that.
fn unquoted(text: &str) -> Option<(String, &str)> {
    let (mut characters, mut element) = (text.chars(), String::new());
    loop {
        match characters.next()? {
            '"' => return Some((element, characters.as_str())),
            '\\' => element.push(characters.next()?),
            other => element.push(other),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_is_read_as_postgresql_writes_it() {
        let elements = array_elements(r#"{ 1 ,"a,\"b" , null,"NULL"}"#).unwrap();
        assert_eq!(elements, [Some("1".into()), Some("a,\"b".into()), None, Some("NULL".into())]);
        assert_eq!(array_elements("{}"), Some(Vec::new()));
        for malformed in ["1", "{1,}", "{,1}", "{{1}}", r#"{"a}"#, r#"{"a"b}"#] {
            assert_eq!(array_elements(malformed), None, "{malformed}");
        }
    }
}
