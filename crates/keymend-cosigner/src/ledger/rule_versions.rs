//! Decides for which of the current rules an amount counts that an earlier rules file allowed.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::rules::Scope;

/// A row of `rule_versions`.
pub(super) type VersionId = i64;

/// The keys and the recipients of a rule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Coverage {
    /// `None` if the rule lists `key_ids`.
    namespace: Option<String>,
    key_ids: BTreeSet<String>,
    /// In hex. `None` allows any.
    recipients: Option<BTreeSet<String>>,
}

impl Coverage {
    fn includes_keys(&self, other: &Self) -> bool {
        self.namespace == other.namespace && self.key_ids.is_superset(&other.key_ids)
    }

    fn includes_coverage(&self, other: &Self) -> bool {
        self.includes_keys(other)
            && self.recipients.as_ref().is_none_or(|own| {
                other.recipients.as_ref().is_some_and(|others| own.is_superset(others))
            })
    }

    /// A listed key can be in any namespace.
    fn may_overlap(&self, other: &Self) -> bool {
        let may_share_key = match (&self.namespace, &other.namespace) {
            (Some(own), Some(others)) => own == others,
            (None, None) => !self.key_ids.is_disjoint(&other.key_ids),
            _ => true,
        };
        let recipients = self.recipients.as_ref().zip(other.recipients.as_ref());
        may_share_key && recipients.is_none_or(|(own, others)| !own.is_disjoint(others))
    }

    /// Returns a superset of what `other` lacks, unless that is nothing.
    fn subtract_coverage(&self, other: &Self) -> Option<Self> {
        let recipients = match (&self.recipients, &other.recipients) {
            (Some(own), Some(others)) if other.includes_keys(self) => Some(own - others),
            _ => self.recipients.clone(),
        };
        (!other.includes_coverage(self)).then(|| Self { recipients, ..self.clone() })
    }
}

/// A current rule for payments.
struct Version<'a> {
    index: usize,
    name: &'a str,
    subject: String,
    coverage: Coverage,
}

#[derive(Debug, Default)]
pub(super) struct RuleVersions {
    /// By rule index. Only a rule for payments has one.
    pub(super) current_ids: HashMap<usize, VersionId>,
    rule_indexes: HashMap<VersionId, Vec<usize>>,
}

impl RuleVersions {
    /// Stores the versions of `rules`. With `is_upgrade`, they also stand for those of format 1.
    pub(super) fn register(
        connection: &Connection,
        rules: &Rules,
        is_upgrade: bool,
    ) -> Result<Self> {
        let (current, mut versions) = (list_versions(rules), Self::default());
        connection.execute_batch(
            "DELETE FROM rule_versions WHERE version_id NOT IN (SELECT version_id FROM spending)",
        )?;
        for Version { index, name, subject, coverage } in &current {
            let values = params![name, subject, serde_json::to_string(coverage)?];
            if is_upgrade {
                let statement =
                    "UPDATE rule_versions SET coverage = ?3 WHERE rule = ?1 AND subject = ?2";
                connection.execute(statement, values)?;
            }
            let query = "SELECT version_id FROM rule_versions WHERE (rule, subject, coverage) = (?1, ?2, ?3)";
            connection.execute(
                &format!(
                    "INSERT INTO rule_versions SELECT NULL, ?1, ?2, ?3 WHERE NOT EXISTS ({query})"
                ),
                values,
            )?;
            versions
                .current_ids
                .insert(*index, connection.query_row(query, values, |row| row.get(0))?);
        }
        let mut statement = connection.prepare("SELECT * FROM rule_versions")?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            let (version_id, name, subject, text): (_, String, String, Option<String>) =
                row.try_into()?;
            let coverage = text.map(|text| serde_json::from_str(&text)).transpose()?;
            let indexes = list_successors(&current, &name, &subject, coverage);
            versions.rule_indexes.insert(version_id, indexes);
        }
        Ok(versions)
    }

    /// Returns the indexes of the rules for which the amounts of `version_id` count.
    pub(super) fn get_rule_indexes(&self, version_id: VersionId) -> &[usize] {
        self.rule_indexes.get(&version_id).map_or(&[], Vec::as_slice)
    }
}

fn list_versions(rules: &Rules) -> Vec<Version<'_>> {
    let payment_rules = (rules.rules.iter().enumerate())
        .filter_map(|(index, rule)| Some((index, rule, rule.as_payment()?)));
    let versions = payment_rules.map(|(index, rule, payment)| {
        let (namespace, key_ids) = match &rule.scope {
            Scope::Namespace(namespace) => (Some(namespace.to_string()), BTreeSet::new()),
            Scope::Keys(key_ids) => (None, key_ids.ids.iter().map(ToString::to_string).collect()),
        };
        let recipients = payment.recipients.list_recipients();
        let recipients = recipients.map(|listed| listed.map(const_hex::encode).collect());
        let coverage = Coverage { namespace, key_ids, recipients };
        Version { index, name: &rule.name, subject: payment.format_subject(), coverage }
    });
    versions.collect()
}

/// Returns the rule with `name` and those that have taken over from it, or else all with `subject`.
fn list_successors(
    current: &[Version],
    name: &str,
    subject: &str,
    coverage: Option<Coverage>,
) -> Vec<usize> {
    let candidates = current.iter().filter(|version| version.subject == subject);
    let Some((own, coverage)) =
        candidates.clone().find(|version| version.name == name).zip(coverage)
    else {
        return candidates.map(|version| version.index).collect();
    };
    let lost = coverage.subtract_coverage(&own.coverage);
    let is_successor = |version: &&Version| {
        (version.index <= own.index && version.coverage.includes_coverage(&coverage))
            || version.index == own.index
            || lost.as_ref().is_some_and(|lost| version.coverage.may_overlap(lost))
    };
    candidates.filter(is_successor).map(|version| version.index).collect()
}
