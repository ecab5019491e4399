//! The validated rules.

mod file;
mod key_ids;
mod recipients;

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, U256};
use key_ids::KeyIds;
use keymend_crypto::identity::PublicKey;
use keymend_types::Namespace;
use keymend_wallet::AccountKey;
pub(crate) use recipients::{Recipients, format_recipient};

use crate::asset::{Action, Asset, Chain};

/// The content of a rules file.
#[derive(Debug)]
pub struct Rules {
    pub(crate) clients: BTreeSet<PublicKey>,
    /// The name of each approver. No key is also that of a client.
    pub(crate) approvers: BTreeMap<PublicKey, String>,
    pub(crate) bitcoin_network: bitcoin::Network,
    pub(crate) max_change_index: u32,
    /// In the order of the file. Their names are distinct.
    pub(crate) rules: Vec<Rule>,
}

impl Rules {
    /// Returns whether `public_key` is that of a client or an approver.
    pub(crate) fn names_key(&self, public_key: &PublicKey) -> bool {
        self.clients.contains(public_key) || self.approvers.contains_key(public_key)
    }
}

#[derive(Debug)]
pub(crate) struct Rule {
    pub(crate) name: String,
    pub(crate) scope: Scope,
    pub(crate) permission: Permission,
    pub(crate) approval: Option<ApprovalRule>,
}

/// The keys to which a rule applies, with all their children.
#[derive(Debug)]
pub(crate) enum Scope {
    Keys(KeyIds),
    Namespace(Namespace),
}

impl Scope {
    pub(crate) fn contains_key(&self, key: &AccountKey) -> bool {
        match self {
            Self::Keys(key_ids) => key_ids.ids.contains(&key.account.key_id),
            Self::Namespace(namespace) => key.descriptor.namespace == *namespace,
        }
    }
}

#[derive(Debug)]
pub(crate) enum Permission {
    Payment(Box<PaymentRule>),
    Message { prefix: String },
    TypedData { chain: Chain, contract: Address, primary_types: Vec<String> },
}

/// Allows transfers or approvals of one asset. Amounts and fees are in smallest units.
#[derive(Debug)]
pub(crate) struct PaymentRule {
    pub(crate) chain: Chain,
    pub(crate) action: Action,
    pub(crate) asset: Asset,
    pub(crate) decimals: u8,
    pub(crate) recipients: Recipients,
    pub(crate) max_amount: U256,
    pub(crate) max_amount_per_day: U256,
    pub(crate) max_fee: U256,
    pub(crate) max_fee_per_day: U256,
}

impl PaymentRule {
    /// Returns what the rule's amounts measure. The ledger stores this text.
    pub(crate) fn format_subject(&self) -> String {
        format!("{}/{}/{}", self.chain, self.asset, self.action)
    }
}

/// When people must approve. Without `above` and `above_per_day`, always.
#[derive(Debug)]
pub(crate) struct ApprovalRule {
    pub(crate) threshold: usize,
    pub(crate) above: Option<U256>,
    /// Applies to the sum of the amounts that nobody has approved.
    pub(crate) above_per_day: Option<U256>,
}

impl Rule {
    pub(crate) fn as_payment(&self) -> Option<&PaymentRule> {
        match &self.permission {
            Permission::Payment(rule) => Some(rule),
            _ => None,
        }
    }
}
