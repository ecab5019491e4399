//! The `keymend` executable: a node, and the commands of clients and operators.
//!
//! `docs/reference/cli.md` describes every command and the exit codes.

mod addresses;
mod allocator;
mod approval;
mod commands;
mod context;
mod failure;
mod interruption;
mod output;
mod parsers;
mod private_key;

use std::env;
use std::process::ExitCode;

use anyhow::anyhow;
use clap::Parser;
use keymend_api::KEY_FILE_HEADER;
use keymend_types::redact_secrets;

use crate::commands::Command;
use crate::context::Context;
use crate::output::{Output, print_diagnostic};

/// A 3-of-5 threshold-signing cluster that repairs a destroyed node's key shares in place.
#[derive(Debug, Parser)]
#[command(version, after_long_help = failure::EXIT_CODE_HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Global options")]
    context: Context,
}

fn main() -> ExitCode {
    // The parser's errors quote the invalid argument, which would copy the private key into logs.
    if env::args_os().any(|argument| argument.to_string_lossy().contains(KEY_FILE_HEADER)) {
        let error = anyhow!(
            "an argument contains a private key file; pass the file's path, or the public key in its first line"
        );
        return failure::report_error(&error, Output { json: false });
    }
    let Cli { command, context } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if !error.use_stderr() => error.exit(),
        Err(error) => {
            print_diagnostic(redact_secrets(&error.to_string()).trim_end());
            return ExitCode::from(error.exit_code() as u8);
        }
    };
    match command.run(&context) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => failure::report_error(&error, context.output),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn argument_definitions_are_consistent() {
        super::Cli::command().debug_assert();
    }
}
