//! CSV files with a header row, as editors and spreadsheets save them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use keymend_api::{quote_path, quote_value};
use keymend_types::redact_secrets;

const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

/// The columns of a kind of file.
pub struct Schema {
    /// The columns that must exist. The first one identifies the header row.
    pub required: &'static [&'static str],
    /// The other known columns. If there are any, an unknown column is an error, because it may be
    /// one of them with a typing error.
    pub optional: &'static [&'static str],
}

/// A row below the header.
pub struct Row<'a> {
    columns: &'a [String],
    record: &'a StringRecord,
}

impl Row<'_> {
    /// Parses the value in `column`, unless the column is absent or the value is empty.
    pub fn parse_optional<T, E: Into<anyhow::Error>>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>> {
        let index = self.columns.iter().position(|name| name == column);
        let value = index
            .and_then(|index| self.record.get(index))
            .map(str::trim)
            .filter(|value| !value.is_empty());
        value.map(parse).transpose().map_err(|error| {
            anyhow!("{column}: {}", redact_secrets(&format!("{:#}", error.into())))
        })
    }

    /// Parses the value in `column`.
    pub fn parse_required<T, E: Into<anyhow::Error>>(
        &self,
        column: &str,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T> {
        self.parse_optional(column, parse)?.ok_or_else(|| anyhow!("{column} is empty"))
    }
}

/// Reads the file at `path` and converts each row with `parse_row`.
pub fn read_table<T>(
    path: &Path,
    schema: &Schema,
    parse_row: impl Fn(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read {} as UTF-8 text", quote_path(path)))?;
    parse_table(&text, schema, parse_row).with_context(|| format!("{path:?}"))
}

/// Like [`read_table`], for the content of a file.
pub fn parse_table<T>(
    text: &str,
    schema: &Schema,
    parse_row: impl Fn(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    // The CSV reader ends a comment only at a line feed.
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    let text = uncomment_header(&text, schema);
    let find_header = |delimiter| {
        let mut records = create_reader(&text, delimiter, Some(b'#')).into_records();
        let mut titles = Vec::new();
        loop {
            let record = records.next()?.ok()?;
            let columns: Vec<_> = record.iter().map(normalize_name).collect();
            if columns.iter().any(|name| name == schema.required[0]) {
                return Some((delimiter, titles, columns, records));
            }
            titles.push(record);
        }
    };
    let Some((delimiter, titles, columns, records)) = DELIMITERS.into_iter().find_map(find_header)
    else {
        bail!("expected a header row with the columns {}", schema.required.join(","));
    };
    check_columns(&columns, schema)?;
    let is_data = |record: &StringRecord| parse_row(&Row { columns: &columns, record }).is_ok();
    // Sorting a file can move its header down.
    ensure!(!titles.iter().any(is_data), "a row of data precedes the header row");
    let header_end = records.reader().position().line();
    for (line_number, line) in list_comment_lines(&text, delimiter) {
        let record = create_reader(line, delimiter, None).into_records().next();
        let record = record.transpose()?.unwrap_or_default();
        let is_title = line_number < header_end && record.len() < columns.len();
        let is_comment = line.trim_end() == "#" || line.starts_with("# ") || is_title;
        ensure!(
            is_comment && !is_data(&record),
            "line {line_number} starts with #, but can be a row or a spreadsheet error such as #N/A. \
             Put its first value in double quotes to use it, or delete it. A comment starts with \
             # and a space, and is no valid row"
        );
    }
    let mut values = Vec::new();
    for record in records {
        let record = record?;
        let has_value = |index: &usize| !record[*index].trim().is_empty();
        let parse_record = || {
            let is_unnamed = |index: &usize| columns.get(*index).is_none_or(String::is_empty);
            if let Some(index) = (0..record.len()).filter(has_value).find(is_unnamed) {
                bail!("column {} has a value but no name in the header row", index + 1);
            }
            // An unclosed quote makes one value of all lines up to the next quote.
            let continues_as_row =
                |value: &str| {
                    value.lines().skip(1).filter(|line| !line.trim().is_empty()).any(|line| {
                        line.split(char::from(delimiter)).count() >= schema.required.len()
                    })
                };
            if let Some(index) = record.iter().position(continues_as_row) {
                bail!(
                    "the quoted value in column {} contains further rows; close its quote, or \
                     remove its line breaks",
                    index + 1
                );
            }
            parse_row(&Row { columns: &columns, record: &record })
        };
        if (0..record.len()).any(|index| has_value(&index)) {
            values.push(
                parse_record()
                    .with_context(|| format!("row {} below the header", values.len() + 1))?,
            );
        }
    }
    ensure!(!values.is_empty(), "no row follows the header");
    Ok(values)
}

fn create_reader(text: &str, delimiter: u8, comment: Option<u8>) -> Reader<&[u8]> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).comment(comment);
    builder.from_reader(text.as_bytes())
}

/// Returns the number and the content of each line that the CSV reader skips as a comment.
fn list_comment_lines(text: &str, delimiter: u8) -> Vec<(u64, &str)> {
    let (mut reader, mut record) =
        (create_reader(text, delimiter, Some(b'#')), StringRecord::new());
    let (mut comments, mut offset, mut line_number) = (Vec::new(), 0, 1);
    loop {
        let lines = (line_number..).zip(text[offset..].lines());
        let skipped = lines.take_while(|(_, line)| line.is_empty() || line.starts_with('#'));
        comments.extend(skipped.filter(|(_, line)| !line.is_empty()));
        if !matches!(reader.read_record(&mut record), Ok(true)) {
            return comments;
        }
        let end = reader.position().byte() as usize;
        line_number += text[offset..end].matches('\n').count() as u64;
        offset = end;
    }
}

/// Makes a header of a line that starts with `#`, if no other line names the required columns.
fn uncomment_header(text: &str, schema: &Schema) -> String {
    let is_header = |line: &&str| {
        let names = line.trim_start_matches('#').split(DELIMITERS.map(char::from));
        let names: Vec<_> = names.map(|name| normalize_name(&name.replace('"', ""))).collect();
        schema.required.iter().all(|required| names.iter().any(|name| name == required))
    };
    let mut lines: Vec<_> = text.lines().collect();
    let mut headers: Vec<_> = lines.iter_mut().filter(|line| is_header(line)).collect();
    let replacement;
    if let [header] = &mut headers[..]
        && let Some(rest) = header.strip_prefix('#')
    {
        // Spreadsheets name a column of row numbers `#`.
        let is_column = rest.starts_with(DELIMITERS.map(char::from));
        replacement = if is_column { format!("\"#\"{rest}") } else { rest.to_owned() };
        **header = &replacement;
    }
    // The CSV reader returns an empty row for a last comment without a line feed.
    lines.join("\n") + "\n"
}

fn normalize_name(name: &str) -> String {
    name.trim().to_ascii_lowercase().replace([' ', '-'], "_")
}

fn check_columns(columns: &[String], Schema { required, optional }: &Schema) -> Result<()> {
    if let Some(missing) =
        required.iter().find(|name| !columns.iter().any(|column| column == *name))
    {
        bail!("the header row lacks the column {missing}");
    }
    for (index, column) in columns.iter().enumerate().filter(|(_, column)| !column.is_empty()) {
        let name = quote_value(column);
        ensure!(!columns[..index].contains(column), "the header row repeats the column {name}");
        let known = [*required, *optional].concat();
        ensure!(
            optional.is_empty() || known.contains(&column.as_str()),
            "unknown column {name}; expected {}",
            known.join(", ")
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Vec<(u32, Option<String>)>> {
        parse_table(text, &Schema { required: &["node_id"], optional: &["zone"] }, |row| {
            Ok((
                row.parse_required("node_id", str::parse::<u32>)?,
                row.parse_optional("zone", str::parse::<String>)?,
            ))
        })
    }

    #[test]
    fn reads_the_ordinary_variants_of_a_file() {
        for text in [
            "node_id,zone\n1,a\n2,\n",
            "\u{feff}node_id,zone\r\n1,a\r\n\r\n2\r\n",
            "node_id,zone\r1,a\r# comment\r2,",
            "Nodes of 2027\n\nNode ID;ZONE;\n 1 ;\"a\";\n;;\n2;;",
            "# comment\nzone\tnode-id\na\t1\n# comment\n\t2\n",
        ] {
            assert_eq!(parse_text(text).unwrap(), [(1, Some("a".into())), (2, None)], "{text:?}");
        }
    }

    #[test]
    fn skips_no_row_that_could_be_data() {
        let schema = Schema { required: &["node_id"], optional: &[] };
        let parse_ids = |text: &str| {
            parse_table(text, &schema, |row| row.parse_required("node_id", str::parse::<u32>))
        };
        for row in ["#4712,2", "# 4712,2", "#,2", "#¡REF!,2", "#Н/Д,#Н/Д", "########", "#a"] {
            for (text, line_number) in [
                (format!("ticket,node_id\r\na,1\r\n\r\n{row}\r\nb,3\r\n"), 4),
                (format!("ticket,node_id\na,1\n# comment\n{row}"), 4),
                (format!("{row},2\nticket,node_id\na,1\n"), 1),
            ] {
                let message = format!("{:#}", parse_ids(&text).unwrap_err());
                assert!(message.starts_with(&format!("line {line_number} ")), "{text}: {message}");
            }
        }
        let text = "#title\nticket,node_id\n\"#4712\",1\n#\n# a \"comment\n\"b\n\",2\n# a,b\n";
        assert_eq!(parse_ids(text).unwrap(), [1, 2]);
    }

    #[test]
    fn names_the_cause_of_a_rejection() {
        for (text, expected) in [
            ("1,a\n", "expected a header row with the columns node_id"),
            ("node_id,zone\n", "no row follows"),
            ("1,a\nnode_id,zone\n2,b", "a row of data precedes the header"),
            ("node_id,zoen\n1,a", "unknown column \"zoen\""),
            ("node_id,zone,Zone\n1,a,b", "repeats the column \"zone\""),
            ("node_id,zone\n1,a\nx,b", "row 2 below the header: node_id: invalid digit"),
            ("node_id,zone\n1,a,b", "column 3 has a value but no name"),
            (
                "node_id,zone\n1,a\n#N/A,b",
                "line 3 starts with #, but can be a row or a spreadsheet error",
            ),
            ("node_id,zone\n1,\"a\n2,b\n", "column 2 contains further rows"),
            ("node_id,zone\n1,\"a\n2,\"b\"\n3,c", "column 2 contains further rows"),
            ("node_id,zone\n1,\"a\nb\"", "remove its line breaks"),
            ("node_id,zone\n,a", "node_id is empty"),
        ] {
            let message = format!("{:#}", parse_text(text).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
