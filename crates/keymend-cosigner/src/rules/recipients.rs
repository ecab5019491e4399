//! The recipients that a rule allows.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Error, Result, anyhow};
use bitcoin::{Network, Script};
use keymend_api::quote_value;
use keymend_wallet::ethereum::parse_address;

use crate::asset::{Action, Asset, Chain, parse_solana_address};
use crate::effects::derive_token_account;

#[derive(Debug)]
pub(crate) struct Recipients {
    /// The value is the listed owner, if the key is its token account.
    listed: HashMap<Vec<u8>, Option<solana_address::Address>>,
    allows_any: bool,
    chain: Chain,
    network: Network,
    /// Present if a movement names a token account instead of its owner.
    mint: Option<solana_address::Address>,
}

impl Recipients {
    pub(super) fn new(chain: Chain, network: Network, action: Action, asset: Asset) -> Self {
        let mint = match (action, asset) {
            (Action::Transfer, Asset::Spl { mint, .. }) => Some(mint),
            _ => None,
        };
        Self { listed: HashMap::new(), allows_any: false, chain, network, mint }
    }

    pub(super) fn allow_any(&mut self) {
        self.allows_any = true;
    }

    pub(super) fn add_address(&mut self, text: &str) -> Result<()> {
        let recipient = match self.chain {
            Chain::Ethereum { .. } => parse_address(text).map_err(Error::msg)?.to_vec(),
            Chain::Bitcoin => {
                let address = text.trim().parse::<bitcoin::Address<_>>().ok();
                let address =
                    address.and_then(|address| address.require_network(self.network).ok());
                let address = address.ok_or_else(|| {
                    anyhow!(
                        "{} is not an address of bitcoin_network \"{}\"",
                        quote_value(text),
                        self.network
                    )
                })?;
                address.script_pubkey().into()
            }
            Chain::Solana => {
                let address = parse_solana_address(text)?;
                if let Some(mint) = &self.mint {
                    let account = derive_token_account(&address, mint);
                    self.listed.insert(account.to_bytes().into(), Some(address));
                }
                address.to_bytes().into()
            }
        };
        self.listed.entry(recipient).or_default();
        Ok(())
    }

    /// Reads one address per line. It skips blank lines, comments after `#`, and a header.
    pub(super) fn add_file(&mut self, path: &Path) -> Result<()> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        for (index, line) in text.split(['\n', '\r']).enumerate() {
            let address = line.split('#').next().unwrap_or_default().trim().trim_matches('"');
            let is_header = ["address", "recipient"].contains(&&*address.to_ascii_lowercase());
            if !address.is_empty() && !is_header {
                self.add_address(address)
                    .with_context(|| format!("{path:?}, line {}", index + 1))?;
            }
        }
        Ok(())
    }

    pub(crate) fn contains_recipient(&self, recipient: &[u8]) -> bool {
        self.allows_any || self.listed.contains_key(recipient)
    }

    /// Returns `None` if any recipient is allowed.
    pub(crate) fn list_recipients(&self) -> Option<impl Iterator<Item = &Vec<u8>>> {
        (!self.allows_any).then(|| self.listed.keys())
    }

    pub(crate) fn describe_recipient(&self, recipient: &[u8]) -> String {
        let address = format_recipient(self.chain, self.network, recipient);
        match (self.listed.get(recipient), &self.mint) {
            (Some(Some(owner)), _) => format!("{owner} (token account {address})"),
            (_, Some(_)) => format!("token account {address}"),
            _ => address,
        }
    }
}

/// Formats the recipient of a movement on `chain`.
pub(crate) fn format_recipient(chain: Chain, network: Network, recipient: &[u8]) -> String {
    /// Every standard script is shorter, unless it carries data.
    const MAX_SHOWN_BYTES: usize = 83;
    let address = match chain {
        Chain::Ethereum { .. } => {
            alloy_primitives::Address::try_from(recipient).ok().map(|address| address.to_string())
        }
        Chain::Bitcoin => bitcoin::Address::from_script(Script::from_bytes(recipient), network)
            .ok()
            .map(|address| address.to_string()),
        Chain::Solana => {
            solana_address::Address::try_from(recipient).ok().map(|address| address.to_string())
        }
    };
    address.unwrap_or_else(|| {
        let start = const_hex::encode(&recipient[..recipient.len().min(MAX_SHOWN_BYTES)]);
        format!("script of {} bytes, starting {start}", recipient.len())
    })
}
