//! A bounded list of violations.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::{Deserialize, Serialize};

const MAX_EXAMPLE_COUNT: usize = 10;

/// The violations of a run: a count and the first examples for each rule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(BTreeMap<Rule, Examples>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Examples {
    count: usize,
    messages: Vec<String>,
}

/// A class of violations, the most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// The run could not continue, or a fault could not be executed.
    RunFailed,
    NodeExited,
    UndeclaredOutage,
    Leak,
    ScanIncomplete,
    InvalidSignature,
    NonceReused,
    WrongKey,
    WrongShare,
    ShareChanged,
    ReportedShareMissing,
    KeyLost,
    LostKeyNotReported,
    StaleRefresh,
    UnexpectedAlarm,
    NotConverged,
    SessionOpen,
    RequestHung,
    RequestFailed,
    LatencyExceeded,
    BestEffortTooSlow,
    TooFewTimelySignatures,
    RecoveryTooSlow,
    TriggerMissed,
}

impl Violations {
    /// Records one violation of `rule`.
    pub fn add_violation(&mut self, rule: Rule, message: impl Display) {
        let examples = self.0.entry(rule).or_default();
        examples.count += 1;
        if examples.messages.len() < MAX_EXAMPLE_COUNT {
            examples.messages.push(message.to_string());
        }
    }

    /// Adds the violations in `other`.
    pub fn merge_violations(&mut self, other: Self) {
        for (rule, added) in other.0 {
            let examples = self.0.entry(rule).or_default();
            examples.count += added.count;
            examples.messages.extend(added.messages);
            examples.messages.truncate(MAX_EXAMPLE_COUNT);
        }
    }

    /// Returns whether every rule held.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the number of violations of each rule.
    pub fn count_by_rule(&self) -> BTreeMap<Rule, usize> {
        self.0.iter().map(|(rule, examples)| (*rule, examples.count)).collect()
    }

    /// Returns the examples of every rule.
    pub fn list_messages(&self) -> Vec<String> {
        let format_rule = |(rule, examples): (&Rule, &Examples)| {
            let messages = examples.messages.iter().enumerate();
            messages
                .map(|(index, text)| {
                    format!("{rule} ({} of {}): {text}", index + 1, examples.count)
                })
                .collect::<Vec<_>>()
        };
        self.0.iter().flat_map(format_rule).collect()
    }
}

impl Display for Rule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Prints each example on a new line.
impl Display for Violations {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.list_messages().iter().try_for_each(|message| write!(formatter, "\n{message}"))
    }
}
