//! The OpenAPI document, generated from the handlers and the JSON types.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use keymend_api::{ErrorResponse, Hex, TweakName};
use utoipa::openapi::security::{ApiKey, ApiKeyValue, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, Response, ResponseBuilder, Schema};
use utoipa::{IntoResponses, OpenApi, ToSchema};

use super::error::HttpError;
use super::{cluster, fencings, keys, proposals, votes};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "keymend",
        description = "The HTTP API of every node. See docs/reference/api.md."
    ),
    paths(
        keys::create_key,
        keys::list_keys,
        keys::get_key,
        keys::get_named_key,
        keys::sign_payload,
        keys::refresh_key,
        keys::sign_batch,
        keys::create_batch,
        keys::refresh_batch,
        keys::import_batch,
        keys::execute_transfer_steps,
        keys::inspect_keys,
        cluster::get_status,
        cluster::get_key_presence,
        cluster::get_cluster,
        cluster::get_omitted_changes,
        cluster::submit_changes,
        cluster::upload_page,
        cluster::verify_cancellations,
        fencings::announce_fencing,
        proposals::list_proposals,
        proposals::publish_proposal,
        votes::request_vote,
    ),
    components(schemas(ErrorResponse, Hex, TweakName))
)]
struct Document;

impl IntoResponses for HttpError {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        let content = Content::new(Some(Ref::from_schema_name(ErrorResponse::name())));
        let response =
            ResponseBuilder::new().description("An error.").content("application/json", content);
        BTreeMap::from([("default".into(), response.into())])
    }
}

/// S6: building the document takes milliseconds, so it is done once.
pub(super) async fn get_document() -> impl IntoResponse {
    static TEXT: LazyLock<String> =
        LazyLock::new(|| build_document().to_json().expect("the document has only string keys"));
    ([(CONTENT_TYPE, "application/json")], TEXT.as_str())
}

fn build_document() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let header = ApiKeyValue::with_description(
        "Authorization",
        "`Keymend CLIENT.EXPIRES_AT_MS.SIGNATURE`, new for each request, as docs/reference/api.md specifies.",
    );
    let components = document.components.get_or_insert_default();
    components
        .add_security_scheme("client_signature", SecurityScheme::ApiKey(ApiKey::Header(header)));
    reference_result_schemas(&mut components.schemas);
    describe_responses(&mut document);
    document
}

/// Replaces the copy of `T` in each `Outcome_T` with a reference, so that a client has one type for it.
fn reference_result_schemas(schemas: &mut BTreeMap<String, RefOr<Schema>>) {
    for (name, schema) in schemas {
        if let (Some(name), RefOr::T(Schema::OneOf(outcome))) =
            (name.strip_prefix("Outcome_"), schema)
            && let Some(RefOr::T(Schema::Object(success))) = outcome.items.first_mut()
        {
            success.properties.insert("result".into(), Ref::from_schema_name(name).into());
        }
    }
}

/// OpenAPI requires a description of each response. The default is that of its status code.
fn describe_responses(document: &mut utoipa::openapi::OpenApi) {
    let paths = document.paths.paths.values_mut();
    let operations =
        paths.flat_map(|path| [&mut path.get, &mut path.post, &mut path.put]).flatten();
    for (status, response) in operations.flat_map(|operation| &mut operation.responses.responses) {
        if let (RefOr::T(response), Ok(status)) = (response, status.parse::<StatusCode>())
            && response.description.is_empty()
        {
            response.description = status.canonical_reason().unwrap_or_default().into();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{env, fs};

    const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");

    #[test]
    fn committed_document_is_current() {
        let generated = super::build_document().to_pretty_json().unwrap() + "\n";
        if env::var_os("KEYMEND_UPDATE_DOCS").is_some() {
            fs::write(PATH, &generated).unwrap();
        }
        let is_current = fs::read_to_string(PATH).unwrap() == generated;
        assert!(is_current, "docs/openapi.json is outdated; rerun with KEYMEND_UPDATE_DOCS=1");
    }

    #[test]
    fn every_reference_names_a_schema() {
        let document = super::build_document();
        let text = document.to_json().unwrap();
        let schemas = document.components.unwrap().schemas;
        for reference in text.split("#/components/schemas/").skip(1) {
            let (name, _) = reference.split_once('"').unwrap();
            assert!(schemas.contains_key(name), "schema {name} is missing");
        }
    }
}
