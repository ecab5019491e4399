use std::time::Duration;

use keymend_api::parse_cosignatures;
use keymend_client::build_cosigner_request_message;
use keymend_http::{StopToken, bind_listener};
use keymend_wallet::cosigning::{
    COSIGN_ROUTE, CosignRequest, CosignResponse, Credential, call_cosigner,
};
use keymend_wallet::{Endpoint, Error};

use super::ledger::TestLedger;
use super::*;
use crate::Cosigner;
use crate::server::assess_request;

fn encode_request(batch: &PreparedBatch, key: AccountKey) -> Vec<u8> {
    serde_json::to_vec(&CosignRequest::new(batch.clone(), &[key], build_transfer(0, 1))).unwrap()
}

#[test]
fn cosignature_covers_only_the_transaction_that_was_shown() {
    let rules = parse_rules(&format_rules());
    let assess = |seed, batch: &PreparedBatch, key| {
        let result = assess_request(&rules, get_public_key(seed), &encode_request(batch, key));
        result.map(|(message, _)| message).map_err(|error| error.to_string())
    };
    let (key, other_key) = (describe_key("wallets"), describe_key("cold"));
    let [shown, hidden] = [1, 9].map(|ether| plan_transfer(0, ether).arguments.remove(0));
    let batch = prepare_batch(vec![shown.clone()]);
    assert_eq!(assess(CLIENT, &batch, key.clone()), Ok(batch.get_cosigned_message()));
    assert!(assess(ALICE, &batch, key.clone()).unwrap_err().contains("batch.client"));
    let mut expired = batch;
    expired.expires_at_ms = get_unix_time_ms() - 1;
    assert!(assess(CLIENT, &expired, key.clone()).unwrap_err().contains("expires_at_ms"));

    let foreign = SignArguments { key_id: other_key.account.key_id, ..shown.clone() };
    let child = SignArguments { derivation_path: vec![1], ..shown.clone() };
    for arguments in [vec![hidden.clone()], vec![shown, hidden], vec![child], vec![foreign.clone()]]
    {
        let message = assess(CLIENT, &prepare_batch(arguments), key.clone()).unwrap_err();
        assert!(message.contains("not those that the transaction needs"), "{message}");
    }
    let batch = prepare_batch(vec![foreign]);
    assert!(assess(CLIENT, &batch, other_key.clone()).unwrap_err().starts_with("no rule allows"));
    let forged_key = AccountKey { descriptor: key.descriptor, ..other_key };
    assert!(assess(CLIENT, &batch, forged_key).unwrap_err().starts_with("keys: "));
}

#[tokio::test]
async fn only_a_listed_client_with_its_own_body_is_answered() {
    let TestLedger { ledger, directory: _directory } = TestLedger::create(&format_rules());
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint: Endpoint = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    tokio::spawn(
        Cosigner::new(create_key(9), ledger).unwrap().serve_connections(listener, StopToken::new()),
    );
    let batch = prepare_batch(plan_transfer(0, 1).arguments);
    let body = encode_request(&batch, describe_key("wallets"));
    let send_body = async |claimed_seed, signing_seed, signed_body: &[u8]| {
        let credential = Credential::new(signed_body, |hash| {
            let signature =
                create_key(signing_seed).sign_message(&build_cosigner_request_message(hash));
            Ok::<_, Error>((get_public_key(claimed_seed), signature))
        })?;
        let timeout = Duration::from_secs(60);
        call_cosigner::<CosignResponse>(
            &endpoint,
            COSIGN_ROUTE,
            &credential,
            body.clone().into(),
            timeout,
        )
        .await
    };
    for (claimed_seed, signing_seed, signed_body, expected) in [
        (CLIENT, ALICE, &body[..], "signature in Authorization is invalid"),
        (ALICE, ALICE, &body, "is not in clients"),
        (CLIENT, CLIENT, &body[1..], "the body differs"),
    ] {
        let result = send_body(claimed_seed, signing_seed, signed_body).await;
        assert!(
            matches!(&result, Err(Error::Denied(message)) if message.contains(expected)),
            "{result:?}"
        );
    }
    let response = send_body(CLIENT, CLIENT, &body).await.unwrap();
    assert_eq!(
        parse_cosignatures(&response.cosignature).unwrap(),
        [batch.create_cosignature(&create_key(9))]
    );
}
