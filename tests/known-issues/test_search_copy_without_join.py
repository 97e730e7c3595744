"""In a query with seven searches, the copy for the second omits a selective join and times out."""

from harness import Harness

SUBJECT_COUNT = 30_000
EXTRA_SEARCH_COUNT = 5
TIMEOUT_SECONDS = 10


def run_test(harness: Harness) -> None:
    (node,) = harness.start_cluster(1)
    node.commit_upload(
        "".join(
            f'<urn:s{index}> <urn:label> "word{index} gene" ; <urn:name> "other{index}" .\n'
            for index in range(SUBJECT_COUNT)
        )
    )
    extra_searches = " ".join(
        f'BIND("red gene" AS ?t{index})'
        f' {{ SELECT ?t{index} {{ ?t{index} <bif:contains> "red" }} }}'
        for index in range(0 if harness.is_control else EXTRA_SEARCH_COUNT)
    )
    query = f"""SELECT ?pair {{
        ?s <urn:label> ?label BIND(LCASE(?label) AS ?lower)
        {{ SELECT ?lower {{ ?lower <bif:contains> "word7" }} }}
        ?other <urn:name> ?name BIND(CONCAT(?label, " ", ?name) AS ?pair)
        {{ SELECT ?pair {{ ?pair <bif:contains> "other9" }} }}
        {extra_searches}
    }}"""

    response = node.send_query(query, timeout_seconds=60, query_string=f"timeout={TIMEOUT_SECONDS}")

    assert response.body.splitlines() == [
        "pair",
        "word7 gene other9",
    ], f"expected 1 row: {response}"
