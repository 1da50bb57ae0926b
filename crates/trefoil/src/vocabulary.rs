//! `trefoil vocabulary`, and the options by which other commands are given a schema and its vocabulary.

use std::path::{Path, PathBuf};

use trefoil_schema::Schema;
use trefoil_vocabulary::{Builder, Library, VocabularyFile};

use crate::failure::{Blame, Failure};
use crate::files;
use crate::progress::Line;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a vocabulary of files such as Athena's, and print its name
    Build {
        /// The schema, which declares the public tables. Several files are read as one
        #[arg(long, value_name = "FILE", required = true)]
        schema: Vec<PathBuf>,
        /// The vocabulary file to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Files with commas or tabs, each named after its table or given as TABLE=FILE. Of a folder, the files that are
        /// named after public tables are read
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
            let (library, file) = (dir.map_or_else(Library::of_user, Library::new), open(&file)?);
            library.add(&file).or_bad_input("the folder of vocabularies")?;
            println!("{}", file.id());
            Ok(())
        }
    }
}

fn build(schema: &[PathBuf], out: &Path, arguments: &[String]) -> Result<(), Failure> {
    let schema = Schema::parse(&read_ddl(schema)?.unwrap_or_default(), 1).or_bad_input("--schema")?;
    let mut files = Vec::new();
    for argument in arguments {
        files.extend(tables_and_files(argument, &schema)?);
    }
    if files.is_empty() {
        return Err(Failure::bad_input("no file is named after a public table of the schema"));
    }
    // The bytes, and so the name, must not depend on the order in which files are listed.
    files.sort();
    let mut builder = Builder::new(&schema, out).or_bad_input(out.display())?;
    for (table, file) in files {
        let rows = builder.add_file(&table, &file).or_bad_input(&table)?;
        eprintln!("{table}: {rows} rows from {}", file.display());
    }
    let line = Line::new("Indexing");
    let id = builder.finish().or_bad_input(out.display())?;
    drop(line);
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
    Ok(files.filter(|(table, _)| schema.reference(table).is_some()).collect())
}

/// The text of several files, one after the other; `None` if there are none.
pub fn read_ddl(paths: &[PathBuf]) -> Result<Option<String>, Failure> {
    let texts: Vec<String> = paths.iter().map(|path| files::read_text(path)).collect::<Result<_, _>>()?;
    Ok(texts.into_iter().reduce(|earlier, next| format!("{earlier}\n;\n{next}")))
}

pub fn open(path: &Path) -> Result<VocabularyFile, Failure> {
    VocabularyFile::open(path).or_bad_input(path.display())
}

/// The DDL with a last line that names `vocabulary`, which must fit it.
pub fn naming(ddl: &str, vocabulary: &VocabularyFile) -> Result<String, Failure> {
    let schema = Schema::parse(ddl, 1).or_bad_input("the schema")?;
    vocabulary.check(&schema).or_bad_input(vocabulary.path().display())?;
    Ok(format!("{}{}", without_name(ddl, &schema), last_line(vocabulary.id())))
}

/// The `new` DDL with the vocabulary of the `old`, unless it names its own or has no use for one.
pub fn inheriting(new: String, old: &str) -> String {
    let (Ok(schema), Ok(before)) = (Schema::parse(&new, 1), Schema::parse(old, 1)) else { return new };
    let has_use = schema.references.iter().any(|reference| reference.rows.is_none());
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
fn last_line(id: trefoil_schema::VocabularyId) -> String {
    format!("\n;\n{}\n", id.declaration())
}
