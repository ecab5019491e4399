//! The operator's choice between the ECDSA protocols (S10).

use serde::{Deserialize, Serialize};

/// Which ECDSA protocols a node takes part in. Nodes with different modes sign together, with the
/// protocols of [`Self::Baseline`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EcdsaMode {
    /// Only the three-holder protocol, on the binary VOLE of DKLs23, which is closest to the published
    /// proof. It is off because it sends 360 KB per signature. Turn it on if policy excludes constructions
    /// that have only a model review. See journal/five-holders.md.
    #[serde(alias = "BASELINE")]
    Baseline,
    /// Also the five-holder protocol, at about 5 KB, and the base-16 VOLE, at 115 KB.
    #[default]
    #[serde(alias = "COMPACT")]
    Compact,
}
