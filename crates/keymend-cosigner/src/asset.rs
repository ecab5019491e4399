//! The names of chains, assets and actions, which rules and effects share.

use std::fmt;
use std::str::FromStr;

use anyhow::{Error, Result, anyhow, bail};
use keymend_api::quote_value;
use keymend_wallet::ethereum::parse_address;
use serde::{Deserialize, Serialize};

/// A Bitcoin or Solana signature is valid on every network, so no rule can select one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Chain {
    Ethereum { chain_id: u64 },
    Bitcoin,
    Solana,
}

impl Chain {
    /// Returns the decimals of the native asset, in which fees are paid.
    pub(crate) fn get_decimals(self) -> u8 {
        match self {
            Self::Ethereum { .. } => 18,
            Self::Bitcoin => 8,
            Self::Solana => 9,
        }
    }
}

impl FromStr for Chain {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let name = text.trim().to_ascii_lowercase();
        Ok(match (name.as_str(), name.strip_prefix("eip155:").map(str::parse)) {
            ("bitcoin", _) => Self::Bitcoin,
            ("solana", _) => Self::Solana,
            (_, Some(Ok(chain_id))) => Self::Ethereum { chain_id },
            _ => {
                bail!("{} is not \"eip155:CHAIN_ID\", \"bitcoin\" or \"solana\"", quote_value(text))
            }
        })
    }
}

impl fmt::Display for Chain {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ethereum { chain_id } => write!(formatter, "eip155:{chain_id}"),
            Self::Bitcoin => formatter.write_str("bitcoin"),
            Self::Solana => formatter.write_str("solana"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asset {
    Native,
    Erc20(alloy_primitives::Address),
    /// An instruction states the mint's decimals, so a rule with wrong ones matches nothing.
    Spl {
        mint: solana_address::Address,
        decimals: u8,
    },
}

impl Asset {
    /// Returns the asset and its decimals. A token needs `decimals`.
    pub(crate) fn parse(text: &str, chain: Chain, decimals: Option<u8>) -> Result<(Self, u8)> {
        let (kind, address) = text.trim().split_once(':').unwrap_or((text.trim(), ""));
        let native_decimals = chain.get_decimals();
        Ok(match (kind.to_ascii_lowercase().as_str(), chain, decimals) {
            ("native", _, Some(decimals)) if decimals != native_decimals => {
                bail!("the native asset has {native_decimals} decimals, but decimals is {decimals}")
            }
            ("native", ..) if address.is_empty() => (Self::Native, native_decimals),
            ("erc20" | "spl", _, None) => bail!("a token needs the field decimals"),
            ("erc20", Chain::Ethereum { .. }, Some(decimals)) => {
                (Self::Erc20(parse_address(address).map_err(Error::msg)?), decimals)
            }
            ("spl", Chain::Solana, Some(decimals)) => {
                (Self::Spl { mint: parse_solana_address(address)?, decimals }, decimals)
            }
            _ => bail!(
                "{} is not an asset of {chain}; expected \"native\", \"erc20:CONTRACT\" or \"spl:MINT\"",
                quote_value(text)
            ),
        })
    }
}

impl fmt::Display for Asset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Native => formatter.write_str("native"),
            Self::Erc20(contract) => write!(formatter, "erc20:{contract}"),
            Self::Spl { mint, .. } => write!(formatter, "spl:{mint}"),
        }
    }
}

pub(crate) fn parse_solana_address(text: &str) -> Result<solana_address::Address> {
    text.trim().parse().map_err(|_| anyhow!("{} is not a Solana address", quote_value(text)))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Action {
    #[default]
    Transfer,
    /// Lets the recipient take the amount later: an allowance, a permit or a delegation.
    Approve,
    SignMessage,
    SignTypedData,
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
