//! Reads `rules.toml`. Every error names its rule and field.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use alloy_primitives::U256;
use anyhow::{Context, Error, Result, bail, ensure};
use bitcoin::Network;
use keymend_api::quote_value;
use keymend_crypto::identity::PublicKey;
use keymend_types::encoding::parse_hex_array;
use keymend_types::{KeyId, Namespace, redact_secrets};
use keymend_wallet::ethereum::parse_address;
use serde::Deserialize;
use toml::Value;

use super::{ApprovalRule, KeyIds, PaymentRule, Permission, Recipients, Rule, Rules, Scope};
use crate::amount::parse_amount;
use crate::asset::{Action, Asset, Chain};

/// A wallet finds lost change at these indexes in seconds.
const DEFAULT_MAX_CHANGE_INDEX: u32 = 100_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RulesBody {
    clients: Vec<String>,
    #[serde(default)]
    approvers: BTreeMap<String, String>,
    bitcoin_network: Option<String>,
    max_change_index: Option<u32>,
    #[serde(default)]
    rule: Vec<RuleBody>,
}

/// Validation takes each field that the action uses, so that the remaining ones can be refused.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RuleBody {
    name: String,
    keys: Option<Vec<KeyId>>,
    namespace: Option<Namespace>,
    #[serde(default)]
    action: Action,
    chain: Option<String>,
    asset: Option<String>,
    decimals: Option<u8>,
    recipients: Option<Vec<String>>,
    recipients_file: Option<PathBuf>,
    any_recipient: Option<bool>,
    max_amount: Option<Value>,
    max_amount_per_day: Option<Value>,
    max_fee: Option<Value>,
    max_fee_per_day: Option<Value>,
    message_prefix: Option<String>,
    contract: Option<String>,
    primary_types: Option<Vec<String>>,
    approval: Option<ApprovalBody>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalBody {
    threshold: usize,
    above: Option<Value>,
    above_per_day: Option<Value>,
}

impl Rules {
    /// Reads the rules, and the files that they name relative to their own directory.
    pub fn load_file(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        Self::parse_text(&text, path.parent().unwrap_or(path)).with_context(|| format!("{path:?}"))
    }

    pub(crate) fn parse_text(text: &str, directory: &Path) -> Result<Self> {
        // The parser quotes the line, which belongs to a key if the wrong file was named.
        let body: RulesBody = toml::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| Error::msg(redact_secrets(&error.to_string())))?;
        let parse_key = |text: &String| parse_hex_array(text).map(PublicKey);
        let clients: BTreeSet<_> =
            body.clients.iter().map(parse_key).collect::<Result<_, _>>().context("clients")?;
        let mut approvers = BTreeMap::new();
        for (name, text) in body.approvers {
            let field = format!("approvers.{}", quote_value(&name));
            let key = parse_key(&text).with_context(|| field.clone())?;
            ensure!(!clients.contains(&key), "{field}: the key is also in clients");
            ensure!(approvers.insert(key, name).is_none(), "{field}: another approver has the key");
        }
        let network = body.bitcoin_network.map(|text| text.trim().to_ascii_lowercase().parse());
        let network = network.transpose().context("bitcoin_network")?.unwrap_or(Network::Bitcoin);
        let mut rules = Vec::<Rule>::new();
        for rule in body.rule {
            let label = format!("rule {}", quote_value(&rule.name));
            ensure!(rules.iter().all(|other| other.name != rule.name), "{label}: name is repeated");
            rules.push(rule.validate(directory, network, approvers.len()).context(label)?);
        }
        let max_change_index = body.max_change_index.unwrap_or(DEFAULT_MAX_CHANGE_INDEX);
        Ok(Self { clients, approvers, bitcoin_network: network, max_change_index, rules })
    }
}

impl RuleBody {
    fn validate(
        mut self,
        directory: &Path,
        network: Network,
        approver_count: usize,
    ) -> Result<Rule> {
        let scope = match (self.keys.take(), self.namespace) {
            (Some(key_ids), None) => Scope::Keys(KeyIds::new(key_ids.into_iter().collect())),
            (None, Some(namespace)) => Scope::Namespace(namespace),
            _ => bail!("expected either keys or namespace"),
        };
        let permission = match self.action {
            Action::Transfer | Action::Approve => {
                Permission::Payment(Box::new(self.take_payment_rule(directory, network)?))
            }
            Action::SignMessage => {
                let prefix = self.message_prefix.take().filter(|prefix| !prefix.is_empty());
                Permission::Message {
                    prefix: prefix.context("message_prefix is missing or empty")?,
                }
            }
            Action::SignTypedData => {
                let chain = self.take_chain()?;
                ensure!(matches!(chain, Chain::Ethereum { .. }), "chain {chain} has no typed data");
                let contract = parse_address(&self.contract.take().context("contract is missing")?);
                Permission::TypedData {
                    chain,
                    contract: contract.map_err(Error::msg).context("contract")?,
                    primary_types: self.primary_types.take().context("primary_types is missing")?,
                }
            }
        };
        if let Some(field) = self.find_remaining_field() {
            bail!("{field} does not apply to action \"{}\"", self.action);
        }
        let approval = self.approval.map(|body| body.validate(&permission, approver_count));
        Ok(Rule { name: self.name, scope, permission, approval: approval.transpose()? })
    }

    fn take_chain(&mut self) -> Result<Chain> {
        self.chain.take().context("chain is missing")?.parse().context("chain")
    }

    fn take_payment_rule(&mut self, directory: &Path, network: Network) -> Result<PaymentRule> {
        let (action, chain) = (self.action, self.take_chain()?);
        let asset = self.asset.take().context("asset is missing")?;
        let (asset, decimals) =
            Asset::parse(&asset, chain, self.decimals.take()).context("asset")?;
        ensure!(
            (action, asset) != (Action::Approve, Asset::Native),
            "action \"approve\" needs a token as asset"
        );
        let mut recipients = Recipients::new(chain, network, action, asset);
        let (addresses, file) = (self.recipients.take(), self.recipients_file.take());
        match (self.any_recipient.take() == Some(true), addresses.is_some() || file.is_some()) {
            (true, false) => recipients.allow_any(),
            (false, true) => {}
            _ => bail!("expected either recipients or recipients_file, or any_recipient = true"),
        }
        for (index, address) in addresses.iter().flatten().enumerate() {
            recipients.add_address(address).with_context(|| format!("recipients[{index}]"))?;
        }
        if let Some(file) = file {
            recipients.add_file(&directory.join(file)).context("recipients_file")?;
        }
        let take_limit = |field: &str, value: &mut Option<Value>, decimals| {
            convert_amount(field, value.take(), decimals)?
                .with_context(|| format!("{field} is missing"))
        };
        let fee_decimals = chain.get_decimals();
        Ok(PaymentRule {
            chain,
            action,
            asset,
            decimals,
            recipients,
            max_amount: convert_amount("max_amount", self.max_amount.take(), decimals)?
                .unwrap_or(U256::MAX),
            max_amount_per_day: take_limit(
                "max_amount_per_day",
                &mut self.max_amount_per_day,
                decimals,
            )?,
            max_fee: take_limit("max_fee", &mut self.max_fee, fee_decimals)?,
            max_fee_per_day: take_limit(
                "max_fee_per_day",
                &mut self.max_fee_per_day,
                fee_decimals,
            )?,
        })
    }

    fn find_remaining_field(&self) -> Option<&'static str> {
        let fields = [
            ("chain", self.chain.is_some()),
            ("asset", self.asset.is_some()),
            ("decimals", self.decimals.is_some()),
            ("recipients", self.recipients.is_some()),
            ("recipients_file", self.recipients_file.is_some()),
            ("any_recipient", self.any_recipient.is_some()),
            ("max_amount", self.max_amount.is_some()),
            ("max_amount_per_day", self.max_amount_per_day.is_some()),
            ("max_fee", self.max_fee.is_some()),
            ("max_fee_per_day", self.max_fee_per_day.is_some()),
            ("message_prefix", self.message_prefix.is_some()),
            ("contract", self.contract.is_some()),
            ("primary_types", self.primary_types.is_some()),
        ];
        fields.into_iter().find_map(|(field, is_present)| is_present.then_some(field))
    }
}

impl ApprovalBody {
    fn validate(self, permission: &Permission, approver_count: usize) -> Result<ApprovalRule> {
        let Self { threshold, above, above_per_day } = self;
        ensure!(
            (1..=approver_count).contains(&threshold),
            "approval.threshold is {threshold}; expected at least 1 and at most the {approver_count} approvers"
        );
        let convert = |field: &str, value: Option<Value>| match (permission, value) {
            (_, None) => Ok(None),
            (Permission::Payment(rule), value) => convert_amount(field, value, rule.decimals),
            _ => bail!("{field} does not apply to an action without an amount"),
        };
        Ok(ApprovalRule {
            threshold,
            above: convert("approval.above", above)?,
            above_per_day: convert("approval.above_per_day", above_per_day)?,
        })
    }
}

fn convert_amount(field: &str, value: Option<Value>, decimals: u8) -> Result<Option<U256>> {
    let text = match value {
        None => return Ok(None),
        Some(Value::String(text)) => text,
        Some(Value::Integer(value)) => value.to_string(),
        Some(_) => bail!("{field}: expected an integer, or an amount in quotes, such as \"2.5\""),
    };
    parse_amount(&text, decimals).map(Some).context(field.to_owned())
}
