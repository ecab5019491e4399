//! Keys from the command line and from a file.

use std::collections::HashSet;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_protocol::KeyId;

use super::reference::{KeyReference, resolve_key_ids};
use crate::context::Context;
use keymend_admin::table_file::{Schema, parse_table};

#[derive(Debug, Args)]
#[group(id = "keys")]
pub struct KeyListArguments {
    /// The keys, each by its ID or as NAMESPACE/NAME
    key_ids: Vec<KeyReference>,
    /// A file with one key ID or name per line, the output of `key list`, or a CSV file with the column
    /// key_id; - is standard input
    #[arg(long, value_name = "FILE")]
    keys_from: Option<PathBuf>,
}

impl KeyListArguments {
    /// Returns each key once, in order. The result is empty only without any argument.
    pub async fn read_key_ids(&self, context: &Context) -> Result<Vec<KeyId>> {
        let mut references = self.key_ids.clone();
        if let Some(path) = &self.keys_from {
            let text = if path == "-" {
                io::read_to_string(io::stdin())
            } else {
                fs::read_to_string(path)
            };
            let result = text.context("expected UTF-8 text").and_then(|text| parse_key_list(&text));
            references.extend(result.with_context(|| format!("--keys-from {path:?}"))?);
        }
        let mut key_ids = resolve_key_ids(context, &references).await?;
        let mut seen_ids = HashSet::new();
        key_ids.retain(|key_id| seen_ids.insert(*key_id));
        Ok(key_ids)
    }
}

fn parse_key_list(text: &str) -> Result<Vec<KeyReference>> {
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim);
    let rows: Vec<Vec<_>> = (lines.filter(|line| !line.is_empty() && !line.starts_with("# ")))
        .map(|line| {
            let (first, rest) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
            let others = rest.split(|character: char| !character.is_ascii_alphanumeric());
            // The name in a row of `key list` is not a second key, but one that follows a name is.
            let has_name = first.contains('/');
            let other_names = rest.split_whitespace().filter(|word| has_name && word.contains('/'));
            let words = [first.trim_matches('"')].into_iter().chain(others).chain(other_names);
            words.map(str::parse::<KeyReference>).collect()
        })
        .collect();
    ensure!(!rows.is_empty(), "the file has no key ID");
    if rows[0][0].is_err() {
        let schema = Schema { required: &["key_id"], optional: &[] };
        return parse_table(text, &schema, |row| row.parse_required("key_id", str::parse))
            .context("the first line is not a key ID");
    }
    let select_id = |(index, mut row): (usize, Vec<Result<KeyReference, _>>)| {
        let row_number = index + 1;
        ensure!(row[1..].iter().all(Result::is_err), "row {row_number} has several key IDs");
        row.swap_remove(0).with_context(|| format!("row {row_number}"))
    };
    rows.into_iter().enumerate().map(select_id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY_IDS: [KeyId; 2] = [KeyId([0xab; 40]), KeyId([2; 40])];

    fn parse_template(template: &str) -> Result<Vec<KeyId>> {
        let [first, second] = KEY_IDS.map(|key_id| key_id.to_string());
        let text = template.replace("$1", &first.to_uppercase()).replace("$2", &second);
        let get_key_id = |reference| match reference {
            KeyReference::Id(key_id) => key_id,
            KeyReference::Name(..) => KEY_IDS[1],
        };
        Ok(parse_key_list(&text)?.into_iter().map(get_key_id).collect())
    }

    #[test]
    fn reads_plain_lists_listings_and_tables() {
        for template in [
            "$1\n$2",
            "\u{feff}# comment\r\n 0x$1 \r\n\r\n\"$2\"\r\n",
            "$1 default ed25519 00 enabled\n$2 default bip340 00 disabled\n",
            "$1 default ed25519 00 enabled hot/1\ndefault/hot/2\n",
            "Key ID\n$1\n$2\n",
            "customer;key_id\nAda Lovelace;$1\nb;$2\n",
        ] {
            assert_eq!(parse_template(template).unwrap(), KEY_IDS, "{template:?}");
        }
    }

    #[test]
    fn skips_no_key_in_silence() {
        for (template, expected) in [
            ("\n", "no key ID"),
            ("$1 $2", "row 1 has several"),
            ("$1 ,$2", "row 1 has several"),
            ("default/a default/b", "row 1 has several"),
            ("$1,$2", "the first line is not a key ID"),
            ("$1f\n$2", "the first line is not a key ID"),
            ("$1\n$2f", "row 2"),
            ("$1\n#N/A", "row 2"),
        ] {
            let message = format!("{:#}", parse_template(template).unwrap_err());
            assert!(message.contains(expected), "{template:?}: {message}");
        }
    }
}
