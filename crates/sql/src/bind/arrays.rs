//! Arrays of constants, which is how clients send a list.

use super::*;

/// The elements of `ARRAY[a, b]` or of `'{a,b}'`, each with the cast that the array has.
pub(super) fn elements(array: &Expr) -> Option<Vec<Expr>> {
    match array {
        Expr::Array(array) => Some(array.elem.clone()),
        Expr::Nested(inner) => elements(inner),
        Expr::Value(ValueWithSpan { value: Value::Null, .. }) => Some(vec![array.clone()]),
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            let element = |text: Option<String>| text.map_or(Expr::value(Value::Null), expr::text);
            Some(array_elements(text)?.into_iter().map(element).collect())
        }
        Expr::Cast { expr, data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(ty, _)), .. } => {
            let cast = |element: Expr| {
                let mut cast = array.clone();
                if let Expr::Cast { expr, data_type, .. } = &mut cast {
                    (**expr, *data_type) = (element, (**ty).clone());
                }
                cast
            };
            Some(elements(expr)?.into_iter().map(cast).collect())
        }
        _ => None,
    }
}

/// Reads PostgreSQL's text of an array of one dimension, such as `{1,"a,b",NULL}`.
pub fn array_elements(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let mut elements = Vec::new();
    while !rest.is_empty() {
        let (element, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquoted(quoted).map(|(text, after)| (Some(text), after.trim_start()))?,
            None => {
                let (word, after) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
                let word = word.trim_end();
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
        rest = after.strip_prefix(',')?.trim_start();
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
