//! What a node tells general tools about itself: OpenAPI, gRPC reflection and gRPC health.

use prost::Message;
use prost_types::FileDescriptorProto;
use serde_json::{Value, json};
use tonic::transport::Channel;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;

use crate::harness::*;

struct OpenApi(Value);

impl OpenApi {
    fn of(cluster: &Cluster) -> Self {
        Self(get(&cluster.url(WEST, "/openapi.json")).expect_ok().json)
    }

    /// Each has one method.
    fn paths(&self) -> impl Iterator<Item = (&str, &Value)> {
        let paths = self.0["paths"].as_object().unwrap().iter();
        paths.map(|(path, methods)| (path.as_str(), methods.get("post").unwrap_or(&methods["get"])))
    }

    fn resolve<'a>(&'a self, value: &'a Value) -> &'a Value {
        value["$ref"].as_str().map_or(value, |target| self.0.pointer(&target[1..]).unwrap())
    }

    /// Stricter than the description, which leaves room for later fields: every field must be described.
    fn allows(&self, schema: &Value, value: &Value) -> bool {
        let mut components = self.0["components"].clone();
        for schema in components["schemas"].as_object_mut().unwrap().values_mut() {
            if schema.get("properties").is_some() {
                schema["additionalProperties"] = false.into();
            }
        }
        jsonschema::draft202012::is_valid(&json!({"allOf": [schema], "components": components}), value)
    }

    #[track_caller]
    fn foresees(&self, operation: &Value, reply: &Reply) {
        let responses = &operation["responses"];
        let response = self.resolve(responses.get(reply.status.to_string()).unwrap_or(&responses["default"]));
        match response["content"].get("application/json") {
            Some(content) => assert!(self.allows(&content["schema"], &reply.json), "{operation}: {reply:?}"),
            None => assert!(response.is_object() && reply.json.is_null(), "{operation}: {reply:?}"),
        }
    }

    /// The example without each field, with a stranger, and with each field at and beyond its bounds.
    fn variations(&self, content: &Value) -> Vec<Value> {
        let with = |field: &str, value: Option<Value>| {
            let mut body = content["example"].as_object().unwrap().clone();
            match value {
                Some(value) => body.insert(field.to_owned(), value),
                None => body.remove(field),
            };
            Value::from(body)
        };
        let mut bodies = vec![with("stranger", Some(1.into()))];
        for (field, schema) in self.resolve(&content["schema"])["properties"].as_object().unwrap() {
            let schema = self.resolve(schema);
            let mut values = vec![json!(true)];
            values.extend(schema["enum"].as_array().into_iter().flatten().cloned());
            for (bound, beyond) in [("minimum", -1), ("maximum", 1), ("minLength", -1), ("maxLength", 1)] {
                let numbers = schema[bound].as_i64().into_iter().flat_map(|bound| [bound, bound + beyond]);
                let is_text = schema["type"] == "string";
                values
                    .extend(numbers.map(|n| if is_text { "x".repeat(n as usize).into() } else { json!(n) }));
            }
            bodies.extend(values.into_iter().map(Some).chain([None]).map(|value| with(field, value)));
        }
        bodies
    }
}

#[test]
fn every_described_route_takes_just_what_is_described_and_answers_as_described() {
    let cluster = Cluster::healthy();
    let api = OpenApi::of(&cluster);
    concurrently(api.paths(), |(path, operation)| {
        let (list, id) = (cluster.list(), new_id());
        let url = |path: &str| {
            let path = path.replace("{list}", &list.name).replace("{counter}", &list.name);
            cluster.url(WEST, &path.replace("{id}", &id).replace("{round}", "0"))
        };
        let patiently =
            |ask: &dyn Fn() -> Reply| eventually("it answers", || when(ask(), |it| !it.may_pass()));
        list.add(WEST, "milk", 2);
        if path == "/v1/receipts" {
            // Or the longest wait would be sat out.
            list.checkout(WEST, 0);
        }
        if path == "/v1/watch" {
            let example = &operation["requestBody"]["content"]["application/json"]["example"];
            let event = crate::shared_watches::watch_all(&cluster, WEST, example).next().unwrap();
            assert!(api.allows(&json!({"$ref": "#/components/schemas/Shown"}), &event[1]), "{event}");
        } else if let Some(content) = operation["requestBody"]["content"].get("application/json") {
            assert!(api.allows(&content["schema"], &content["example"]), "{path}");
            for body in [content["example"].clone()].into_iter().chain(api.variations(content)) {
                let reply = patiently(&|| post(&url(path), body.to_string()));
                assert_eq!(reply.is_ok(), api.allows(&content["schema"], &body), "{path} {body}: {reply:?}");
                api.foresees(operation, &reply);
            }
        } else if path.ends_with("/watch") {
            let event = list.watch(WEST, "").next().unwrap();
            assert!(api.allows(&json!({"$ref": "#/components/schemas/Shown"}), &event), "{event}");
        } else {
            if path.contains("{round}") {
                list.checkout(WEST, 0);
            }
            if path.contains("{id}") {
                list.decide(WEST, "claim", json!({"item": "milk", "shopper": "ann", "id": id}));
                let reset = json!({"id": id}).to_string();
                patiently(&|| post(&url("/v1/counters/{counter}/reset"), &reset)).expect_ok();
            }
            let parameters =
                operation["parameters"].as_array().into_iter().flatten().map(|it| api.resolve(it));
            let query = parameters.filter(|parameter| parameter["in"] == "query").map(|parameter| {
                let value = if parameter["schema"]["type"] == "boolean" { "true" } else { "" };
                format!("{}={value}", parameter["name"].as_str().unwrap())
            });
            let url = format!("{}?{}", url(path), query.collect::<Vec<_>>().join("&"));
            api.foresees(operation, &patiently(&|| get(&url)).expect_ok());
        }
    });
}

async fn connect(cluster: &Cluster, node: &str) -> Channel {
    Channel::from_shared(format!("http://{}", cluster.grpc(node))).unwrap().connect().await.unwrap()
}

async fn reflect(cluster: &Cluster, question: MessageRequest) -> MessageResponse {
    let request = ServerReflectionRequest { host: String::new(), message_request: Some(question) };
    let mut client = ServerReflectionClient::new(connect(cluster, WEST).await);
    let mut answers = client.server_reflection_info(tokio_stream::once(request)).await.unwrap().into_inner();
    answers.message().await.unwrap().unwrap().message_response.unwrap()
}

#[test]
fn reflection_shows_every_service_and_openapi_has_each_of_their_operations_and_codes() {
    let cluster = Cluster::healthy();
    let listed = block_on(reflect(&cluster, MessageRequest::ListServices(String::new())));
    let MessageResponse::ListServicesResponse(listed) = listed else { panic!("{listed:?}") };
    for name in ["trellis.v1.Lists", "trellis.v1.Counters", "trellis.v1.Cluster", "grpc.health.v1.Health"] {
        assert!(listed.service.iter().any(|service| service.name == name), "no {name} in {listed:?}");
    }

    let found = block_on(reflect(&cluster, MessageRequest::FileContainingSymbol("trellis.v1.Lists".into())));
    let MessageResponse::FileDescriptorResponse(found) = found else { panic!("{found:?}") };
    let file = FileDescriptorProto::decode(&*found.file_descriptor_proto[0]).unwrap();
    let api = OpenApi::of(&cluster);
    for service in file.service.iter().filter(|service| service.name() != "Cluster") {
        for method in service.method.iter().filter(|method| !method.client_streaming()) {
            let id = format!("{}.{}", service.name(), method.name());
            assert!(
                api.paths().any(|(_, operation)| operation["operationId"] == id),
                "openapi.json lacks {id}"
            );
        }
    }
    for code in (0..).map_while(|number| trellis_api::ErrorCode::try_from(number).ok()) {
        let failure = json!({"error": {"code": code.name(), "message": ""}});
        assert!(api.allows(&json!({"$ref": "#/components/schemas/Failure"}), &failure), "{failure}");
    }
}

#[test]
fn a_node_that_is_cut_off_is_healthy_except_for_ordering() {
    let cluster = Cluster::healthy();
    let becomes = |service: &str, wanted: ServingStatus| {
        eventually(&format!("{service:?} is {wanted:?}"), || {
            let checked = block_on(async {
                let request = HealthCheckRequest { service: service.into() };
                HealthClient::new(connect(&cluster, EAST).await).check(request).await
            });
            when(checked, |checked| checked.as_ref().is_ok_and(|answer| answer.get_ref().status() == wanted))
        })
        .unwrap();
    };
    becomes("ordered", ServingStatus::Serving);
    cluster.cut(&["east"]);
    becomes("ordered", ServingStatus::NotServing);
    becomes("", ServingStatus::Serving);
    becomes("trellis.v1.Lists", ServingStatus::Serving);
    cluster.heal();
    becomes("ordered", ServingStatus::Serving);
}
