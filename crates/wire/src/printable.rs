//! Messages that another machine has worded. They end up in logs and on terminals.

use serde::{Deserialize, Deserializer};

const MAX_CHARS: usize = 4000;

/// The beginning of `message`, on one line, with nothing that would steer a terminal or change the writing's direction.
pub fn escaped(message: &str) -> String {
    let is_hidden = |c: char| c.is_control() || !c.is_ascii() && c.escape_debug().len() > 1;
    let shown = |c: char| if is_hidden(c) { c.escape_default().to_string() } else { c.into() };
    message.chars().take(MAX_CHARS).map(shown).collect()
}

/// For `#[serde(deserialize_with)]`: a text that is [`escaped`] as it arrives.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Ok(escaped(&String::deserialize(deserializer)?))
}
