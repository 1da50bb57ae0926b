//! `trefoil plan KIND`: the child process in which a node or a client plans one query. It is not for people.

use std::path::PathBuf;
use std::process::ExitCode;

use trefoil_client::explain::Explain;
use trefoil_coordinator::Compile;
use trefoil_proxy::{CheckSyntax, FindColumns, FindNames, MeansTheSame};
use trefoil_sandbox::constants::Compute;
use trefoil_sandbox::planning::{Describe, HasNoRows, Survey, TypeParameters};
use trefoil_sandbox::{self as sandbox, COMMAND, Work, serve};

/// Has all planning done in copies of this program.
pub fn enable() -> std::io::Result<()> {
    sandbox::enable(running_program()?);
    Ok(())
}

/// A path that still leads to the running release after its file has been replaced.
pub fn running_program() -> std::io::Result<PathBuf> {
    let link = PathBuf::from("/proc/self/exe");
    if link.exists() { Ok(link) } else { std::env::current_exe() }
}

/// Does the parent's work, if that is what this process was started for.
pub fn serve_if_child() -> Option<ExitCode> {
    let mut arguments = std::env::args_os().skip(1);
    arguments.next().filter(|first| first == COMMAND)?;
    let served = match arguments.next()?.to_str()? {
        CheckSyntax::NAME => serve::<CheckSyntax>(),
        Compile::NAME => serve::<Compile>(),
        Explain::NAME => serve::<Explain>(),
        Describe::NAME => serve::<Describe>(),
        Compute::NAME => serve::<Compute>(),
        FindColumns::NAME => serve::<FindColumns>(),
        FindNames::NAME => serve::<FindNames>(),
        HasNoRows::NAME => serve::<HasNoRows>(),
        MeansTheSame::NAME => serve::<MeansTheSame>(),
        Survey::NAME => serve::<Survey>(),
        TypeParameters::NAME => serve::<TypeParameters>(),
        _ => return None,
    };
    Some(if served.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
