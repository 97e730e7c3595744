"""The Turtle parser refuses the Turtle that GET /data writes for an IRI with a brace."""

from harness import Harness
from preconditions import require_condition


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_update("INSERT DATA { <urn:a\\U0000007Bb> <urn:p> 1 }")
    media_type = "application/n-triples" if harness.is_control else "text/turtle"
    document = node.send_request("GET", "/data?default", headers={"Accept": media_type})
    require_condition(document.status == 200, f"GET /data failed: {document}")

    headers = {"Content-Type": media_type}
    response = node.send_request("PUT", "/data?default", document.body, headers)

    assert response.status in (200, 204), f"PUT of the document failed: {response}"
