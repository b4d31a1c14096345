//! Settings of the Kubernetes manifests that `deploy/check.sh` accepts either way.

#[test]
fn advertise_name_that_resolves_in_every_namespace() {
    let manifest = include_str!("../../../deploy/kubernetes/store.yaml");
    assert!(manifest.contains("--advertise=$(POD_NAME).jovial-store.$(POD_NAMESPACE).svc:"));
    assert!(manifest.contains("name: POD_NAMESPACE"));
}

#[test]
fn route_each_caller_to_one_session() {
    let mut documents = include_str!("../../../deploy/kubernetes/services.yaml").split("\n---\n");
    let service = documents
        .find(|it| it.contains("kind: Service\n") && it.contains("name: jovial-session\n"));
    assert!(service.unwrap().contains("\n  sessionAffinity: ClientIP\n"));
}
