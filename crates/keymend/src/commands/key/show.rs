//! `keymend key show`.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use bitcoin::Network;
use clap::Args;
use keymend_api::KeyBody;
use keymend_protocol::key::EffectiveStatus;
use serde::Serialize;

use super::reference::KeyReference;
use crate::addresses::{convert_xpub, derive_addresses, encode_pem, format_output_descriptor};
use crate::commands::payload::DerivationArguments;
use crate::context::Context;
use crate::output::{format_fields, format_list, format_variant};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The key ID, or NAMESPACE/NAME
    key: KeyReference,
    #[command(flatten)]
    derivation: DerivationArguments,
    /// The network of Bitcoin addresses and the xpub: bitcoin, testnet, testnet4, signet or regtest
    #[arg(long, default_value = "bitcoin", value_parser = |text: &str| text.to_ascii_lowercase().parse::<Network>())]
    network: Network,
    /// Print only the public key, as PEM
    #[arg(long)]
    pem: bool,
    /// Print the addresses and the xpub even if the key cannot sign; never use them for deposits
    #[arg(long)]
    ignore_status: bool,
}

#[derive(Serialize)]
struct KeyReport {
    #[serde(flatten)]
    key: KeyBody,
    addresses: BTreeMap<&'static str, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    output_descriptor: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    change_descriptor: Option<String>,
    pem: String,
}

impl Arguments {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (path, tweak) = self.derivation.parse_derivation()?;
        let client = context.create_client()?;
        let key = client.get_key(self.key.resolve_key_id(context).await?).await?;
        let descriptor = &key.record.descriptor;
        let mut body = KeyBody::new(&key, &path, &tweak)?;
        body.xpub = body.xpub.map(|xpub| convert_xpub(&xpub, self.network)).transpose()?;
        let mut addresses = derive_addresses(descriptor, &path, tweak, self.network)?;
        if key.status != EffectiveStatus::Enabled && !self.ignore_status {
            context.output.print_note(format_args!(
                "warning: key_id {} has the status {} and cannot sign; send no funds to it. \
                 --ignore-status prints its addresses",
                key.record.key_id,
                format_variant(key.status)
            ));
            body.xpub = None;
            addresses.clear();
        }
        let format_descriptor = |branch| match &body.xpub {
            Some(xpub) => format_output_descriptor(descriptor.scheme, xpub, tweak, branch),
            None => Ok(None),
        };
        let report = KeyReport {
            output_descriptor: format_descriptor(0)?,
            change_descriptor: format_descriptor(1)?,
            key: body,
            addresses: addresses.into_iter().collect(),
            pem: encode_pem(descriptor, &path, tweak)?,
        };
        if self.pem {
            context.output.print_result(&report, &report.pem)
        } else {
            context.output.print_report(&report)
        }
    }
}

impl fmt::Display for KeyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = &self.key;
        let mut fields = vec![
            ("key_id", key.key_id.to_string()),
            ("status", format_variant(key.status)),
            ("namespace", key.descriptor.namespace.to_string()),
            ("scheme", key.descriptor.scheme.to_string()),
            ("public_key", key.public_key.to_string()),
        ];
        if let Some(attributes) = &key.descriptor.attributes {
            fields.extend(attributes.name.as_ref().map(|name| ("name", name.to_string())));
            let origin = ("origin", "imported; its source can still sign".into());
            fields.extend(attributes.imported.then_some(origin));
        }
        fields.extend(key.xpub.clone().map(|xpub| ("xpub", xpub)));
        fields.extend(self.output_descriptor.clone().map(|text| ("output_descriptor", text)));
        fields.extend(self.change_descriptor.clone().map(|text| ("change_descriptor", text)));
        fields.extend(self.addresses.clone());
        fields
            .extend([("version", key.version.to_string()), ("holders", format_list(key.holders))]);
        formatter.write_str(&format_fields(fields))
    }
}
