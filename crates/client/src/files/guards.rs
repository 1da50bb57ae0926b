//! The *guards* that exporters put around a text, lest a spreadsheet take it for a number, a date or a formula.
//!
//! A code that is stored with its guard matches nothing. But a true text may look the same, so no guard is removed unasked.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::Regex;

use super::Dialect;
use super::problem::quoted;

/// Control characters, and all others that show nothing. White space is padding.
static INVISIBLE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}\x{2800}--\s]").expect("the pattern is sound")
});

fn is_invisible(character: char) -> bool {
    !matches!(character, ' '..='~') && INVISIBLE.is_match(character.encode_utf8(&mut [0; 4]))
}

/// A tab or a no-break space, say. Spreadsheets drop only plain spaces.
fn is_odd_space(character: char) -> bool {
    character.is_whitespace() && !matches!(character, ' ' | '\r' | '\n')
}

/// One way to have a spreadsheet take a value as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// `="0389"` or `=T("0389")`.
    Formula,
    /// `'0389`.
    Apostrophe,
    /// A tab or the like before `0389`, or characters that show nothing on either side of it.
    Invisible,
}

impl Guard {
    /// The guard that `text` may have, and what is within it.
    pub(super) fn around(text: &str) -> Option<(Guard, &str)> {
        if let Some(formula) = text.strip_prefix('=') {
            let argument = formula.strip_prefix("T(").and_then(|it| it.strip_suffix(')')).unwrap_or(formula);
            let within = argument.strip_prefix('"')?.strip_suffix('"')?;
            return within.split("\"\"").all(|part| !part.contains('"')).then_some((Guard::Formula, within));
        }
        let apostrophe = text.strip_prefix('\'').map(|within| (Guard::Apostrophe, within));
        let visible = text.trim_start_matches(|start| is_odd_space(start) || is_invisible(start));
        // This selector is a part of the emoji before it.
        let ends_in_emoji = visible.strip_suffix('\u{fe0f}').is_some_and(|rest| !rest.is_ascii());
        let visible = if ends_in_emoji { visible } else { visible.trim_end_matches(is_invisible) };
        apostrophe.or((visible.len() < text.len()).then_some((Guard::Invisible, visible)))
    }

    /// Why a `text` that seems to have this guard cannot be taken as it is.
    pub(super) fn doubt(self, text: &str, dialect: &Dialect) -> Option<String> {
        let (_, within) = Guard::around(unpadded(text, dialect)).filter(|_| !dialect.keeps_guards)?;
        let (remove, keep) = match text.starts_with(is_odd_space) && within.trim() == text.trim() {
            true if dialect.keeps_spaces.is_some() => return None,
            true => ("--spaces trim".to_owned(), "--spaces keep"),
            false => (format!("--text-guard {}", self.word()), "--text-guard keep"),
        };
        Some(format!(
            "{} looks guarded for a spreadsheet, and would not equal {}; give {remove} to remove that, or {keep} if \
             it belongs to the text",
            quoted(text),
            quoted(within),
        ))
    }

    fn word(self) -> &'static str {
        match self {
            Guard::Formula => "formula",
            Guard::Apostrophe => "apostrophe",
            Guard::Invisible => "invisible",
        }
    }
}

pub(super) fn is_formula(field: &[u8]) -> bool {
    matches!(str::from_utf8(field).ok().and_then(Guard::around), Some((Guard::Formula, _)))
}

/// Spaces that the hospital has asked to drop hide no guard.
fn unpadded<'t>(text: &'t str, dialect: &Dialect) -> &'t str {
    if dialect.keeps_spaces == Some(false) { text.trim_matches(' ') } else { text }
}

/// `text` without the guards that the hospital has named, and any other guard that it then seems to have. An exporter
/// adds each guard once, so a second of one kind belongs to the text.
pub(super) fn removed<'t>(text: &'t str, dialect: &Dialect) -> (Cow<'t, str>, Option<Guard>) {
    let (mut text, mut gone) = (Cow::Borrowed(text), Vec::new());
    loop {
        text = Cow::Owned(match Guard::around(unpadded(&text, dialect)) {
            Some((guard, _)) if !dialect.guards.contains(&guard) => return (text, Some(guard)),
            Some((guard, within)) if !gone.contains(&guard) => {
                gone.push(guard);
                if guard == Guard::Formula { within.replace("\"\"", "\"") } else { within.to_owned() }
            }
            _ => return (text, None),
        });
    }
}
