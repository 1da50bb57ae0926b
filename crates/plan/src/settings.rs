//! `SET name = value;` before a query. It is part of the text, so the researcher signs it too.

use crate::{Options, PlanError, Sets, Shuffles};

/// No table with more rows could be held.
const MAX_JOIN_ROWS: usize = 1 << 32;

/// The options that `text` asks for, and the text with its settings blanked, so that places stay.
pub fn take(text: &str, options: &Options) -> Result<(String, Options), PlanError> {
    let (mut options, mut query) = (options.clone(), text.to_owned());
    let mut read = 0;
    loop {
        let start = text.len() - skip_comments(&text[read..]).len();
        let Some((statement, _)) = query[start..].split_once(';') else { break };
        let Some((verb, setting)) = statement.split_once(char::is_whitespace) else { break };
        if !verb.eq_ignore_ascii_case("set") {
            break;
        }
        let span = start..start + statement.len() + 1;
        apply(setting, &mut options).ok_or_else(|| PlanError {
            message: "this setting is not understood".to_owned(),
            cause: crate::Cause::Other,
            span: Some(span.clone()),
            help: Some(format!(
                "the settings are `SET join_rows = N;`, with N from 1 to {MAX_JOIN_ROWS}, `SET sort_method = 'shuffle';`, \
                 `'network'` or `'cheapest'`, `SET row_sets = 'none';`, `'stored'`, `'working'` or `'cheapest'`, \
                 and `SET small_cells = 'mark';`, `'suppress'` or `'withhold'`"
            )),
        })?;
        read = span.end;
        let blank = |byte: u8| if byte == b'\n' { '\n' } else { ' ' };
        query.replace_range(span.clone(), &text[span].bytes().map(blank).collect::<String>());
    }
    Ok((query, options))
}

fn apply(setting: &str, options: &mut Options) -> Option<()> {
    let setting = setting.to_ascii_lowercase();
    let (name, value) = setting.split_once('=')?;
    let value = value.trim();
    let value = value.strip_prefix('\'').and_then(|quoted| quoted.strip_suffix('\'')).unwrap_or(value);
    match (name.trim(), value) {
        ("join_rows", rows) => {
            options.sort.join_rows =
                Some(rows.parse().ok().filter(|rows| (1..=MAX_JOIN_ROWS).contains(rows))?);
        }
        ("store_table", place) => options.tables.to_store = Some(place.parse().ok()?),
        ("sort_method", "network") => options.sort.shuffles = Shuffles::Never,
        ("sort_method", "shuffle") => options.sort.shuffles = Shuffles::Always,
        ("sort_method", "cheapest") => options.sort.shuffles = Shuffles::WhereCheaper,
        ("row_sets", "none") => options.sets = Sets::Never,
        ("row_sets", "stored") => options.sets = Sets::Stored,
        ("row_sets", "working") => options.sets = Sets::Working,
        ("row_sets", "cheapest") => options.sets = Sets::Cheapest,
        // On an open network no cell is small.
        ("small_cells", how @ ("mark" | "suppress" | "withhold")) => {
            options.marks_suppression = how == "mark";
            options.disclosure.iter_mut().for_each(|disclosure| disclosure.suppresses = how != "withhold");
        }
        // Texts that a steward has approved may still have this. Patients are always counted exactly.
        ("patient_counts", "exact" | "cheapest") => {}
        _ => return None,
    }
    Some(())
}

fn skip_comments(mut text: &str) -> &str {
    while text.trim_start().starts_with("--") {
        text = text.trim_start().split_once('\n').map_or("", |(_, rest)| rest);
    }
    text.trim_start()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_is_read_and_blanked() {
        let (text, options) = take("-- pairs\nset JOIN_ROWS=77;\nSELECT 1;", &Options::default()).unwrap();
        assert_eq!(options.sort.join_rows, Some(77));
        assert_eq!(text, format!("-- pairs\n{}\nSELECT 1;", " ".repeat(17)));
    }

    #[test]
    fn an_unknown_setting_is_marked() {
        let error = take(" SET join_rows = 0; SELECT 1", &Options::default()).unwrap_err();
        assert_eq!(error.span, Some(1..19));
    }
}
