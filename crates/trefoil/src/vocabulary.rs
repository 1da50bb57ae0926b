//! `trefoil vocabulary`, and the options by which other commands are given a schema and its vocabulary.

use std::path::{Path, PathBuf};

use trefoil_client::files::build_vocabulary;
use trefoil_schema::{Schema, TokenCheck, VocabularyId};
use trefoil_vocabulary::{Library, VocabularyFile};

use crate::failure::{Blame, Failure};
use crate::files;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a vocabulary of files such as Athena's, and print its name
    Build {
        /// The schema, which declares the vocabulary's tables
        #[arg(long, value_name = "FILE")]
        schema: PathBuf,
        /// The vocabulary file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Files with commas or tabs, each named after its table or given as TABLE=FILE. Of a folder, the files that are
        /// named after those tables are read
        #[arg(value_name = "FILE", required = true)]
        files: Vec<String>,
    },
    /// Put a vocabulary where a coordinator or a client finds it, and print its name
    Install {
        /// The coordinator's --vocabularies [default: $TREFOIL_VOCABULARIES, or ~/.cache/trefoil/vocabularies]
        #[arg(long)]
        dir: Option<PathBuf>,
        /// What `trefoil vocabulary build` has written
        file: PathBuf,
    },
}

pub fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Build { schema, out, files } => build(&schema, &out, &files),
        Command::Install { dir, file } => {
            VocabularyFile::open_unnamed(&file).or_bad_input(file.display())?;
            let library = dir.map_or_else(Library::of_user, Library::new);
            println!("{}", library.add(&file).or_bad_input("the folder of vocabularies")?);
            Ok(())
        }
    }
}

fn build(schema: &Path, out: &Path, arguments: &[String]) -> Result<(), Failure> {
    let schema = Schema::parse(&files::read_text(schema)?, 1).or_bad_input(schema.display())?;
    if out.exists() && VocabularyFile::open_unnamed(out).is_err() {
        return Err(Failure::bad_input(format!("{} exists, and is no vocabulary", out.display())));
    }
    let mut files = Vec::new();
    for argument in arguments {
        files.extend(tables_and_files(argument, &schema)?);
    }
    if files.is_empty() {
        return Err(Failure::bad_input(
            "no file is named after a table that the schema declares 'trefoil: vocabulary'",
        ));
    }
    let report = |file: &Path, rows| eprintln!("{rows} rows from {}", file.display());
    let id = build_vocabulary(&schema, files, out, report).map_err(Failure::bad_input)?;
    println!("{id}");
    Ok(())
}

fn tables_and_files(argument: &str, schema: &Schema) -> Result<Vec<(String, PathBuf)>, Failure> {
    let named = |file: PathBuf| (file.file_stem().unwrap_or_default().to_string_lossy().to_lowercase(), file);
    if !Path::new(argument).is_dir() {
        let given = argument.split_once('=').map(|(table, file)| (table.to_owned(), file.into()));
        return Ok(vec![given.unwrap_or_else(|| named(argument.into()))]);
    }
    let entries = std::fs::read_dir(argument).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let files = entries.or_bad_input(argument)?.into_iter().map(|entry| named(entry.path()));
    Ok(files.filter(|(table, _)| schema.vocabulary_tables().any(|it| it.name == *table)).collect())
}

/// The DDL that follows `before`, given the options `--schema` and `--vocabulary`.
pub fn next_schema(
    before: &str,
    schema: Option<&Path>,
    vocabulary: Option<&Path>,
    token_check: Option<TokenCheck>,
) -> Result<String, Failure> {
    let ddl = schema
        .map(files::read_text)
        .transpose()?
        .map_or_else(|| before.to_owned(), |ddl| inheriting(ddl, before));
    let ddl = with_token_check(ddl, before, token_check);
    let Some(path) = vocabulary else { return Ok(ddl) };
    let schema = Schema::parse(&ddl, 1).or_bad_input("the schema")?;
    VocabularyFile::open_unnamed(path).and_then(|file| file.check(&schema)).or_bad_input(path.display())?;
    let id = trefoil_vocabulary::id_of(path).or_bad_input(path.display())?;
    Ok(format!("{}{}", without_name(&ddl, &schema), last_line(id)))
}

/// The `new` DDL with the check value that is `given` in its first line. With none, it keeps its own, or that of the `old`.
fn with_token_check(new: String, old: &str, given: Option<TokenCheck>) -> String {
    let Ok(own) = Schema::parse(&new, 1).map(|schema| schema.token_check) else { return new };
    match given.or(own).or_else(|| Schema::parse(old, 1).ok()?.token_check) {
        Some(wanted) if Some(wanted) != own => {
            let rest = own.map_or(new.clone(), |own| new.replacen(&own.declaration(), "", 1));
            format!("{}\n{}", wanted.declaration(), rest.trim_start())
        }
        _ => new,
    }
}

/// The `new` DDL with the vocabulary of the `old`, unless it names its own or has no use for one.
fn inheriting(new: String, old: &str) -> String {
    let (Ok(schema), Ok(before)) = (Schema::parse(&new, 1), Schema::parse(old, 1)) else { return new };
    let has_use = schema.vocabulary_tables().next().is_some();
    match before.vocabulary {
        Some(vocabulary) if has_use && schema.vocabulary.is_none() => new + &last_line(vocabulary.id),
        _ => new,
    }
}

fn without_name<'a>(ddl: &'a str, schema: &Schema) -> &'a str {
    schema
        .vocabulary
        .as_ref()
        .and_then(|vocabulary| ddl.strip_suffix(&last_line(vocabulary.id)))
        .unwrap_or(ddl)
}

/// The semicolon ends a statement that the user's file has left open.
fn last_line(id: VocabularyId) -> String {
    format!("\n;\n{}\n", id.declaration())
}
