//! What the routes pass to the protocol, and how they refuse bad input.

use std::sync::Arc;
use std::time::SystemTime;

use axum::body::{Body, to_bytes};
use keymend_api::{
    BatchBody, ErrorResponse, ItemBody, MAX_BODY_BYTES, SignBody, format_authorization,
    format_target,
};
use keymend_crypto::Scheme;
use keymend_crypto::derivation::Tweak;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::api::{
    Authorization, ErrorCode, InspectFilter, Item, MAX_BATCH_SIZE, MAX_MESSAGE_BYTES, Operation,
    Payload, Request, SignArguments, sign_batch,
};
use keymend_protocol::{ClientVerifier, ClusterId, KeyId, NodeId, RequestId};
use serde_json::{Value, json};
use tower_service::Service;

use super::create_router;
use crate::NodeHandle;
use crate::driver::{Event, EventSender};
use crate::handle::Command;
use crate::server::Caller;

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
const CLIENT_SEED: [u8; 32] = [2; 32];
const KEY_ID: KeyId = KeyId([0xab; 40]);
const REQUEST_ID: RequestId = RequestId([0xcd; 16]);

/// A route's response. The node stops after it receives `requests`, so the response is an error.
struct Exchange {
    status: u16,
    error: keymend_api::ErrorBody,
    requests: Vec<Request>,
}

fn sign_items(items: &[Item]) -> Authorization {
    let expires_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 200_000;
    sign_batch(&SigningKey::from_seed(&CLIENT_SEED), CLUSTER_ID, expires_at_ms, items)
}

fn create_test_router(cluster_id: ClusterId, events: EventSender) -> axum::Router {
    let client = SigningKey::from_seed(&CLIENT_SEED).get_public_key();
    let (_, verifier) =
        tokio::sync::watch::channel(ClientVerifier::new(cluster_id, [client]).into());
    create_router(NodeHandle::new(cluster_id, "cluster.json".as_ref(), events, verifier))
        .layer(axum::Extension(Caller::create_isolated()))
}

async fn call_with_header(route: &str, header: Option<&str>, body: String) -> Exchange {
    let (method, target) = route.split_once(' ').unwrap();
    let mut request = axum::http::Request::builder().method(method).uri(target);
    if let Some(header) = header {
        request = request.header("authorization", header);
    }
    let (sender, mut events) = EventSender::create_channel();
    let received = tokio::spawn(async move {
        match events.recv().await {
            Some(Event::Command(Command::SubmitRequests(requests, ..))) => {
                requests.iter().map(|request| Request::clone(request)).collect()
            }
            Some(Event::Command(Command::RefuseRequest(request, _))) => vec![*request],
            _ => Vec::new(),
        }
    });
    let call = create_test_router(CLUSTER_ID, sender).call(request.body(Body::from(body)).unwrap());
    let (head, body) = call.await.unwrap().into_parts();
    assert_eq!(head.headers["content-type"], "application/json");
    let body: Value = serde_json::from_slice(&to_bytes(body, usize::MAX).await.unwrap()).unwrap();
    let ErrorResponse { error } =
        serde_json::from_value(body.pointer("/results/0").unwrap_or(&body).clone()).unwrap();
    Exchange { status: head.status.as_u16(), error, requests: received.await.unwrap() }
}

async fn call_route(route: &str, body: impl ToString) -> Exchange {
    call_with_header(route, Some(&format_authorization(&sign_items(&[]))), body.to_string()).await
}

fn assert_refused(exchange: Exchange, status: u16, fragment: &str) {
    let Exchange { error, requests, .. } = exchange;
    assert!(error.message.contains(fragment), "{:?} lacks {fragment:?}", error.message);
    assert!(error.message.len() < 1000);
    let code = if status == 401 { ErrorCode::Unauthenticated } else { ErrorCode::InvalidRequest };
    assert_eq!((exchange.status, error.code, error.retryable), (status, code, false));
    assert_eq!(requests, []);
}

fn build_sign_body(fields: Value) -> Value {
    let mut body = json!({ "request_id": REQUEST_ID });
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

fn build_sign_operation(payload: Payload, derivation_path: &[u32], tweak: Tweak) -> Operation {
    Operation::Sign(SignArguments {
        key_id: KEY_ID,
        payload,
        derivation_path: derivation_path.into(),
        tweak,
    })
}

#[tokio::test]
async fn ordinary_variants_yield_the_signed_operation() {
    let sign_route = format!("POST /v1/keys/0x{}/sign", KEY_ID.to_string().to_uppercase());
    let message = Payload::Message([0, 0xab][..].into());
    let cases = [
        (json!({ "message": "00ab" }), build_sign_operation(message.clone(), &[], Tweak::None)),
        (
            json!({ "message": "0X00AB", "digest": null, "derivation_path": "m", "tweak": "none" }),
            build_sign_operation(message, &[], Tweak::None),
        ),
        (
            json!({ "message": "0x", "derivation_path": "0/2147483647", "tweak": "taproot" }),
            build_sign_operation(
                Payload::Message([][..].into()),
                &[0, (1 << 31) - 1],
                Tweak::TaprootKeyPath,
            ),
        ),
        (
            json!({ "digest": "07".repeat(32), "derivation_path": "M/0/1", "tweak": "taproot", "merkle_root": "08".repeat(32) }),
            build_sign_operation(
                Payload::Digest([7; 32]),
                &[0, 1],
                Tweak::TaprootMerkleRoot([8; 32]),
            ),
        ),
    ];
    for (fields, operation) in cases {
        let exchange =
            call_route(&sign_route, format!("\u{feff}{}\r\n", build_sign_body(fields))).await;
        assert_eq!(exchange.requests[0].item, Item { request_id: REQUEST_ID, operation });
        assert_eq!((exchange.status, exchange.error.retryable), (503, true));
    }
    let body = json!({ "request_id": REQUEST_ID, "namespace": "Wallets", "scheme": "BIP340" });
    let operation =
        Operation::CreateKey { namespace: "wallets".parse().unwrap(), scheme: Scheme::Bip340 };
    assert_eq!(call_route("POST /v1/keys", body).await.requests[0].item.operation, operation);
    let exchange =
        call_route(&format!("POST /v1/keys/{KEY_ID}/refresh"), json!({ "request_id": REQUEST_ID }))
            .await;
    assert_eq!(exchange.requests[0].item.operation, Operation::RefreshKey(KEY_ID));
}

#[tokio::test]
async fn queries_round_trip() {
    let filters = [
        InspectFilter::All,
        InspectFilter::Unrecovered,
        InspectFilter::Repaired,
        InspectFilter::Report,
        InspectFilter::Key(KEY_ID),
        InspectFilter::AtRiskWithout(Vec::new()),
        InspectFilter::AtRiskWithout(vec![NodeId(2), NodeId(1)]),
    ];
    let inspections = filters.map(|filter| Operation::InspectKeys {
        filter,
        cursor: [1][..].into(),
        limit: 5,
        salt: Some([3; 16]),
    });
    let listings = [None, "a.b".parse().ok()].map(|namespace| Operation::ListKeys {
        namespace,
        cursor: Default::default(),
        limit: 1,
    });
    for operation in inspections.into_iter().chain(listings).chain([Operation::GetKey(KEY_ID)]) {
        let item = Item { request_id: REQUEST_ID, operation };
        let exchange = call_route(&format!("GET {}", format_target(&item).unwrap()), "").await;
        assert_eq!(exchange.requests[0].item, item);
    }
}

/// T4: whole or in parts, each item of a batch reaches the protocol with a valid proof.
#[tokio::test]
async fn batch_items_keep_their_authorization() {
    let build_item = |byte| Item {
        request_id: RequestId([byte; 16]),
        operation: build_sign_operation(Payload::Digest([byte; 32]), &[], Tweak::None),
    };
    let items: Vec<_> = (0..7).map(build_item).collect();
    let authorization = sign_items(&items);
    let expected = Request::split_batch(authorization, items);
    let with_proofs: Vec<_> = expected.iter().filter_map(SignBody::from_request).collect();
    let without_proofs = with_proofs.iter().map(|body| SignBody { proof: None, ..body.clone() });
    for (items, expected) in
        [(without_proofs.collect(), &expected[..]), (with_proofs[4..].to_vec(), &expected[4..])]
    {
        let header = format_authorization(&authorization);
        let exchange = call_with_header(
            "POST /v1/sign",
            Some(&header),
            json!(BatchBody { items }).to_string(),
        )
        .await;
        assert_eq!((exchange.status, exchange.requests.as_slice()), (200, expected));
    }
}

#[tokio::test]
async fn bad_signing_fields_are_named() {
    let route = format!("POST /v1/keys/{KEY_ID}/sign");
    let with_path = |path: &str| json!({ "message": "", "derivation_path": path });
    for (fields, fragment) in [
        (json!({}), "missing field `message` or `digest`"),
        (json!({ "message": "00", "digest": "00".repeat(32) }), "both `message` and `digest`"),
        (json!({ "message": "hello!" }), "message: \"hello!\" is not hex"),
        (json!({ "message": "abc" }), "message: \"abc\" is not hex"),
        (json!({ "message": "0X0xab" }), "is not hex"),
        (json!({ "message": [1, 2] }), "message: invalid type"),
        (json!({ "message": "z".repeat(100_000) }), "is not hex"),
        (json!({ "message": "00".repeat(MAX_MESSAGE_BYTES + 1) }), "message has 262145 bytes"),
        (json!({ "digest": "0102" }), "digest: \"0102\" has 2 bytes; expected 32"),
        (json!({ "message": "", "path": "m/0" }), "unknown field `path`"),
        (
            json!({ "message": "", "request_id": "12" }),
            "request_id: expected 32 hex digits, got \"12\"",
        ),
        (json!({ "message": "", "key_id": KeyId([0; 40]) }), "differs from key_id"),
        (json!({ "message": "", "tweak": "segwit" }), "tweak: unknown variant `segwit`"),
        (json!({ "message": "", "merkle_root": "00".repeat(32) }), "needs tweak \"taproot\""),
        (json!({ "message": "", "proof": "00" }), "proof has 1 bytes"),
        (with_path("m/44'/0"), "index \"44'\" is hardened"),
        (with_path("m/0/1h"), "index \"1h\" is hardened"),
        (with_path("m/2147483648"), "is hardened"),
        (with_path("m/0//1"), "index \"\" is not an integer"),
        (with_path("m/-1"), "index \"-1\" is not an integer"),
        (with_path(&format!("m{}", "/0".repeat(256))), "more than 255 indexes"),
    ] {
        assert_refused(call_route(&route, build_sign_body(fields)).await, 400, fragment);
    }
}

#[tokio::test]
async fn bad_bodies_are_refused() {
    let item = build_sign_body(json!({ "key_id": KEY_ID, "message": "" }));
    let with_proof =
        build_sign_body(json!({ "key_id": KEY_ID, "message": "", "proof": "00".repeat(32) }));
    let build_batch = |items: Vec<&Value>| json!({ "items": items }).to_string();
    for (body, status, fragment) in [
        (String::new(), 400, "EOF while parsing"),
        ("{\"items\": [".into(), 400, "EOF while parsing"),
        (build_batch(vec![&item]) + "x", 400, "trailing characters"),
        ("[".repeat(100_000), 400, "invalid body"),
        ("{\"items\": [], \"items\": []}".into(), 400, "duplicate field `items`"),
        (build_batch(vec![]), 400, "items has 0 elements"),
        (build_batch(vec![&item; MAX_BATCH_SIZE + 1]), 400, "items has 4097 elements"),
        (
            build_batch(vec![&item, &build_sign_body(json!({ "message": "" }))]),
            400,
            "items[1]: missing field `key_id`",
        ),
        (
            build_batch(vec![&item, &build_sign_body(json!({ "digest": 5 }))]),
            400,
            "items[1].digest",
        ),
        (build_batch(vec![&item, &with_proof]), 400, "1 of 2 items have a proof"),
        (" ".repeat(MAX_BODY_BYTES + 1), 413, "limit of 16777216 bytes"),
    ] {
        assert_refused(call_route("POST /v1/sign", body).await, status, fragment);
    }
    let creation = json!({ "request_id": REQUEST_ID, "namespace": "a", "scheme": "rsa" });
    assert_refused(call_route("POST /v1/keys", creation).await, 400, "unknown scheme \"rsa\"");
    let other_cluster = json!({ "cluster_id": ClusterId([9; 16]), "changes": [] });
    assert_refused(call_route("POST /v1/cluster", other_cluster).await, 400, "cluster_id 0909");
}

#[tokio::test]
async fn bad_targets_are_refused() {
    let id = format!("request_id={REQUEST_ID}");
    for (route, status, fragment) in [
        ("GET /v2/keys".into(), 404, "\"/v2/keys\" is not a route"),
        ("DELETE /v1/keys".into(), 405, "\"DELETE\" is not allowed"),
        (format!("GET /v1/keys/abc?{id}"), 400, "expected 80 hex digits, got \"abc\""),
        (format!("GET /v1/keys/%ff?{id}"), 400, "key_id in the path"),
        (format!("GET /v1/keys/{KEY_ID}"), 400, "missing field `request_id`"),
        (format!("GET /v1/keys/{KEY_ID}?{id}&path=m/0"), 400, "unknown field `path`"),
        (format!("GET /v1/keys/{KEY_ID}?{id}&derivation_path=m/0%27"), 400, "is hardened"),
        (format!("POST /v1/keys/{KEY_ID}/sign?derivation_path=m/0"), 400, "is not allowed"),
        (format!("GET /v1/keys?{id}&limit=0"), 400, "limit 0 is outside 1 to 10000"),
        (format!("GET /v1/keys?{id}&limit=many"), 400, "limit"),
        (format!("GET /v1/keys?{id}&limit=1&namespace=a+b"), 400, "got \"a b\""),
        (format!("GET /v1/status/keys?{id}&limit=1&filter=lost"), 400, "filter \"lost\""),
        (format!("GET /v1/status/keys?{id}&limit=1&salt=00"), 400, "salt: \"00\" has 1 bytes"),
    ] {
        assert_refused(call_route(&route, "").await, status, fragment);
    }
}

#[tokio::test]
async fn bad_authorization_headers_are_refused() {
    let client = "00".repeat(32);
    for (header, fragment) in [
        (None, "is missing"),
        (Some("Bearer a.b.c".to_owned()), "expected Keymend CLIENT.EXPIRES_AT_MS.SIGNATURE"),
        (Some("Keymend 00.1.00".into()), "client: expected 64 hex digits"),
        (Some(format!("Keymend {client}.soon.00")), "expires_at_ms \"soon\""),
        (Some(format!("keymend {client}.1.00")), "signature: expected 128 hex digits"),
    ] {
        assert_refused(
            call_with_header("POST /v1/sign", header.as_deref(), String::new()).await,
            401,
            fragment,
        );
    }
}

/// S6
#[tokio::test]
async fn event_loop_receives_only_new_changes_whose_signatures_are_all_valid() {
    use keymend_protocol::cluster::{ClusterState, OperatorSet, SignedChange};
    use keymend_protocol::link::{MergeStep, PageChecker};
    let operator = SigningKey::from_seed(&[1; 32]);
    let operators = OperatorSet::new(1, [operator.get_public_key()]).unwrap();
    let state = Arc::new(ClusterState::create_cluster([0; 16], operators));
    let sign_rate = |rate| {
        let change = state.propose_records(vec![state.propose_move_rate(rate)]);
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        state.sign_change(&change, [&operator], now_ms)
    };
    let (valid, genesis) = (sign_rate(1), state.list_stored_changes().remove(0));
    let invalid = SignedChange { body: sign_rate(2).body, ..valid.clone() };
    for path in ["/v1/cluster", "/v1/cluster/pages"] {
        for (changes, expected) in [
            ([&valid, &invalid, &genesis], None),
            ([&valid, &valid, &genesis], Some(vec![valid.clone()])),
        ] {
            let (sender, mut events) = EventSender::create_channel();
            let cluster_id = state.get_cluster_id();
            let body = json!({ "cluster_id": cluster_id, "changes": changes, "is_last": false });
            let request = axum::http::Request::post(path).body(Body::from(body.to_string()));
            let call = create_test_router(cluster_id, sender).call(request.unwrap());
            let (response, mut received) = (tokio::spawn(call), None);
            while let Some(Event::Command(command)) = events.recv().await {
                match command {
                    Command::GetUploadChecker(_, reply) => {
                        drop(reply.send(Ok(PageChecker::new(&state).into())));
                    }
                    Command::SubmitChanges(changes, reply) => {
                        let step = MergeStep::Done(Default::default());
                        received = reply.send(Ok(step)).ok().and(Some(changes));
                    }
                    Command::StagePage(_, page, reply) => {
                        let changes = page.list_valid_changes().cloned().collect();
                        received = reply.send(Ok(Default::default())).ok().and(Some(changes));
                    }
                    _ => {}
                }
            }
            assert_eq!(response.await.unwrap().unwrap().status().is_success(), expected.is_some());
            assert_eq!(received, expected, "{path}");
        }
    }
}

fn build_signed_request(cosignature_header_count: usize) -> axum::http::Request<Body> {
    let operation = build_sign_operation(Payload::Digest([7; 32]), &[], Tweak::None);
    let authorization = sign_items(&[Item { request_id: REQUEST_ID, operation }]);
    let mut request = axum::http::Request::post(format!("/v1/keys/{KEY_ID}/sign"))
        .header("authorization", format_authorization(&authorization));
    for _ in 0..cosignature_header_count {
        let cosignature = format!("{}.{}", "01".repeat(32), "02".repeat(64));
        request = request.header(keymend_api::COSIGNATURE_HEADER, cosignature);
    }
    request.body(build_sign_body(json!({ "digest": "07".repeat(32) })).to_string().into()).unwrap()
}

/// S6
#[tokio::test]
async fn limits_the_cosignatures_of_all_headers_together() {
    let (sender, _) = EventSender::create_channel();
    let mut router = create_test_router(CLUSTER_ID, sender);
    // The node has stopped, so a request that reaches it gets 503.
    for (header_count, expected_status) in [(16, 503), (17, 400)] {
        let response = router.call(build_signed_request(header_count)).await.unwrap();
        assert_eq!(response.status().as_u16(), expected_status);
    }
}

/// S6
#[tokio::test]
async fn abandoned_request_keeps_its_reservation() {
    let (sender, mut events) = EventSender::create_channel();
    let mut router = create_test_router(CLUSTER_ID, sender);
    let event = tokio::select! {
        _ = router.call(build_signed_request(0)) => panic!("the node has not answered"),
        event = events.recv() => event,
    };
    drop(router);
    let Some(Event::Command(Command::SubmitRequests(_, _, reservation, reply))) = event else {
        panic!("the request was not submitted");
    };
    assert!(reply.is_closed() && reservation.is_some());
}

/// V2: a client of an earlier release would overlook the unresolved key.
#[tokio::test]
async fn page_with_an_unresolved_key_needs_the_header() {
    use keymend_protocol::api::{KeyPage, Response};

    let operation = Operation::ListKeys { namespace: None, cursor: Default::default(), limit: 10 };
    let item = Item { request_id: REQUEST_ID, operation };
    for (value, expected_status) in [(None, 503), (Some("0"), 503), (Some("1"), 200)] {
        let authorization = format_authorization(&sign_items(std::slice::from_ref(&item)));
        let mut request = axum::http::Request::get(format_target(&item).unwrap())
            .header("authorization", authorization);
        if let Some(value) = value {
            request = request.header(keymend_api::UNDETERMINED_HEADER, value);
        }
        let (sender, mut events) = EventSender::create_channel();
        tokio::spawn(async move {
            if let Some(Event::Command(Command::SubmitRequests(.., reply))) = events.recv().await {
                let page = KeyPage { unresolved_key_ids: vec![KEY_ID], ..KeyPage::default() };
                let _ = reply.send(vec![Ok(Response::KeyPage(page))]);
            }
        });
        let call =
            create_test_router(CLUSTER_ID, sender).call(request.body(Body::empty()).unwrap());
        let (head, body) = call.await.unwrap().into_parts();
        let body = String::from_utf8(to_bytes(body, usize::MAX).await.unwrap().into()).unwrap();
        let names_key = body.contains(&KEY_ID.to_string());
        assert_eq!((head.status.as_u16(), names_key), (expected_status, expected_status == 200));
    }
}
