//! Query strings of the `GET` routes.

use keymend_crypto::derivation::Tweak;
use keymend_types::api::{InspectFilter, Item, MAX_PAGE_SIZE, Operation, RequestError};
use keymend_types::key::KeyName;
use keymend_types::{KeyId, Namespace, NodeId, RequestId};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::text::reject;
use crate::{Hex, TweakName, parse_derivation_path, parse_tweak, quote_value};

/// The query of `GET /v1/keys/{key_id}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct GetKeyQuery {
    /// Any 16 bytes.
    pub request_id: RequestId,
    /// Selects the child key that `public_key` and `xpub` show, such as `m/0/1`.
    pub derivation_path: Option<String>,
    /// Applied to `public_key` after the derivation; only for `bip340`.
    pub tweak: Option<TweakName>,
    /// The root of the Taproot script tree.
    pub merkle_root: Option<Hex>,
}

impl GetKeyQuery {
    /// Returns the derivation path and the tweak. They are public computations and are not signed.
    pub fn parse_derivation(&self) -> Result<(Vec<u32>, Tweak), RequestError> {
        let path = parse_derivation_path(self.derivation_path.as_deref().unwrap_or_default())?;
        Ok((path, parse_tweak(self.tweak, self.merkle_root.as_ref())?))
    }
}

/// The query of `GET /v1/names`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct NamedKeyQuery {
    /// Any 16 bytes.
    pub request_id: RequestId,
    /// The key's namespace.
    pub namespace: Namespace,
    /// The key's name.
    pub name: KeyName,
}

/// The query of `GET /v1/keys`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ListKeysQuery {
    /// Any 16 bytes.
    pub request_id: RequestId,
    /// Without it, all namespaces are listed.
    pub namespace: Option<Namespace>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<Hex>,
    /// The most keys to return, from 1 to 10,000.
    pub limit: u32,
}

impl ListKeysQuery {
    /// Returns the signed item.
    pub fn into_item(self) -> Result<Item, RequestError> {
        let operation = Operation::ListKeys {
            namespace: self.namespace,
            cursor: self.cursor.unwrap_or_default().0,
            limit: validate_limit(self.limit)?,
        };
        Ok(Item { request_id: self.request_id, operation })
    }
}

/// The query of `GET /v1/status/keys`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct InspectKeysQuery {
    /// Any 16 bytes.
    pub request_id: RequestId,
    /// `all` (the default), `unrecovered`, `repaired`, `report`, `key:KEY_ID` or `at_risk_without:1,2`.
    pub filter: Option<String>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<Hex>,
    /// The most keys to return, from 1 to 10,000.
    pub limit: u32,
    /// 16 bytes. Requests a hash of each share with this salt.
    pub salt: Option<Hex>,
}

impl InspectKeysQuery {
    /// Returns the signed item.
    pub fn into_item(self) -> Result<Item, RequestError> {
        let operation = Operation::InspectKeys {
            filter: parse_filter(self.filter.as_deref().unwrap_or("all"))?,
            cursor: self.cursor.unwrap_or_default().0,
            limit: validate_limit(self.limit)?,
            salt: self.salt.map(|salt| salt.to_array("salt")).transpose()?,
        };
        Ok(Item { request_id: self.request_id, operation })
    }
}

/// Returns the path and the query of `item`, or `None` if its route is not a `GET`.
pub fn format_target(item: &Item) -> Option<String> {
    let request_id = item.request_id;
    let (path, query) = match item.operation.clone() {
        Operation::GetKey(key_id) => {
            return Some(format!("/v1/keys/{key_id}?request_id={request_id}"));
        }
        Operation::ListKeys { namespace, cursor, limit } => {
            let query = ListKeysQuery { request_id, namespace, cursor: Some(Hex(cursor)), limit };
            ("/v1/keys", serde_urlencoded::to_string(query))
        }
        Operation::InspectKeys { filter, cursor, limit, salt } => {
            let query = InspectKeysQuery {
                request_id,
                filter: Some(format_filter(&filter)),
                cursor: Some(Hex(cursor)),
                limit,
                salt: salt.map(|salt| Hex::from_slice(&salt)),
            };
            ("/v1/status/keys", serde_urlencoded::to_string(query))
        }
        Operation::GetNamedKey { namespace, name } => (
            "/v1/names",
            serde_urlencoded::to_string(NamedKeyQuery { request_id, namespace, name }),
        ),
        Operation::CreateKey { .. }
        | Operation::CreateNamedKey { .. }
        | Operation::RefreshKey(_)
        | Operation::Sign(_)
        | Operation::ImportKey(_)
        | Operation::Transfer { .. } => return None,
    };
    Some(format!("{path}?{}", query.expect("a query has only scalar fields")))
}

fn validate_limit(limit: u32) -> Result<u32, RequestError> {
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(reject(format!("limit {limit} is outside 1 to {MAX_PAGE_SIZE}")));
    }
    Ok(limit)
}

fn parse_filter(text: &str) -> Result<InspectFilter, RequestError> {
    let parse_node_ids = |list: &str| -> Option<Vec<NodeId>> {
        list.split_terminator(',').map(|part| part.trim().parse().ok().map(NodeId)).collect()
    };
    let lowercase = text.to_ascii_lowercase();
    let filter = match lowercase.split_once(':') {
        None if lowercase == "all" => Some(InspectFilter::All),
        None if lowercase == "unrecovered" => Some(InspectFilter::Unrecovered),
        None if lowercase == "repaired" => Some(InspectFilter::Repaired),
        None if lowercase == "report" => Some(InspectFilter::Report),
        Some(("key", key_id)) => key_id.parse::<KeyId>().ok().map(InspectFilter::Key),
        Some(("at_risk_without", list)) => parse_node_ids(list).map(InspectFilter::AtRiskWithout),
        Some(("few_shares_without", list)) => {
            parse_node_ids(list).map(InspectFilter::FewSharesWithout)
        }
        _ => None,
    };
    filter.ok_or_else(|| {
        reject(format!(
            "filter {}: expected all, unrecovered, repaired, report, key:KEY_ID, at_risk_without:1,2 or few_shares_without:1,2",
            quote_value(text)
        ))
    })
}

fn format_filter(filter: &InspectFilter) -> String {
    let join_node_ids =
        |node_ids: &[NodeId]| node_ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(",");
    match filter {
        InspectFilter::All => "all".into(),
        InspectFilter::Unrecovered => "unrecovered".into(),
        InspectFilter::Repaired => "repaired".into(),
        InspectFilter::Report => "report".into(),
        InspectFilter::Key(key_id) => format!("key:{key_id}"),
        InspectFilter::AtRiskWithout(node_ids) => {
            format!("at_risk_without:{}", join_node_ids(node_ids))
        }
        InspectFilter::FewSharesWithout(node_ids) => {
            format!("few_shares_without:{}", join_node_ids(node_ids))
        }
    }
}
