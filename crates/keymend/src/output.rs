//! Results on standard output, as text or JSON, and progress on standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
pub use keymend_admin::text::{format_list, format_variant};
use keymend_admin::{Observer, Outcome, Progress};
use serde::Serialize;

/// The format of results.
#[derive(Clone, Copy, Debug, Args)]
pub struct Output {
    /// Print each result as one line of JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    /// Prints `report`.
    pub fn print_report(self, report: &(impl Serialize + Display)) -> Result<()> {
        self.print_result(report, report)
    }

    /// Prints `value` as JSON, or else `text`.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> Result<()> {
        self.write_result(&mut io::stdout().lock(), value, text)
    }

    /// Prints the report of `outcome`, as JSON or with `format_report`, and returns its result.
    pub fn print_outcome<T: Serialize>(
        self,
        Outcome { report, result }: Outcome<T>,
        format_report: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        self.print_result(&report, format_report(&report)).and(result)
    }

    /// Writes `value` as JSON, or else `text`, for callers that buffer many results.
    pub fn write_result(
        self,
        writer: &mut impl Write,
        value: &impl Serialize,
        text: impl Display,
    ) -> Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        Ok(writeln!(writer, "{}", line.trim_end())?)
    }

    /// Prints a line on standard error, unless the output is JSON.
    pub fn print_note(self, text: impl Display) {
        if !self.json {
            print_diagnostic(text);
        }
    }

    /// Shows a progress bar on a terminal until the returned value is dropped.
    pub fn start_progress(self, label: &'static str, length: usize) -> ProgressBar {
        if self.json {
            return ProgressBar::hidden();
        }
        let style = ProgressStyle::with_template(
            "{prefix:>14} [{bar:30}] {human_pos}/{human_len} eta {eta}{msg}",
        )
        .expect("the template is valid");
        let bar = ProgressBar::new(length as u64)
            .with_style(style.progress_chars("=> "))
            .with_prefix(label)
            .with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(200));
        bar
    }

    /// Like [`Self::start_progress`], for work of unknown length.
    pub fn start_counter(self, label: &'static str) -> ProgressBar {
        let style = ProgressStyle::with_template("{prefix:>14} {human_pos}");
        self.start_progress(label, 0).with_style(style.expect("the template is valid"))
    }
}

impl Observer for Output {
    fn start_stage(&self, label: &'static str, item_count: Option<usize>) -> Progress {
        let bar = match item_count {
            Some(item_count) => self.start_progress(label, item_count),
            None => self.start_counter(label),
        };
        Box::new(move |count| bar.inc(count as u64))
    }

    fn report_warning(&self, text: &str) {
        print_diagnostic(format_args!("warning: {text}"));
    }

    fn report_note(&self, text: &str) {
        self.print_note(text);
    }
}

/// Prints a line on standard error. A failure has no place to be reported, and stops no command.
pub fn print_diagnostic(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Shows `detail` on a line below `bar`, where a narrow terminal does not cut it off.
pub fn set_progress_detail(bar: &ProgressBar, detail: impl Display) {
    bar.set_message(format!("\n{detail}"));
}

/// Aligns `rows` in columns.
pub fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}

/// Aligns `rows` in columns below `header`.
pub fn format_titled_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_table([header.map(String::from)].into_iter().chain(rows))
}

/// Aligns the values of `fields` after their names.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_table(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}
