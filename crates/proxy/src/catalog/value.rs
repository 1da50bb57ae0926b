//! The catalog's values. Their types are known when a query is bound, and are not kept with them.

use std::sync::Arc;

pub type Row = Arc<[Value]>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Bool(bool),
    /// Any number, since the catalog has no fractions; or an OID.
    Int(i64),
    Text(Arc<str>),
    /// Of one dimension, from 1.
    Array(Vec<Value>),
    #[default]
    Null,
}

/// PostgreSQL keeps only the start of a long name.
pub fn as_name(text: &str) -> &str {
    &text[..text.floor_char_boundary(crate::views::MAX_NAME_BYTES)]
}

impl Value {
    pub fn is_null(&self) -> bool {
        *self == Value::Null
    }

    pub fn is_true(&self) -> bool {
        *self == Value::Bool(true)
    }

    pub fn int(&self) -> i64 {
        if let Value::Int(number) = self { *number } else { 0 }
    }

    pub fn text(&self) -> &str {
        if let Value::Text(text) = self { text } else { "" }
    }

    pub fn elements(&self) -> &[Value] {
        if let Value::Array(elements) = self { elements } else { &[] }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Value>() + self.text().len() + self.elements().iter().map(Value::bytes).sum::<usize>()
    }
}

impl From<bool> for Value {
    fn from(truth: bool) -> Value {
        Value::Bool(truth)
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Value {
        Value::Int(number)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Value {
        Value::Text(text.into())
    }
}

impl From<String> for Value {
    fn from(text: String) -> Value {
        Value::Text(text.into())
    }
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, T::into)
    }
}
