//! The report of a preflight command.

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::failure::Failure;
use crate::output::{Output, format_list, format_table};

/// The results of independent checks.
#[derive(Default, Serialize)]
pub struct Checklist {
    checks: Vec<Check>,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    passed: bool,
    /// Whether a passed check found a condition that is unsafe in production.
    is_warning: bool,
    detail: String,
}

impl Checklist {
    /// Records what a check measured, or why it failed.
    pub fn add_check(&mut self, name: &'static str, result: Result<String>) {
        let passed = result.is_ok();
        self.checks.push(Check {
            name,
            passed,
            is_warning: false,
            detail: result.unwrap_or_else(|error| format!("{error:#}")),
        });
    }

    /// Records a condition that is acceptable only outside production. It fails no command.
    pub fn add_warning(&mut self, name: &'static str, detail: String) {
        self.checks.push(Check { name, passed: true, is_warning: true, detail });
    }

    /// Prints every result, and fails if a check did.
    pub fn finish(self, output: Output) -> Result<()> {
        let format_row = |check: &Check| {
            let result = match (check.passed, check.is_warning) {
                (false, _) => "FAILED",
                (true, true) => "WARNING",
                (true, false) => "ok",
            };
            [result, check.name, &check.detail].map(String::from)
        };
        output.print_result(&self, format_table(self.checks.iter().map(format_row)))?;
        let failed: Vec<_> =
            self.checks.iter().filter(|check| !check.passed).map(|check| check.name).collect();
        ensure!(
            failed.is_empty(),
            Failure::Refused(format!("failed checks: {}", format_list(failed)))
        );
        Ok(())
    }
}
