//! CSV files with a header row, as editors and spreadsheets save them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use keymend_api::quote_value;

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
        value.map(parse).transpose().map_err(|error| error.into().context(column.to_owned()))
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
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {path:?} as UTF-8 text"))?;
    parse_table(&text, schema, parse_row).with_context(|| format!("{path:?}"))
}

/// Like [`read_table`], for the content of a file.
pub fn parse_table<T>(
    text: &str,
    schema: &Schema,
    parse_row: impl Fn(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    // The CSV reader ends a comment only at a line feed.
    let text = uncomment_header(&text.trim_start_matches('\u{feff}').replace('\r', "\n"), schema);
    // Skipping such a row as a comment would pair each later result with the wrong row.
    let is_error_value = |line: &&str| matches!(line.as_bytes(), [b'#', b'A'..=b'Z', ..]);
    if let Some(line) = text.lines().find(is_error_value) {
        bail!(
            "line {} starts like a spreadsheet error such as #N/A; in a comment, add a space after #",
            // The other columns can be secrets.
            quote_value(line.split([',', ';', '\t']).next().unwrap_or_default())
        );
    }
    let find_header = |delimiter| {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).comment(Some(b'#'));
        let mut records = builder.from_reader(text.as_bytes()).into_records();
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
    // Sorting a file can move its header down.
    let is_data = |record| parse_row(&Row { columns: &columns, record }).is_ok();
    ensure!(!titles.iter().any(is_data), "a row of data precedes the header row");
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
                    "the quoted value in column {} contains further rows; close its quote",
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
    lines.join("\n")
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
        ensure!(!columns[..index].contains(column), "the header row repeats the column {column:?}");
        let known = [*required, *optional].concat();
        ensure!(
            optional.is_empty() || known.contains(&column.as_str()),
            "unknown column {column:?}; expected {}",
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
    fn names_the_cause_of_a_rejection() {
        for (text, expected) in [
            ("1,a\n", "expected a header row with the columns node_id"),
            ("node_id,zone\n", "no row follows"),
            ("1,a\nnode_id,zone\n2,b", "a row of data precedes the header"),
            ("node_id,zoen\n1,a", "unknown column \"zoen\""),
            ("node_id,zone,Zone\n1,a,b", "repeats the column \"zone\""),
            ("node_id,zone\n1,a\nx,b", "row 2 below the header: node_id: invalid digit"),
            ("node_id,zone\n1,a,b", "column 3 has a value but no name"),
            ("node_id,zone\n1,a\n#N/A,b", "starts like a spreadsheet error"),
            ("node_id,zone\n1,\"a\n2,b\n", "column 2 contains further rows"),
            ("node_id,zone\n1,\"a\n2,\"b\"\n3,c", "column 2 contains further rows"),
            ("node_id,zone\n,a", "node_id is empty"),
        ] {
            let message = format!("{:#}", parse_text(text).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
