//! The totals of each rule in the last 24 hours, by minute.

use std::collections::BTreeMap;

use alloy_primitives::U256;
use anyhow::Result;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::DAY_MS;
use crate::Rules;
use crate::amount::format_amount;
use crate::assessment::Assessment;
use crate::rules::ApprovalRule;

const MINUTE_MS: u64 = 60_000;

/// A sum saturates, so it can only overstate.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    amount: U256,
    unapproved_amount: U256,
    fee: U256,
}

impl Totals {
    fn add_totals(self, other: &Self) -> Self {
        Self {
            amount: self.amount.saturating_add(other.amount),
            unapproved_amount: self.unapproved_amount.saturating_add(other.unapproved_amount),
            fee: self.fee.saturating_add(other.fee),
        }
    }

    fn from_row(row: &Row) -> rusqlite::Result<[String; 3]> {
        Ok([row.get("amount")?, row.get("unapproved_amount")?, row.get("fee")?])
    }

    fn parse_columns([amount, unapproved_amount, fee]: [String; 3]) -> Result<Self> {
        let parse = |text: String| text.parse::<U256>().map_err(anyhow::Error::msg);
        Ok(Self {
            amount: parse(amount)?,
            unapproved_amount: parse(unapproved_amount)?,
            fee: parse(fee)?,
        })
    }
}

/// The minutes that count for one rule. After the clock steps back, some are in the future.
#[derive(Clone, Debug, Default)]
struct Window {
    minutes: BTreeMap<u64, Totals>,
    sum: Totals,
}

impl Window {
    fn add_totals(&mut self, minute: u64, totals: &Totals) {
        let entry = self.minutes.entry(minute).or_default();
        (*entry, self.sum) = (entry.add_totals(totals), self.sum.add_totals(totals));
    }

    fn compute_sum(&mut self, now_ms: u64) -> Totals {
        let first_minute = compute_first_minute(now_ms);
        if self.minutes.first_key_value().is_some_and(|(minute, _)| *minute < first_minute) {
            self.minutes = self.minutes.split_off(&first_minute);
            self.sum = self.minutes.values().fold(Totals::default(), Totals::add_totals);
        }
        self.sum
    }
}

/// An amount counts for at least 24 hours, and at most a minute longer.
fn compute_first_minute(now_ms: u64) -> u64 {
    now_ms.saturating_sub(DAY_MS) / MINUTE_MS
}

/// One window for each rule.
#[derive(Debug)]
pub(super) struct Spending(Vec<Window>);

impl Spending {
    /// The rows of a renamed or removed rule count for every rule with its chain, asset and action.
    pub(super) fn load(connection: &Connection, rules: &Rules, now_ms: u64) -> Result<Self> {
        let subjects: Vec<_> = rules
            .rules
            .iter()
            .map(|rule| rule.as_payment().map(|rule| rule.format_subject()))
            .collect();
        let mut windows = vec![Window::default(); subjects.len()];
        let mut statement = connection.prepare("SELECT * FROM spending WHERE minute >= ?")?;
        let mut rows = statement.query([compute_first_minute(now_ms) as i64])?;
        while let Some(row) = rows.next()? {
            let (name, subject): (String, Option<String>) = (row.get("rule")?, row.get("subject")?);
            let totals = Totals::parse_columns(Totals::from_row(row)?)?;
            let indexes = (0..subjects.len()).filter(|index| subjects[*index] == subject);
            let own_index = indexes.clone().find(|index| rules.rules[*index].name == name);
            for index in indexes.filter(|index| own_index.is_none_or(|own| own == *index)) {
                windows[index].add_totals(row.get::<_, i64>("minute")? as u64, &totals);
            }
        }
        Ok(Self(windows))
    }

    /// Returns how many approvals `assessment` needs, or which daily limit it exceeds.
    pub(super) fn check_limits(
        &mut self,
        rules: &Rules,
        assessment: &Assessment,
        now_ms: u64,
    ) -> Result<usize, String> {
        let mut max_threshold = 0;
        for (index, amount) in &assessment.amounts {
            let (rule, spent) = (&rules.rules[*index], self.0[*index].compute_sum(now_ms));
            let exceeds =
                |spent: U256, value, limit| spent.checked_add(value).is_none_or(|sum| sum > limit);
            let check_limit = |subject: &str, spent, value, limit, decimals| {
                if !exceeds(spent, value, limit) {
                    return Ok(());
                }
                let [spent, value, limit] =
                    [spent, value, limit].map(|value| format_amount(value, decimals));
                Err(format!(
                    "rule {:?}: the {subject} {value} and the {spent} of the last 24 hours exceed max_{subject}_per_day {limit}",
                    rule.name
                ))
            };
            if let Some(limits) = rule.as_payment() {
                check_limit(
                    "amount",
                    spent.amount,
                    *amount,
                    limits.max_amount_per_day,
                    limits.decimals,
                )?;
                let decimals = limits.chain.get_decimals();
                check_limit("fee", spent.fee, assessment.fee, limits.max_fee_per_day, decimals)?;
            }
            if let Some(ApprovalRule { threshold, above, above_per_day }) = rule.approval
                && (above.or(above_per_day).is_none()
                    || above.is_some_and(|limit| *amount > limit)
                    || above_per_day
                        .is_some_and(|limit| exceeds(spent.unapproved_amount, *amount, limit)))
            {
                max_threshold = max_threshold.max(threshold);
            }
        }
        Ok(max_threshold)
    }

    pub(super) fn add_transaction(
        &mut self,
        connection: &Connection,
        rules: &Rules,
        assessment: &Assessment,
        is_approved: bool,
        now_ms: u64,
    ) -> Result<()> {
        let minute = now_ms / MINUTE_MS;
        for (index, amount) in &assessment.amounts {
            let rule = &rules.rules[*index];
            let Some(subject) = rule.as_payment().map(|rule| rule.format_subject()) else {
                continue;
            };
            let unapproved_amount = if is_approved { U256::ZERO } else { *amount };
            let totals = Totals { amount: *amount, unapproved_amount, fee: assessment.fee };
            self.0[*index].add_totals(minute, &totals);
            let stored = connection
                .prepare_cached(
                    "SELECT * FROM spending WHERE minute = ? AND rule = ? AND subject = ?",
                )?
                .query_row(params![minute as i64, rule.name, subject], Totals::from_row)
                .optional()?;
            let sum = totals
                .add_totals(&stored.map(Totals::parse_columns).transpose()?.unwrap_or_default());
            let [amount, unapproved_amount, fee] =
                [sum.amount, sum.unapproved_amount, sum.fee].map(|value| value.to_string());
            (connection.prepare_cached("REPLACE INTO spending VALUES (?, ?, ?, ?, ?, ?)")?)
                .execute(params![
                    minute as i64,
                    rule.name,
                    subject,
                    amount,
                    unapproved_amount,
                    fee
                ])?;
        }
        Ok(())
    }

    pub(super) fn delete_rows_before(connection: &Connection, cutoff_ms: i64) -> Result<()> {
        let mut statement = connection.prepare_cached("DELETE FROM spending WHERE minute < ?")?;
        Ok(statement.execute([cutoff_ms / MINUTE_MS as i64]).map(drop)?)
    }
}
