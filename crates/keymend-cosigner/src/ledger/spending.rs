//! The totals of each rule in the last 24 hours, by minute.

use std::collections::{BTreeMap, HashMap};

use alloy_primitives::U256;
use anyhow::Result;
use keymend_types::api::MAX_EXPIRY_MS;
use rusqlite::{Connection, OptionalExtension, Row, params};
use serde::{Deserialize, Serialize};

use super::DAY_MS;
use super::rule_versions::{RuleVersions, VersionId};
use crate::Rules;
use crate::amount::format_amount;
use crate::assessment::Assessment;
use crate::rules::ApprovalRule;

const MINUTE_MS: u64 = 60_000;

/// A sum saturates, so it can only overstate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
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

    fn subtract_totals(self, other: &Self) -> Self {
        Self {
            amount: self.amount.saturating_sub(other.amount),
            unapproved_amount: self.unapproved_amount.saturating_sub(other.unapproved_amount),
            fee: self.fee.saturating_sub(other.fee),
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

/// [`Totals::add_totals`] or [`Totals::subtract_totals`].
type Operation = fn(Totals, &Totals) -> Totals;

/// What one request has added to the totals of a rule.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Charge {
    version_id: VersionId,
    pub(super) time_ms: u64,
    #[serde(flatten)]
    totals: Totals,
}

/// The minutes that count for one rule. After the clock steps back, some are in the future.
#[derive(Clone, Debug, Default)]
struct Window {
    minutes: BTreeMap<u64, Totals>,
    sum: Totals,
}

impl Window {
    fn remove_minutes_before(&mut self, first_minute: u64) {
        self.minutes = self.minutes.split_off(&first_minute);
        self.sum = self.minutes.values().fold(Totals::default(), Totals::add_totals);
    }
}

/// An amount counts for at least 24 hours, and at most a minute longer.
fn compute_first_minute(now_ms: u64) -> u64 {
    now_ms.saturating_sub(DAY_MS) / MINUTE_MS
}

#[derive(Debug)]
pub(super) struct Spending {
    versions: RuleVersions,
    /// By rule index.
    windows: HashMap<usize, Window>,
    /// The windows have all rows from this minute on, and no others.
    first_minute: u64,
}

impl Spending {
    pub(super) fn load(
        connection: &Connection,
        versions: RuleVersions,
        now_ms: u64,
    ) -> Result<Self> {
        let mut spending =
            Self { versions, windows: HashMap::new(), first_minute: i64::MAX as u64 };
        spending.follow_clock(connection, now_ms)?;
        Ok(spending)
    }

    /// Moves the windows to `now_ms`. After the clock steps back, earlier rows count again.
    pub(super) fn follow_clock(&mut self, connection: &Connection, now_ms: u64) -> Result<()> {
        let first_minute = compute_first_minute(now_ms);
        if first_minute > self.first_minute {
            self.windows.values_mut().for_each(|window| window.remove_minutes_before(first_minute));
        } else if first_minute < self.first_minute {
            let mut statement =
                connection.prepare("SELECT * FROM spending WHERE minute >= ? AND minute < ?")?;
            let mut rows = statement.query([first_minute as i64, self.first_minute as i64])?;
            while let Some(row) = rows.next()? {
                let totals = Totals::parse_columns(Totals::from_row(row)?)?;
                self.update_windows(
                    row.get("version_id")?,
                    row.get::<_, i64>("minute")? as u64,
                    Totals::add_totals,
                    &totals,
                );
            }
        }
        self.first_minute = first_minute;
        Ok(())
    }

    fn update_windows(
        &mut self,
        version_id: VersionId,
        minute: u64,
        operation: Operation,
        totals: &Totals,
    ) {
        for index in self.versions.get_rule_indexes(version_id) {
            let Window { minutes, sum } = self.windows.entry(*index).or_default();
            let entry = minutes.entry(minute).or_default();
            (*entry, *sum) = (operation(*entry, totals), operation(*sum, totals));
        }
    }

    /// Returns the part of `charges` that counts for the rule at `index`.
    fn sum_charges<'a>(&self, charges: impl Iterator<Item = &'a Charge>, index: usize) -> Totals {
        let counts =
            |charge: &&Charge| self.versions.get_rule_indexes(charge.version_id).contains(&index);
        charges.filter(counts).fold(Totals::default(), |sum, charge| sum.add_totals(&charge.totals))
    }

    /// Returns how many approvals `assessment` needs, or which daily limit it exceeds.
    ///
    /// `charges` are those of its earlier requests.
    pub(super) fn check_limits(
        &self,
        rules: &Rules,
        assessment: &Assessment,
        charges: &[Charge],
    ) -> Result<usize, String> {
        let mut max_threshold = 0;
        for (index, amount) in &assessment.amounts {
            let sum = self.windows.get(index).map(|window| window.sum).unwrap_or_default();
            let (rule, spent) = (
                &rules.rules[*index],
                sum.subtract_totals(&self.sum_charges(charges.iter(), *index)),
            );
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

    /// Returns what `assessment` needs of each rule beyond `charges`.
    ///
    /// With `is_replacement`, only those of the rule's current version are deducted, because the next
    /// edit can stop the others from counting for that rule.
    pub(super) fn list_new_charges(
        &self,
        rules: &Rules,
        assessment: &Assessment,
        charges: &[Charge],
        is_replacement: bool,
        vote_count: usize,
        time_ms: u64,
    ) -> Vec<Charge> {
        let build_charge = |(index, amount): (&usize, &U256)| {
            let version_id = *self.versions.current_ids.get(index)?;
            // Votes that satisfy another rule of the transaction do not approve this rule's amount.
            let approval = rules.rules[*index].approval.as_ref();
            let is_approved = approval.is_some_and(|rule| vote_count >= rule.threshold);
            let unapproved_amount = if is_approved { U256::ZERO } else { *amount };
            let totals = Totals { amount: *amount, unapproved_amount, fee: assessment.fee };
            let deductions =
                charges.iter().filter(|charge| !is_replacement || charge.version_id == version_id);
            let totals = totals.subtract_totals(&self.sum_charges(deductions, *index));
            (totals != Totals::default()).then_some(Charge { version_id, time_ms, totals })
        };
        assessment.amounts.iter().filter_map(build_charge).collect()
    }

    pub(super) fn add_charge(
        &mut self,
        connection: &Connection,
        charge: &Charge,
        uptime_ms: i64,
    ) -> Result<()> {
        self.apply_charge(connection, charge, Totals::add_totals, uptime_ms)
    }

    /// Moves `charge` to `now_ms`, unless the co-signature that it paid for can still be valid.
    ///
    /// That co-signature may have been useless, because the clock was behind.
    pub(super) fn renew_charge(
        &mut self,
        connection: &Connection,
        charge: &mut Charge,
        now_ms: u64,
        uptime_ms: i64,
    ) -> Result<bool> {
        let is_due = charge.time_ms + MAX_EXPIRY_MS < now_ms;
        if is_due {
            self.apply_charge(connection, charge, Totals::subtract_totals, uptime_ms)?;
            charge.time_ms = now_ms;
            self.add_charge(connection, charge, uptime_ms)?;
        }
        Ok(is_due)
    }

    fn apply_charge(
        &mut self,
        connection: &Connection,
        Charge { version_id, time_ms, totals }: &Charge,
        operation: Operation,
        uptime_ms: i64,
    ) -> Result<()> {
        let minute = time_ms / MINUTE_MS;
        self.update_windows(*version_id, minute, operation, totals);
        let stored = connection
            .prepare_cached("SELECT * FROM spending WHERE minute = ? AND version_id = ?")?
            .query_row(params![minute as i64, version_id], Totals::from_row)
            .optional()?;
        let sum =
            operation(stored.map(Totals::parse_columns).transpose()?.unwrap_or_default(), totals);
        let [amount, unapproved_amount, fee] =
            [sum.amount, sum.unapproved_amount, sum.fee].map(|value| value.to_string());
        (connection.prepare_cached("REPLACE INTO spending VALUES (?, ?, ?, ?, ?, ?)")?).execute(
            params![minute as i64, version_id, amount, unapproved_amount, fee, uptime_ms],
        )?;
        Ok(())
    }
}
