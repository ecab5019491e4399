//! Applies the rules that need no ledger: keys, assets, recipients, and the limits per transaction.

use std::collections::{BTreeMap, HashSet};

use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use keymend_api::quote_value;
use keymend_crypto::identity::PublicKey;
use keymend_types::encoding::{encode_value, hash_value};
use keymend_wallet::ethereum::derive_address;
use keymend_wallet::{Account, AccountKey, DecodedTransaction, SigningPlan};

use crate::amount::format_amount;
use crate::approval::{Summary, SummaryLine};
use crate::asset::{Action, Asset, Chain};
use crate::effects::{Effects, Movement, Payment, list_effects};
use crate::rules::{PaymentRule, Permission, Rule, Rules, Scope, format_recipient};

/// A transaction that the rules allow, if the daily limits and the approvers do.
#[derive(Debug)]
pub(crate) struct Assessment {
    /// The key of the transaction's votes and rejections. See [`compute_identity`].
    pub(crate) identity: [u8; 32],
    /// The key of its amounts: `identity`, or an Ethereum nonce or a Bitcoin input, which a chain spends only once.
    pub(crate) spending_key: [u8; 32],
    /// By rule index: the amount. Each of these rules is also charged the whole fee.
    pub(crate) amounts: BTreeMap<usize, U256>,
    pub(crate) fee: U256,
    pub(crate) summary: Summary,
}

/// The reason for a denial.
type Result<T> = std::result::Result<T, String>;

/// The keys of one request.
struct Assessor<'a> {
    rules: &'a Rules,
    /// Includes the keys that only receive change.
    keys: &'a [AccountKey],
    /// The distinct keys that sign.
    signers: Vec<&'a AccountKey>,
}

impl Rules {
    /// Returns what `plan` consumes of each rule, or why it is denied. `keys` must be verified.
    pub(crate) fn assess_plan(
        &self,
        client: PublicKey,
        keys: &[AccountKey],
        plan: &SigningPlan,
    ) -> Result<Assessment> {
        let mut key_ids: HashSet<_> = plan.arguments.iter().map(|item| item.key_id).collect();
        let signers = keys.iter().filter(|key| key_ids.remove(&key.account.key_id)).collect();
        let assessor = Assessor { rules: self, keys, signers };
        assessor.check_mistyped_ids()?;
        let identity = compute_identity(keys, plan)?;
        let spending_key = match &plan.transaction {
            DecodedTransaction::Ethereum { from, transaction } => hash_value(
                "keymend/1/ethereum-nonce",
                &(from.0.0, transaction.chain_id(), transaction.nonce()),
            ),
            // Each signature covers all inputs, so of two transactions that share one, at most one is valid.
            DecodedTransaction::Psbt(transaction) => {
                let inputs = transaction.psbt.unsigned_tx.input.iter();
                inputs.map(|input| input.previous_output).min().map_or(identity, |outpoint| {
                    hash_value("keymend/1/bitcoin-input", &bitcoin::consensus::serialize(&outpoint))
                })
            }
            _ => identity,
        };
        let mut assessment = Assessment {
            identity,
            spending_key,
            amounts: BTreeMap::new(),
            fee: U256::ZERO,
            summary: Summary {
                digest: hash_value("keymend/1/cosigned-transaction", &plan.arguments),
                client,
                key_ids: assessor.signers.iter().map(|key| key.account.key_id).collect(),
                chain: None,
                lines: Vec::new(),
                fee: None,
                description: String::new(),
            },
        };
        match list_effects(&plan.transaction)? {
            Effects::Payment(payment) => assessor.assess_payment(payment, &mut assessment)?,
            Effects::Message(text) => {
                let is_allowed = |rule: &Rule| matches!(&rule.permission, Permission::Message { prefix } if text.starts_with(prefix));
                let index = assessor
                    .select_rule(is_allowed, || format!("the message {}", quote_value(&text)))?;
                assessment.add_signature(self, index, Action::SignMessage, None, text);
            }
            Effects::TypedData { chain, contract, primary_type, description } => {
                let is_allowed = |rule: &Rule| match &rule.permission {
                    Permission::TypedData {
                        chain: rule_chain,
                        contract: rule_contract,
                        primary_types,
                    } => {
                        (*rule_chain, *rule_contract) == (chain, contract)
                            && primary_types.contains(&primary_type)
                    }
                    _ => false,
                };
                let describe = || {
                    format!(
                        "the type {} for contract {contract} on {chain}",
                        quote_value(&primary_type)
                    )
                };
                let index = assessor.select_rule(is_allowed, describe)?;
                let (contract, text) =
                    (Some(contract.to_string()), format!("{primary_type} {description}"));
                assessment.add_signature(self, index, Action::SignTypedData, contract, text);
                assessment.summary.chain = Some(chain.to_string());
            }
        }
        Ok(assessment)
    }
}

/// Hashes what the chain executes, whichever client asks and whichever of its signers sign.
///
/// An Ethereum digest omits the sender, and equal transactions of two senders are two payments.
fn compute_identity(keys: &[AccountKey], plan: &SigningPlan) -> Result<[u8; 32]> {
    let payload = &plan.arguments[0].payload;
    let (chain, content) = match &plan.transaction {
        DecodedTransaction::Psbt(transaction) => {
            ("bitcoin", bitcoin::consensus::serialize(&transaction.psbt.unsigned_tx))
        }
        DecodedTransaction::Solana(_) => ("solana", encode_value(payload)),
        DecodedTransaction::Ethereum { from, .. } => {
            ("ethereum", encode_value(&(from.0.0, payload)))
        }
        DecodedTransaction::TypedData(_) | DecodedTransaction::PersonalMessage(_) => {
            let signer = derive_address(&keys[0]).map_err(|error| error.to_string())?;
            ("ethereum", encode_value(&(signer.0.0, payload)))
        }
    };
    Ok(hash_value("keymend/1/transaction-identity", &(chain, content)))
}

impl Assessment {
    /// Records an action without an amount.
    fn add_signature(
        &mut self,
        rules: &Rules,
        index: usize,
        action: Action,
        recipient: Option<String>,
        description: String,
    ) {
        let (rule, action) = (rules.rules[index].name.clone(), action.to_string());
        self.amounts.insert(index, U256::ZERO);
        self.summary.lines.push(SummaryLine { rule, action, amount: None, asset: None, recipient });
        self.summary.description = description;
    }
}

impl<'a> Assessor<'a> {
    /// Fails if a rule was meant to list a signer, which would otherwise get a later rule.
    fn check_mistyped_ids(&self) -> Result<()> {
        for rule in &self.rules.rules {
            let Scope::Keys(key_ids) = &rule.scope else { continue };
            for key_id in self.signers.iter().map(|key| &key.account.key_id) {
                if let Some(listed_id) = key_ids.find_mistyped_id(key_id) {
                    return Err(format!(
                        "rule {:?} lists {listed_id} in keys, which is a mistyped key_id {key_id}",
                        rule.name
                    ));
                }
            }
        }
        Ok(())
    }

    fn assess_payment(&self, payment: Payment, assessment: &mut Assessment) -> Result<()> {
        let Payment { chain, movements, fee, description } = payment;
        let format_fee = |fee| format_amount(fee, chain.get_decimals());
        let change_keys = self.list_change_keys(chain);
        for movement in movements.iter().filter(|movement| !self.is_change(&change_keys, movement))
        {
            let Movement { action, asset, recipient, amount, .. } = movement;
            let describe = || {
                let recipient = format_recipient(chain, self.rules.bitcoin_network, recipient);
                match asset {
                    Asset::Spl { decimals, .. } => {
                        format!("{action} of {asset} with {decimals} decimals to {recipient}")
                    }
                    _ => format!("{action} of {asset} on {chain} to {recipient}"),
                }
            };
            let is_allowed = |rule: &PaymentRule| {
                (rule.chain, rule.action, rule.asset) == (chain, *action, *asset)
                    && rule.recipients.contains_recipient(recipient)
            };
            let index =
                self.select_rule(|rule| rule.as_payment().is_some_and(is_allowed), describe)?;
            let (name, rule) = self.get_payment_rule(index);
            let total = assessment.amounts.entry(index).or_default();
            *total = total.checked_add(*amount).ok_or("the amounts exceed 2^256")?;
            assessment.summary.lines.push(SummaryLine {
                rule: name.into(),
                action: action.to_string(),
                amount: Some(format_amount(*amount, rule.decimals)),
                asset: Some(asset.to_string()),
                recipient: Some(rule.recipients.describe_recipient(recipient)),
            });
        }
        if assessment.amounts.is_empty() {
            let pays_fee = |rule: &PaymentRule| (rule.chain, rule.asset) == (chain, Asset::Native);
            let describe =
                || format!("a fee without a transfer on {chain}, which needs asset \"native\",");
            let index =
                self.select_rule(|rule| rule.as_payment().is_some_and(pays_fee), describe)?;
            assessment.amounts.insert(index, U256::ZERO);
        }
        for (index, amount) in &assessment.amounts {
            let (name, rule) = self.get_payment_rule(*index);
            if *amount > rule.max_amount {
                let [amount, limit] =
                    [*amount, rule.max_amount].map(|value| format_amount(value, rule.decimals));
                return Err(format!(
                    "rule {name:?}: the amount {amount} exceeds max_amount {limit}"
                ));
            }
            if fee > rule.max_fee {
                let [fee, limit] = [fee, rule.max_fee].map(format_fee);
                return Err(format!(
                    "rule {name:?}: the fee of up to {fee} exceeds max_fee {limit}"
                ));
            }
        }
        assessment.fee = fee;
        assessment.summary.chain = Some(chain.to_string());
        assessment.summary.fee = Some(format_fee(fee));
        assessment.summary.description = description;
        Ok(())
    }

    /// Returns the index of the first rule that allows an effect for some signer.
    ///
    /// It must cover all signers. If it were skipped, adding a key would evade a stricter rule.
    fn select_rule(
        &self,
        is_allowed: impl Fn(&Rule) -> bool,
        describe_effect: impl FnOnce() -> String,
    ) -> Result<usize> {
        let covers_signer =
            |rule: &Rule| self.signers.iter().any(|key| rule.scope.contains_key(key));
        let rules = &self.rules.rules;
        let Some(index) = rules.iter().position(|rule| is_allowed(rule) && covers_signer(rule))
        else {
            let key_id = self.signers[0].account.key_id;
            return Err(format!("no rule allows {} for key_id {key_id}", describe_effect()));
        };
        match self.signers.iter().find(|key| !rules[index].scope.contains_key(key)) {
            None => Ok(index),
            Some(key) => Err(format!(
                "rule {:?} covers only some signing keys, and not key_id {}",
                rules[index].name, key.account.key_id
            )),
        }
    }

    fn get_payment_rule(&self, index: usize) -> (&'a str, &'a PaymentRule) {
        let rule = &self.rules.rules[index];
        (&rule.name, rule.as_payment().expect("it was selected as one"))
    }

    /// Returns the keys to which funds can move without escaping a rule or the cluster's policy.
    ///
    /// Such a key has the same rules as every signer. It is also the only signer, or a rule lists its ID:
    /// a client can create keys in a namespace, and a policy for single keys does not protect those.
    fn list_change_keys(&self, chain: Chain) -> Vec<&'a AccountKey> {
        let list_rules = |key: &'a AccountKey| {
            self.rules.rules.iter().filter(move |rule| {
                rule.as_payment().is_some_and(|rule| rule.chain == chain)
                    && rule.scope.contains_key(key)
            })
        };
        let has_same_rules = |key: &'a AccountKey| {
            let get_name = |rule: &'a Rule| &rule.name;
            list_rules(key).map(get_name).eq(list_rules(self.signers[0]).map(get_name))
        };
        if chain != Chain::Bitcoin || !self.signers.iter().all(|key| has_same_rules(key)) {
            return Vec::new();
        }
        let is_protected = |key: &'a AccountKey| {
            matches!(self.signers[..], [signer] if signer.account.key_id == key.account.key_id)
                || list_rules(key).any(|rule| matches!(rule.scope, Scope::Keys(_)))
        };
        self.keys.iter().filter(|key| has_same_rules(key) && is_protected(key)).collect()
    }

    /// At any other path, only the client would know where the change is, and could ask for a ransom.
    fn is_change(&self, change_keys: &[&AccountKey], movement: &Movement) -> bool {
        let Some(Account { key_id, derivation_path }) = &movement.owner else { return false };
        let is_findable = match derivation_path[..] {
            [] => true,
            [0 | 1, index] => index <= self.rules.max_change_index,
            _ => false,
        };
        is_findable && change_keys.iter().any(|key| key.account.key_id == *key_id)
    }
}
