//! Writes the first inputs of every target to `corpus/`, with the product's own encoders.

use std::error::Error;
use std::fs;
use std::path::Path;

use keymend_api::{
    BatchBody, CreateKeyBody, InspectionPageBody, ItemBody, KeyBody, KeyPageBody, RefreshKeyBody,
    ResponseBody, SignBody, SignatureBody, format_authorization, format_target,
};
use keymend_fuzz::{AUDIT_FILE_NAME, CORRUPT_NODE, append_audit_event, initialize_directory};
use keymend_protocol::api::{Operation, Request, Response};
use keymend_protocol::cluster::KeyStatus;
use keymend_sim::SampleCluster;
use keymend_store::{SHARE_FILE_NAME, ShareStore, WriteOperation};
use serde::Serialize;
use serde_json::json;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let mut sample = SampleCluster::start();
    let operation_count = sample.list_operations().len() as u8;
    let build_edit = |index: u8| vec![index, index / operation_count, 0, 20, 0, 1];
    write_seeds("live_frame", (0..6 * operation_count).map(build_edit))?;
    write_seeds("audit_log", [encode_audit_log()?])?;
    write_seeds("gateway_request", encode_gateway_requests(&sample))?;
    write_seeds("http_response", encode_responses(&mut sample)?)?;
    write_seeds("http_request", encode_requests(&mut sample))?;
    let get_entry = |key_id| sample.cluster.get_stored_entry(CORRUPT_NODE, key_id);
    let entries = sample.keys.iter().filter_map(|key| get_entry(key.record.key_id));
    write_seeds("key_entry", entries.map(|entry| entry.encode().to_vec()))?;
    write_seeds("share_file", [encode_share_file()?])?;
    write_seeds("signed_change", encode_changes(&mut sample)?)?;
    write_seeds("peer_frame", SampleCluster::start().record_samples().into_values().flatten())
}

fn write_seeds(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) -> Result<()> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&directory)?;
    for (index, seed) in seeds.into_iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed)?;
    }
    Ok(())
}

fn encode_requests(sample: &mut SampleCluster) -> Vec<Vec<u8>> {
    let mut seeds = vec![sample.keys[0].record.key_id.to_string().into_bytes()];
    for operation in sample.list_operations() {
        let request = sample.cluster.create_request(operation);
        seeds.push(format_authorization(&request.authorization).into());
        let target = format_target(&request.item).unwrap_or_default();
        seeds.extend(target.split_once('?').map(|(_, query)| query.into()));
        seeds.extend(encode_bodies::<SignBody>(&request));
        seeds.extend(encode_bodies::<CreateKeyBody>(&request));
        seeds.extend(encode_bodies::<RefreshKeyBody>(&request));
    }
    seeds
}

fn encode_bodies<T: ItemBody + Serialize>(request: &Request) -> Vec<Vec<u8>> {
    let Some(body) = T::from_request(request) else { return Vec::new() };
    let bodies = [serde_json::to_vec(&body), serde_json::to_vec(&BatchBody { items: vec![body] })];
    bodies.into_iter().flatten().collect()
}

fn encode_responses(sample: &mut SampleCluster) -> Result<Vec<Vec<u8>>> {
    let mut seeds = Vec::new();
    for operation in sample.list_operations() {
        // The target knows only the first version of each sample key.
        if matches!(operation, Operation::CreateKey { .. } | Operation::RefreshKey(_)) {
            continue;
        }
        let request = sample.cluster.create_request(operation.clone());
        let response = sample.cluster.execute_request(CORRUPT_NODE, request)?;
        seeds.extend(encode_response::<KeyBody>(&operation, &response));
        seeds.extend(encode_response::<KeyPageBody>(&operation, &response));
        seeds.extend(encode_response::<SignatureBody>(&operation, &response));
        seeds.extend(encode_response::<InspectionPageBody>(&operation, &response));
    }
    Ok(seeds)
}

fn encode_response<T: ResponseBody + Serialize>(
    operation: &Operation,
    response: &Response,
) -> Option<Vec<u8>> {
    serde_json::to_vec(&T::from_response(operation, response.clone()).ok()?).ok()
}

fn encode_gateway_requests(sample: &SampleCluster) -> Vec<Vec<u8>> {
    let head = format!(
        "authorization:AWS4-HMAC-SHA256 Credential=wallet/20270115/region/kms/aws4_request, \
         SignedHeaders=host;x-amz-date;x-amz-target, Signature={}\n\
         host:localhost\nx-amz-date:20270115T080000Z\nx-amz-target:TrentService.Sign",
        "0".repeat(64)
    );
    let key_id = sample.keys[2].record.key_id;
    let bodies = [
        json!({ "KeySpec": "ECC_SECG_P256K1", "KeyUsage": "SIGN_VERIFY", "Origin": "AWS_KMS" }),
        json!({ "KeyId": format!("arn:aws:kms:region:1:key/{key_id}/m/0/1"), "GrantTokens": [] }),
        json!({ "Limit": 10, "Marker": key_id }),
        json!({
            "KeyId": key_id,
            "Message": "A".repeat(43) + "=",
            "MessageType": "DIGEST",
            "SigningAlgorithm": "ECDSA_SHA_256",
        }),
    ];
    bodies.map(|body| format!("{head}\n\n{body}").into_bytes()).into()
}

fn encode_audit_log() -> Result<Vec<u8>> {
    let directory = tempfile::tempdir()?;
    (0..2).try_for_each(|_| append_audit_event(directory.path()))?;
    Ok(fs::read(directory.path().join(AUDIT_FILE_NAME))?)
}

fn encode_share_file() -> Result<Vec<u8>> {
    let path = tempfile::tempdir()?;
    let (mut store, _) = ShareStore::open(&initialize_directory(path.path()), |_, _| {})?;
    for (byte, length) in [(1, 10), (2, 700), (3, 2000), (2, 1500), (4, 0)] {
        store
            .write_batch(&[WriteOperation::Put { key: [byte; 40], value: &vec![byte; length] }])?;
    }
    store.write_batch(&[WriteOperation::Delete { key: [3; 40] }])?;
    let mut bytes = fs::read(path.path().join(SHARE_FILE_NAME))?;
    bytes.truncate(16 << 10);
    Ok(bytes)
}

fn encode_changes(sample: &mut SampleCluster) -> Result<Vec<Vec<u8>>> {
    let cluster = &mut sample.cluster;
    let known = cluster.list_changes();
    let state = cluster.get_cluster_state();
    let rotation = state.create_proposal(&state.propose_rotation(state.get_operators().clone()), 1);
    let status = state.propose_key_status(sample.keys[0].record.key_id, KeyStatus::Disabled);
    cluster.sign_records(vec![status, state.propose_move_rate(10)]);
    let added = cluster.add_node();
    cluster.change_layout(&[added], &[]);
    cluster.retire_old_layouts();
    let bodies = cluster.list_changes().into_iter().chain([rotation]);
    let mut seeds: Vec<_> = bodies.map(|change| change.body.as_bytes().to_vec()).collect();
    for change in known {
        seeds.push(serde_json::to_vec(&change)?);
    }
    Ok(seeds)
}
