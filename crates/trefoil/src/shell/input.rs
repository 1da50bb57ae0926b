//! Reading a statement: when it is complete, and what Tab offers.

use std::collections::{BTreeSet, VecDeque};
use std::io::{IsTerminal, stdin};
use std::path::Path;

use rustyline::completion::Completer;
use rustyline::error::ReadlineError;
use rustyline::highlight::Highlighter;
use rustyline::hint::Hinter;
use rustyline::history::FileHistory;
use rustyline::{CompletionType, Config, Context, Editor, Helper};
use trefoil_proxy::{Text, View};
use trefoil_schema::Schema;

const KEYWORDS: &str = "AND AS AVG BETWEEN BY CASE COALESCE COUNT CREATE DATE DESC DISTINCT DROP ELSE END EXCEPT \
                        EXISTS EXPLAIN EXTRACT FILTER FROM GROUP HAVING INTERSECT INTERVAL JOIN LEFT LIMIT MAX MIN \
                        NOT NULL ORDER OVER PARTITION RESET SELECT SET SUM TEMPORARY THEN UNION USING VIEW WHEN \
                        WHERE WITH YEAR";
const HISTORY_ENTRIES: usize = 2000;
const SETTINGS: [&str; 3] = ["join_rows", "small_cells", "snapshot"];

/// One that has read nothing ahead.
pub fn editor(history: Option<&Path>) -> Result<Editor<Input, FileHistory>, ReadlineError> {
    let config = Config::builder().completion_type(CompletionType::List).max_history_size(HISTORY_ENTRIES)?;
    let mut editor = Editor::with_config(config.build())?;
    // There is none at first, and the shell is of use without.
    _ = history.map(|history| editor.load_history(history));
    Ok(editor)
}

/// Reads lines until they make a command or end in a semicolon. The rest of a pasted text waits in `pending`.
pub fn read(
    editor: &mut Editor<Input, FileHistory>,
    pending: &mut VecDeque<String>,
) -> Result<String, ReadlineError> {
    let mut entry = String::new();
    loop {
        if pending.is_empty() {
            match read_line(editor, if entry.is_empty() { "trefoil=> " } else { "trefoil-> " }) {
                Ok(text) => pending.extend(text.split('\n').map(|line| format!("{line}\n"))),
                // A script's last statement needs no semicolon. Ctrl-D abandons one that is half typed.
                Err(ReadlineError::Eof) if !entry.is_empty() && !stdin().is_terminal() => return Ok(entry),
                Err(error) => return Err(error),
            }
        }
        entry.extend(pending.pop_front());
        // A text with an open string has no tokens, and goes on.
        if entry.trim_start().starts_with('\\') || Text::new(&entry).is_ok_and(|text| text.is_finished()) {
            return Ok(entry);
        }
    }
}

/// A script is read as it is. The editor would drop its carriage returns, and obey its backspaces.
fn read_line(editor: &mut Editor<Input, FileHistory>, prompt: &str) -> Result<String, ReadlineError> {
    if stdin().is_terminal() {
        return editor.readline(prompt);
    }
    let mut line = String::new();
    match stdin().read_line(&mut line)? {
        0 => Err(ReadlineError::Eof),
        _ => Ok(line.strip_suffix('\n').unwrap_or(&line).to_owned()),
    }
}

/// Each table and view, with its columns.
pub struct Input(Vec<(String, Vec<String>)>);

impl Input {
    pub fn new(schema: &Schema, views: &[View]) -> Input {
        let tables = schema.all_tables().map(|it| (&it.name, it.columns.iter().map(|it| &it.name).collect()));
        let views = views.iter().map(|it| (&it.name, it.columns.iter().map(|it| &it.name).collect()));
        let owned =
            |(name, columns): (&String, Vec<&String>)| (name.clone(), columns.into_iter().cloned().collect());
        Input(tables.chain(views).map(owned).collect())
    }

    /// Where the word before `caret` begins, and what it could be.
    fn options(&self, line: &str, caret: usize) -> (usize, Vec<String>) {
        let start = line[..caret].trim_end_matches(|it: char| it.is_alphanumeric() || it == '_').len();
        let (typed, lower_line) = (line[start..caret].to_lowercase(), line.to_lowercase());
        let before = line[..start].split_whitespace().next_back().unwrap_or_default().to_lowercase();

        let relations = self.0.iter().map(|(name, _)| name.as_str());
        let any_is_named = relations.clone().any(|name| lower_line.contains(name));
        let named = self.0.iter().filter(|(name, _)| !any_is_named || lower_line.contains(name));
        let columns = named.flat_map(|(_, columns)| columns).map(String::as_str);
        let words: BTreeSet<&str> = match before.as_str() {
            "from" | "join" | "\\d" | "view" => relations.collect(),
            "set" | "reset" => SETTINGS.into(),
            _ if line[..start].ends_with('.') => columns.collect(),
            _ => columns.chain(relations).chain(KEYWORDS.split(' ')).collect(),
        };
        // The common beginning of the options replaces what was typed, so they must agree with it in case.
        let is_lower = line[start..caret].starts_with(char::is_lowercase);
        let fitting = words.into_iter().filter(|word| word.to_lowercase().starts_with(&typed));
        let spelled = |word: &str| if is_lower { word.to_lowercase() } else { word.to_owned() };
        (start, fitting.map(spelled).collect())
    }
}

impl Completer for Input {
    type Candidate = String;

    fn complete(&self, line: &str, caret: usize, _: &Context<'_>) -> rustyline::Result<(usize, Vec<String>)> {
        Ok(self.options(line, caret))
    }
}

impl Hinter for Input {
    type Hint = String;
}

impl Highlighter for Input {}
impl rustyline::validate::Validator for Input {}
impl Helper for Input {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_offered_depends_on_the_place() {
        let ddl = "CREATE TABLE visits (ward INT, fee INT); CREATE TABLE fills (weeks INT);";
        let input = Input::new(&Schema::parse(ddl, 1).unwrap(), &[]);
        let options = |line: &str| input.options(&line.replace('|', ""), line.find('|').unwrap()).1;
        assert_eq!(options("SELECT 1 FROM f|"), ["fills"]);
        assert_eq!(options("SELECT v.w| FROM visits v"), ["ward"]);
        assert_eq!(options("SEL|"), ["SELECT"]);
        assert_eq!(options("set sm|"), ["small_cells"]);
    }
}
