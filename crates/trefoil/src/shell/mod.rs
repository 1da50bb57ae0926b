//! `trefoil shell`. It takes the same statements as the proxy, and has the same lasting views.

mod input;

use std::collections::VecDeque;
use std::io::IsTerminal;
use std::sync::Arc;

use clap::ValueEnum;
use input::Input;
use rustix::termios::{QueueSelector, tcflush};
use rustyline::error::ReadlineError;
use trefoil_proxy::{Network, Session, Text};
use trefoil_schema::{Column, Domain};

use crate::failure::{Blame, Failure};
use crate::files::ProfileOption;
use crate::output::{Format, excerpt, grid};
use crate::script::{close, execute, failure_in};

const HISTORY_FILE: &str = "shell-history";
const HELP: &str = r"SELECT ...;                    ask a query; Tab completes, and Ctrl-C cancels it on the cluster
FIT model 'y ~ x'; SELECT ...; fit a model to a query's rows
EXPLAIN SELECT ...;            its plan and its cost, without running it
CREATE VIEW name AS ...;       name a query for later; with TEMPORARY, for this run alone
CREATE TABLE name AS ...;      save a cohort as it is now; WITH (max_rows = N) before AS keeps it in shares
CREATE EXTRACT name WITH (max_rows = N) AS SELECT ...;
                               keep all rows of a cohort's patients in shares
SET extract = 'name';          read only those patients, until RESET extract
SET small_cells = 'suppress';  mask small cells, where the policy would withhold the answer
SET snapshot = N;              read a kept snapshot, until RESET snapshot
\d                             list the tables and views
\d NAME                        a table's columns, and the values that they may hold
\format table|csv|json         how to write answers
\q                             leave, as Ctrl-D does";

struct Shell {
    network: Arc<Network>,
    session: Session,
    format: Format,
}

pub async fn run(profile: ProfileOption) -> Result<(), Failure> {
    let mut shell = Shell::new(&profile).await?;
    let ended = converse(&mut shell).await;
    close(&shell.session).await;
    ended
}

async fn converse(shell: &mut Shell) -> Result<(), Failure> {
    // A script stops at its first error, and leaves no history.
    let is_interactive = std::io::stdin().is_terminal();
    let history = is_interactive.then(|| shell.network.notes.path(HISTORY_FILE)).and_then(Result::ok);
    let new_editor = || input::editor(history.as_deref()).or_unavailable("the terminal");
    let mut editor = new_editor()?;
    if is_interactive {
        eprintln!("End a statement with a semicolon. \\? is for help, and \\q to leave.");
    }
    let mut pending = VecDeque::new();
    loop {
        editor.set_helper(Some(Input::new(&shell.network.schema, &shell.session.views()?)));
        let is_typed = is_interactive && pending.is_empty();
        let entry = match tokio::task::block_in_place(|| input::read(&mut editor, &mut pending)) {
            Ok(entry) if entry.trim() == "\\q" => return Ok(()),
            Ok(entry) => entry,
            Err(ReadlineError::Interrupted) => continue,
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error).or_bad_input("standard input"),
        };
        if is_typed {
            // An earlier Ctrl-C was meant for earlier statements.
            crate::interrupt::take();
        }
        if let Some(history) = &history {
            _ = editor.add_history_entry(entry.trim()).and_then(|_| editor.append_history(history));
        }
        match shell.obey(entry.trim()).await {
            Err(failure) if is_interactive => {
                // What was pasted or typed after it may depend on it, as a query does on its `SET snapshot`.
                pending.clear();
                drop(editor);
                editor = new_editor()?;
                tcflush(std::io::stdin(), QueueSelector::IFlush).or_unavailable("the terminal")?;
                _ = failure.report();
            }
            ending => ending?,
        }
    }
}

impl Shell {
    async fn new(profile: &ProfileOption) -> Result<Shell, Failure> {
        let network = Arc::new(profile.network().await?);
        Ok(Shell { session: Session::new(network.clone()), network, format: Format::Table })
    }

    async fn obey(&mut self, entry: &str) -> Result<(), Failure> {
        let Some(command) = entry.strip_prefix('\\') else {
            for statement in Text::new(entry)?.statements_with_models() {
                execute(&self.session, statement, self.format).await?;
            }
            return Ok(());
        };
        match command.trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
            ["?" | "h"] => println!("{HELP}"),
            ["d" | "dt" | "dv"] => println!("{}", self.relations()?.trim_fmt()),
            ["d", name] => println!("{}", self.columns(name)?.trim_fmt()),
            ["format", name] => {
                let format = Format::from_str(name, true).ok().filter(|&format| format != Format::Parquet);
                self.format =
                    format.ok_or_else(|| Failure::bad_input("the formats are table, csv and json"))?;
            }
            _ => return Err(Failure::bad_input(format!("there is no command \\{command}; \\? lists them"))),
        }
        Ok(())
    }

    fn relations(&self) -> Result<comfy_table::Table, Failure> {
        let schema = &self.network.schema;
        let tables = schema.all_tables().map(|table| {
            let order = [table.key_column, table.order_column].into_iter().flatten();
            let order: Vec<_> = order.map(|column| table.columns[column].name.as_str()).collect();
            let kind = if schema.reference(&table.name).is_some() { "public table" } else { "table" };
            vec![table.name.clone(), kind.to_owned(), order.join(", ")]
        });
        let views = self.session.views()?.into_iter().map(|view| {
            let kind = if view.table.is_some() { "saved table" } else { "view" };
            let mut kind = if view.is_extract() { "extract" } else { kind }.to_owned();
            kind.extend(view.snapshot().map(|number| format!(" of snapshot {number}")));
            kind.extend(view.table.and_then(|table| table.max_rows).map(|rows| format!(", for {rows} rows")));
            vec![view.name, kind, String::new()]
        });
        Ok(grid(["name", "kind", "kept in the order of"], tables.chain(views)))
    }

    fn columns(&self, name: &str) -> Result<comfy_table::Table, Failure> {
        let schema = &self.network.schema;
        if let Some(table) = schema.all_tables().find(|table| table.name == name) {
            let rows = table.columns.iter().map(describe);
            return Ok(grid(["column", "type", "null", "values"], rows));
        }
        let view = self.session.views()?.into_iter().find(|view| view.name == name);
        let view = view.ok_or_else(|| Failure::bad_input(format!("there is no table or view {name}")))?;
        println!("{}\n", view.definition);
        Ok(grid(["column"], view.columns.into_iter().map(|column| vec![column.name])))
    }
}

fn describe(column: &Column) -> Vec<String> {
    let values = match column.domain {
        _ if column.is_sensitive => "sensitive".to_owned(),
        _ if column.likely_identifies() => "an identifier".to_owned(),
        Domain::Range { min, max } if column.ty.ordinals() == Some((min, max)) => String::new(),
        Domain::Text { .. } => String::new(),
        _ => excerpt(column.rule().trim_start_matches("must be ")),
    };
    vec![
        column.name.clone(),
        column.ty.to_string().replace("VARCHAR", if column.is_padded { "CHAR" } else { "VARCHAR" }),
        if column.nullable { "yes" } else { "no" }.into(),
        values,
    ]
}

impl From<trefoil_proxy::Error> for Failure {
    fn from(error: trefoil_proxy::Error) -> Failure {
        failure_in("", error.without_place())
    }
}
